package member

// No entry is acknowledged until most members have synced their notes of it. Every rebuild takes most members too.
// So even after the power has failed on all of them, one of those that rebuild knows how far the bucket must reach.
// Any majority will do, so one disk that is slow, hangs or fails delays nothing. See journal/bugs/members-forget-their-last-moment.md.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity/lineage"
)

const noteCall rpc.Method[noteRequest, struct{}] = "SyncNote"

type noteRequest struct {
	Cluster uint64 // as in copyRequest
	Opening catalog.Opening
	Number  uint64
	Hash    catalog.Hash
	// Note is the leader's, if it has one.
	Note *lineage.Note
	// Claims are to be added to the member's note, if there are any.
	Claims lineage.Claims
}

// secure returns nil once most members have synced a head that has been published.
func (l *incarnation) secure(ctx context.Context, s *server, head catalog.Head) error {
	if !head.Ready || head.Number <= l.secured.Load() {
		return nil
	}
	if err := l.syncNotes(ctx, s, head, lineage.Claims{}); err != nil {
		return err
	}
	l.secured.Store(head.Number)
	return nil
}

// claimLimit outlasts an election, as the limit of a publication does.
const claimLimit = 5 * time.Second

// NoteClaims is a commitlog.NoteClaims.
func (m *Member) NoteClaims(ctx context.Context, at catalog.Head, claims []catalog.CommandID) error {
	l := m.incarnation.Load()
	s := l.running()
	if s == nil {
		return errStopped
	}
	ctx, cancel := context.WithTimeout(ctx, claimLimit)
	defer cancel()
	return l.syncNotes(ctx, s, at, lineage.ClaimsAt(at.Number, claims))
}

// syncNotes returns nil once most members have a head, and any claims, on their disks.
func (l *incarnation) syncNotes(ctx context.Context, s *server, head catalog.Head, claims lineage.Claims) error {
	m := l.member
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &noteRequest{uint64(s.etcd.Cluster().ID()), head.Opening, head.Number, head.Hash, m.notebook.Note(), claims}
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
	return nil
}

func (m *Member) hasSynced(ctx context.Context, name string, request *noteRequest) bool {
	if name == m.cfg.Name {
		return m.syncNote(ctx, request) == nil
	}
	_, err := noteCall.Call(ctx, m.calls, m.cfg.Members[name], request)
	return err == nil
}

// noteForPeer takes the head from the request, since this member may vote while it has no tables.
func (m *Member) noteForPeer(ctx context.Context, request *noteRequest) (*struct{}, error) {
	s, err := m.serverOf(request.Cluster)
	if err != nil {
		return nil, err
	}
	head := catalog.Head{Ready: true, Opening: request.Opening, Position: catalog.Position{Number: request.Number, Hash: request.Hash}}
	s.saver.incarnation.see(head)
	if n := request.Note; n != nil && n.Opening == head.Opening && !m.notebook.Note().Has(head.Opening, head.Number) {
		m.borrowNote(ctx, *n, head)
	}
	return nil, m.syncNote(ctx, request)
}

// borrowNote notes a head in the leader's terms, for a member that has not reviewed the bucket, and may not reach it.
func (m *Member) borrowNote(ctx context.Context, n lineage.Note, head catalog.Head) {
	n.Member = m.cfg.Name
	n.Number, n.Hash = head.Number, head.Hash
	switch own := m.notebook.Note(); {
	case own == nil:
		m.notebook.See(head, &lineage.Successor{Blank: n})
	// Its own note may yet object to this catalog. So it first waits whether the leader, which would end ctx, does without it.
	case own.Has(head.Opening, 0), sleep.For(ctx, noteEvery):
		m.notebook.SeeLater(n)
	}
}

func (m *Member) syncNote(ctx context.Context, request *noteRequest) error {
	noted := m.notebook.Note().Has(request.Opening, request.Number)
	if noted && len(request.Claims.Intents) > 0 {
		noted = m.notebook.Claim(request.Opening, request.Claims)
	}
	if !noted {
		return errors.New("this member's note has not passed on to the catalog yet")
	}
	return m.notebook.Sync(ctx)
}
