package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/lab/check/history"
)

// tombstonePrefix starts the catalog's keys for condemned blobs (docs/design/format.md).
const tombstonePrefix = "mf/x"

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
	var first, last map[string]bool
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
func (in *Injector) tombstones(ctx context.Context) (map[string]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	etcd, err := in.dialMembers(in.Cluster.Etcd...)
	if err != nil {
		return nil, err
	}
	defer etcd.Close()
	found, err := etcd.Get(ctx, tombstonePrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, fmt.Errorf("reading the catalog's tombstones: %w", err)
	}
	keys := map[string]bool{}
	for _, pair := range found.Kvs {
		keys[string(pair.Key)] = true
	}
	return keys, nil
}
