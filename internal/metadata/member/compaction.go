package member

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"mayfly/internal/base/sleep"
)

// All that fills etcd is its history, which holds every batch of the catalog. A member that
// was away needs that to catch up, and without it must copy all the tables. So history is
// kept for as long as an ordinary stall lasts, unless it grows large before that.

const (
	compactionCheckEvery = 200 * time.Millisecond
	// History is dropped once it is this old, and lasts twice as long at most.
	keptHistory = 15 * time.Second
	// leastQuota holds a few of the largest batches.
	leastQuota = 8 << 20
)

// dropHistory is the leader's duty.
func (l *incarnation) dropHistory(ctx context.Context, s *server) {
	_, reserve := l.member.disk()
	limit := min(reserve, l.member.cfg.Quota) / 4
	// Each compaction goes as far as the one before could have gone.
	next, since := s.etcd.KV().Rev(), time.Now()
	for sleep.For(ctx, compactionCheckEvery) {
		if time.Since(since) < keptHistory && s.etcd.Backend().SizeInUse() < limit {
			continue
		}
		if s.compact(ctx, next) == nil {
			next, since = s.etcd.KV().Rev(), time.Now()
		}
	}
}

func (s *server) compact(ctx context.Context, revision int64) error {
	if revision <= s.etcd.KV().FirstRev() {
		return nil
	}
	_, err := s.etcd.Compact(ctx, &pb.CompactionRequest{Revision: revision, Physical: true})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

// endAlarms ends etcd's out-of-space alarm, which otherwise refuses every write, deletes
// included, until an operator comes. Only a burst raises it, and only under a small quota.
// Short of an alarm nothing is defragmented: freed pages are reused, and defragmenting stalls a member.
func (l *incarnation) endAlarms(ctx context.Context, s *server) {
	outOfSpace := func(a *pb.AlarmMember) bool { return a.Alarm == pb.AlarmType_NOSPACE }
	for sleep.For(ctx, compactionCheckEvery) {
		alarms := s.etcd.Alarms()
		if !slices.ContainsFunc(alarms, outOfSpace) {
			continue
		}
		err := s.shrink(ctx)
		for _, a := range alarms { // a member that is still too large raises it again
			if err == nil && outOfSpace(a) {
				_, err = s.etcd.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: a.MemberID, Alarm: a.Alarm})
			}
		}
		l.logger.Warn("etcd reached its quota, so its history was dropped", "bytes", s.etcd.Backend().Size(), "error", err)
	}
}

func (s *server) shrink(ctx context.Context) error {
	if err := s.compact(ctx, s.etcd.KV().Rev()); err != nil {
		return err
	}
	if db := s.etcd.Backend(); db.SizeInUse() < db.Size()/10*9 {
		return s.etcd.Defragment()
	}
	return nil
}
