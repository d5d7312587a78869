package faults

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/lab/check/history"
)

// Days lets platform days pass, each as long as day, to reach what the store does only after
// one. Clients work for three quarters of each, under a drizzle of instance faults, and rest
// for long enough to empty the pool. The first morning leaves orphans in the bucket, whose
// tombstones should be gone by the end.
func (in *Injector) Days(ctx context.Context, days int, day time.Duration) error {
	random := rand.New(rand.NewPCG(in.Seed, 6))
	phase := history.Phase{Kind: history.Days, From: in.Recorder.Now(), Day: day}
	if err := in.Load.Litter(ctx); err != nil {
		return err
	}
	var first, last map[catalog.Attempt]bool
	for i := range days {
		work := episode{name: fmt.Sprint("day-", i+1), harmless: true, play: func(s *scene) { s.wait(day * 3 / 4) }}
		err := in.perform(ctx, act{episodes: []episode{work}, drizzle: true}, scene{}, random)
		if err != nil {
			return err
		}
		if last, err = in.tombstones(ctx); err != nil {
			return err
		}
		if i == 0 {
			first = last
		}
		in.Load.Lull(ctx, day/4)
	}
	phase.Tombstones = len(first)
	for key := range first {
		if last[key] {
			phase.TombstonesLeft++
		}
	}
	in.Recorder.EndPhase(phase)
	return ctx.Err()
}

// tombstones looks into the catalog, since no client can see them.
func (in *Injector) tombstones(ctx context.Context) (map[catalog.Attempt]bool, error) {
	found := map[catalog.Attempt]bool{}
	err := in.withCatalog(ctx, func(ctx context.Context, _ *memberclient.Client, records *catalog.Catalog) error {
		snapshot, err := records.Snapshot(ctx)
		if err != nil {
			return err
		}
		return snapshot.Tombstones(ctx, math.MaxUint64, func(a catalog.Attempt) error {
			found[a] = true
			return nil
		})
	})
	if err != nil {
		return nil, fmt.Errorf("reading the catalog's tombstones: %w", err)
	}
	return found, nil
}

// withCatalog calls the members as a gateway would.
func (in *Injector) withCatalog(ctx context.Context, use func(context.Context, *memberclient.Client, *catalog.Catalog) error) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	members, err := memberclient.New(memberclient.Config{Endpoints: in.Cluster.Etcd, TLS: in.MemberTLS})
	if err != nil {
		return err
	}
	defer members.Close()
	return use(ctx, members, catalog.New(remotekv.New(members)))
}
