package member

import (
	"context"
	"net/http"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/identity/lineage"
)

// Appender is the commit log's part of a member's process. The member tells it when to
// work and lends it both ports, and knows nothing of what it does.
type Appender struct {
	// Admit is called when the bucket is known to hold the catalog's store, and before
	// the appender may write to it. An error ends the process.
	Admit func(ctx context.Context, store identity.Store) error
	// Lead is called whenever this member is elected. It must return when ctx ends, which
	// is soon after the leadership does. Another member may have been elected by then.
	Lead func(ctx context.Context, records catalog.KV, store identity.Store)
	// Commit answers memberclient.Client.Commit, on the client port.
	Commit func(ctx context.Context, request []byte) ([]byte, error)
	// HonourClaims is given the claims that this member has noted of an earlier catalog, once the present one serves.
	// It is called again after an error.
	HonourClaims func(ctx context.Context, records catalog.KV, store identity.Store, claims lineage.Claims) error
	// Peers answers the other members' calls of package rpc, on the peer port.
	Peers http.Handler
}

// OtherLeader returns the peer address of the leader, if that is known to be another member.
func (m *Member) OtherLeader() (address string, known bool) {
	s := m.incarnation.Load().running()
	if s == nil || s.leads() {
		return "", false
	}
	leader := s.etcd.Cluster().Member(s.etcd.Leader())
	if leader == nil {
		return "", false
	}
	return peerAddress(leader), true
}

// duringEachTerm calls duty for each spell in which this member leads, with a context that ends with it.
func (s *server) duringEachTerm(ctx context.Context, duty func(context.Context)) {
	for ctx.Err() == nil {
		elected := s.etcd.LeaderChangedNotify()
		if s.leads() {
			term, cancel := s.whileLeading(ctx)
			duty(term)
			cancel()
			continue
		}
		select {
		case <-elected:
		case <-time.After(pollEvery):
		case <-ctx.Done():
		}
	}
}

func (l *incarnation) lead(ctx context.Context, s *server, appender *Appender) {
	client := s.localClient()
	defer client.Close()
	if store, known := awaitStore(ctx, client); known {
		l.logger.Info("leading the catalog, and appending to the commit log")
		appender.Lead(ctx, s.records, store)
	}
}

// admit calls appender.Admit once the catalog and the bucket name the same store.
func (l *incarnation) admit(ctx context.Context, s *server, appender *Appender) {
	client := s.localClient()
	defer client.Close()
	store, known := awaitStore(ctx, client)
	for known && !store.Is(*l.member.store.Load()) {
		known = sleep.For(ctx, pollEvery)
	}
	if !known {
		return
	}
	if err := appender.Admit(ctx, store); err != nil {
		l.member.fail(err)
	}
}

// honourClaims sees to the claims of a note that the rebuild may not have heard of, because this member came too late.
func (l *incarnation) honourClaims(ctx context.Context, s *server, appender *Appender, note *lineage.Note) {
	client := s.localClient()
	defer client.Close()
	store, known := awaitStore(ctx, client)
	for _, n := range note.Each() {
		for left := known && n.Store == store.ID && len(n.Claims.Intents) > 0; left; {
			head, err := catalog.New(s.records).Head(ctx)
			done := err == nil && head.Ready && (head.Opening == n.Opening || appender.HonourClaims(ctx, s.records, store, n.Claims) == nil)
			left = !done && sleep.For(ctx, maxRebuildPause)
		}
	}
}

// awaitStore returns the store that the catalog belongs to, unless ctx ends before it names one.
func awaitStore(ctx context.Context, etcd *clientv3.Client) (store identity.Store, known bool) {
	for {
		store, err := identity.InCatalog(ctx, etcd)
		if err == nil && store.ID != "" {
			return store, true
		}
		if !sleep.For(ctx, pollEvery) {
			return store, false
		}
	}
}
