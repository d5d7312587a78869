package etcdnode

// No entry is acknowledged until most members have synced their notes of it. Every rebuild takes most members too.
// So even after the power has failed on all of them, one of those that rebuild knows how far the bucket must reach.
// Any majority will do, so one disk that is slow, or hangs, delays nothing. See journal/bugs/members-forget-their-last-moment.md.

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
)

const noteCall rpc.Method[noteRequest, struct{}] = "SyncNote"

type noteRequest struct {
	Cluster uint64 // as in copyRequest
	Opening catalog.Opening
	Number  uint64
	Hash    catalog.Hash
}

// secure returns nil once most members have synced a head that this one has published.
func (l *incarnation) secure(ctx context.Context, s *server, head catalog.Head) error {
	if !head.Ready || head.Number <= l.secured.Load() {
		return nil
	}
	m := l.member
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &noteRequest{uint64(s.etcd.Cluster().ID()), head.Opening, head.Number, head.Hash}
	synced := make(chan struct{}, len(m.cfg.Members))
	for name := range m.cfg.Members {
		go func() {
			for !m.hasSynced(ctx, name, request) {
				if !sleep.For(ctx, pollEvery) {
					return
				}
			}
			synced <- struct{}{}
		}()
	}
	for range quorum(len(m.cfg.Members)) {
		select {
		case <-synced:
		case <-ctx.Done():
			return fmt.Errorf("too few members have noted entry %d on their disks: %w", head.Number, ctx.Err())
		}
	}
	l.secured.Store(head.Number)
	return nil
}

// hasSynced counts a member of an earlier release, which does not know the call. Or else no write would pass a rolling upgrade.
func (m *Member) hasSynced(ctx context.Context, name string, request *noteRequest) bool {
	if name == m.cfg.Name {
		return m.notebook.Sync(ctx) == nil
	}
	_, err := noteCall.Call(ctx, m.calls, m.cfg.Members[name], request)
	return err == nil || connect.CodeOf(err) == connect.CodeUnimplemented
}

// noteForPeer takes the head from the request, since this member may vote while it has no tables.
func (m *Member) noteForPeer(ctx context.Context, request *noteRequest) (*struct{}, error) {
	s, err := m.serverOf(request.Cluster)
	if err != nil {
		return nil, err
	}
	s.saver.incarnation.see(catalog.Head{Ready: true, Opening: request.Opening, Position: catalog.Position{Number: request.Number, Hash: request.Hash}})
	return nil, m.notebook.Sync(ctx)
}
