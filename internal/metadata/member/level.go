package member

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
	var counted catalog.Position // by when the first recount has long been made
	for readySince := time.Now(); sleep.For(ctx, levelEvery); {
		head, err := records.Head(ctx)
		if err == nil && (counted.Number == 0 || time.Since(readySince) < levelSettles/2) {
			counted = head.Position
		}
		switch {
		case errors.Is(err, catalog.ErrLaterLevel):
			l.member.fail(err)
		case err != nil, head.Level == catalog.Level, !s.leads(), !l.member.allKnowOurLevel(ctx, client):
			readySince, counted = time.Now(), catalog.Position{}
		case time.Since(readySince) >= levelSettles && (head.Level > 0 || isCollectedUpTo(ctx, records, counted)):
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

// isCollectedUpTo reports whether nothing that was released by a position still waits for the collector.
// Before the recount, those may be the bytes of a copy, which the collector spares only at level 0 (gc/uncounted.go).
func isCollectedUpTo(ctx context.Context, records *catalog.Catalog, at catalog.Position) bool {
	oldest, err := records.Released(ctx, 0, 1)
	return err == nil && (len(oldest) == 0 || oldest[0].ID > at.NextRelease()+1) // the last op's own may have either id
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
