package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// Clocks sets the clocks of gateways and members apart, and back again. No answer may depend
// on a clock, so this excuses nothing. Until the clock says until, it then plays the short
// episodes while the clocks are wrong.
func (in *Injector) Clocks(ctx context.Context, until history.Time) error {
	// A signature is refused, by Mayfly and by S3, from 15 minutes off.
	const slightly, gravely = 2 * time.Second, 10 * time.Minute
	random := rand.New(rand.NewPCG(in.Seed, 5))
	sleep(ctx, 2*time.Second)
	for _, by := range []time.Duration{slightly, gravely, -gravely} {
		if err := in.perform(ctx, act{episodes: []episode{skew(by)}}, scene{hold: 3 * time.Second}, random); err != nil {
			return err
		}
	}
	for _, short := in.chosen(nil); in.Recorder.Now() < until; {
		by := time.Duration(random.Int64N(int64(2*gravely))) - gravely
		a := act{episodes: []episode{skew(by), short[random.IntN(len(short))]}}
		cast := scene{hold: 5 * time.Second, gateway: random.IntN(len(in.Cluster.S3)), member: in.leader(ctx)}
		if err := in.perform(ctx, a, cast, random); err != nil {
			return err
		}
		if err := in.settle(ctx, a, random); err != nil {
			return err
		}
	}
	return in.perform(ctx, act{episodes: []episode{skewTogether(gravely)}}, scene{hold: 14 * time.Second}, random)
}

// skewTogether puts the first gateway, every member and the bucket ahead. Only the bucket's clock can date a write in the future.
func skewTogether(by time.Duration) episode {
	return episode{name: fmt.Sprint("skew-together-by-", by), harmless: true, play: func(s *scene) {
		members := onAll(labapi.RoleCatalog, labapi.Skew)
		members.ByS = int64(by / time.Second)
		s.start(members)
		s.start(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Skew, ByS: members.ByS})
		s.suffer(labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Skew, Names: []string{"gateway-0"}, ByS: members.ByS}, s.hold)
	}}
}

// skew puts the first gateway and the first member ahead by so much, and the second of each as far behind.
func skew(by time.Duration) episode {
	by = by.Round(time.Second)
	return episode{name: fmt.Sprint("skew-by-", by), harmless: true, play: func(s *scene) {
		for i, ahead := range []time.Duration{by, -by} {
			for _, role := range []labapi.Role{labapi.RoleGateway, labapi.RoleCatalog} {
				s.start(labapi.Fault{Role: role, Action: labapi.Skew, Names: []string{fmt.Sprint(role, "-", i)}, ByS: int64(ahead / time.Second)})
			}
		}
		s.wait(s.hold)
	}}
}

// skewByDays puts every gateway three days ahead, beside a rule that expires objects after one. They then refuse
// every signature, but whichever of them collects garbage must not take the objects for old.
func skewByDays(s *scene) {
	if err := s.Load.LeaveYoungObjects(s.ctx); err != nil {
		s.fail(err)
		return
	}
	fault := onAll(labapi.RoleGateway, labapi.Skew)
	fault.ByS = 3 * 24 * 3600
	s.suffer(fault, 15*time.Second)
}
