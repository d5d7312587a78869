package etcdnode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/metadata/catalog"
)

const (
	levelEvery = time.Second
	// levelSettles is how long an operator has to take an upgrade back, once it has reached the last node.
	levelSettles = time.Hour
)

// watchLevel ends the process if the store's level is above this build's, since it could not lead. If it is
// below, a leader raises it once all nodes have been ready for levelSettles. See catalog/level.go.
func (l *incarnation) watchLevel(ctx context.Context, s *server, appender *Appender) {
	client := s.localClient()
	defer client.Close()
	records := catalog.New(s.records)
	var counting sync.WaitGroup
	defer counting.Wait()
	counting.Go(func() { s.duringEachTerm(ctx, func(ctx context.Context) { l.keepRecounting(ctx, s, appender) }) })
	for readySince := time.Now(); sleep.For(ctx, levelEvery); {
		head, err := records.Head(ctx)
		switch {
		case errors.Is(err, catalog.ErrLaterLevel):
			l.member.fail(err)
		case err != nil, head.Level == catalog.Level, !s.leads(), !l.member.allKnowOurLevel(ctx, client):
			readySince = time.Now()
		case time.Since(readySince) >= levelSettles:
			err := l.checkSaved(ctx, head)
			if err == nil {
				err = l.recount(ctx, s, appender) // for the last time
			}
			if err == nil {
				head, err = records.Head(ctx)
			}
			if err == nil {
				err = appender.CommitOwn(ctx, head, catalog.RaiseLevel{To: catalog.Level})
			}
			l.logger.Info("raising the store's level, which earlier versions will refuse", "level", catalog.Level, "error", err)
			readySince = time.Now()
		}
	}
}

// allKnowOurLevel needs the word of every member. A gateway that is away is not waited for: it will refuse to serve.
func (m *Member) allKnowOurLevel(ctx context.Context, etcd clientv3.KV) bool {
	others := *m.polled.Load()
	if len(others) < len(m.cfg.Members)-1 || slices.ContainsFunc(others, func(s Status) bool { return s.Level < catalog.Level }) {
		return false
	}
	gateways, err := membership.List(ctx, etcd)
	return err == nil && !slices.ContainsFunc(gateways, func(g membership.Gateway) bool { return g.Level < catalog.Level })
}
