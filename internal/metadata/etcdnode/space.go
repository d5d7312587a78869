package etcdnode

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"mayfly/internal/base/sleep"
)

// alarmCheckEvery is a round number that was not measured.
const alarmCheckEvery = time.Second

// reclaimSpace ends etcd's out-of-space alarm, which otherwise refuses every
// write, deletes included, until an operator comes.
//
// The catalog turns away new objects well below the quota, so what fills the
// rest is history. Short of an alarm nothing is defragmented: freed pages are
// reused, and defragmenting stalls a member.
func (l *incarnation) reclaimSpace(ctx context.Context, s *server) {
	outOfSpace := func(a *pb.AlarmMember) bool { return a.Alarm == pb.AlarmType_NOSPACE }
	for ; ctx.Err() == nil; sleep.For(ctx, alarmCheckEvery) {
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
		l.logger.Warn("the database reached its quota, so its history was dropped", "bytes", s.etcd.Backend().Size(), "error", err)
	}
}

func (s *server) shrink(ctx context.Context) error {
	_, err := s.etcd.Compact(ctx, &pb.CompactionRequest{Revision: s.etcd.KV().Rev(), Physical: true})
	if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
		return err
	}
	if db := s.etcd.Backend(); db.SizeInUse() < db.Size()/10*9 {
		return s.etcd.Defragment()
	}
	return nil
}
