package etcdnode

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

// alarmCheckEvery is a round number that was not measured.
const alarmCheckEvery = time.Second

// leastRoom is what gateways can admit before they next measure the catalog, which they do once a second.
// It is a round number that was not measured.
const leastRoom = 1 << 30

// ReserveFor returns the Reserve that leaves leastRoom above the point at which a catalog counts as full.
// What has entered the log must be applied, and an etcd that refuses it would stop deletes and rebuilds too.
func ReserveFor(quota int64) int64 {
	return max(0, leastRoom-int64((1-catalog.FullShare)*float64(quota)))
}

// hiding takes the reserve off the quota that etcd reports, by which gateways judge fullness.
func hiding(reserve int64) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		reply, err := handler(ctx, request)
		if status, isStatus := reply.(*pb.StatusResponse); isStatus && err == nil {
			status.DbSizeQuota -= reserve
		}
		return reply, err
	}
}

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
