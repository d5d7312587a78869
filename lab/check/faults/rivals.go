package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// Rivals cuts each gateway in turn from the other gateways, and from nothing else. Meanwhile
// it cuts the catalog's leader, which appends to the log, from one kind of node. Cut from the
// other members, that leader appends beside its successor. Until the clock says until, it then adds
// complications. It is a plan apart, so that a seed's tour and soak stay what they were.
func (in *Injector) Rivals(ctx context.Context, until history.Time) error {
	random := rand.New(rand.NewPCG(in.Seed, 4))
	play := func(e episode, gateway int) error {
		e.name = fmt.Sprint(e.name, "-", gateway)
		a, cast := act{episodes: []episode{e}}, scene{gateway: gateway, hold: 15 * time.Second}
		if err := in.perform(ctx, a, cast, random); err != nil {
			return err
		}
		return in.settle(ctx, a, random) // or the next victim's rival would still be excused
	}
	gateways, later := len(in.Cluster.S3), complications()
	for gateway := range gateways {
		if err := play(episode{name: "rival", play: estrange}, gateway); err != nil {
			return err
		}
	}
	for i := 0; in.Recorder.Now() < until; i++ {
		if err := play(later[i%len(later)], i/len(later)%gateways); err != nil {
			return err
		}
	}
	return nil
}

func estrange(s *scene) {
	const before, during = 4 * time.Second, 7 * time.Second
	cuts := []labapi.Action{labapi.CutPeers, labapi.CutGateways, labapi.CutBucket}
	s.suffer(s.onGateway(labapi.CutPeers), before)
	fault := s.onLeader(cuts[s.gateway%len(cuts)])
	fault.ForS = during.Seconds()
	s.suffer(fault, s.hold-before)
}

func (s *scene) onLeader(action labapi.Action) labapi.Fault {
	return onMembers(action, s.leader(s.ctx))
}

func complications() []episode {
	// then adds a fault once the rivals have settled into their parts.
	then := func(name string, fault func(*scene) labapi.Fault) episode {
		return episode{name: name, play: func(s *scene) {
			s.suffer(s.onGateway(labapi.CutPeers), seconds(3+3*s.random.Float64()))
			second := fault(s)
			second.ForS = 4
			s.suffer(second, 10*time.Second)
		}}
	}
	return []episode{
		then("rival-pause", func(s *scene) labapi.Fault { return s.onGateway(labapi.Pause) }),
		then("rival-kill", func(s *scene) labapi.Fault { return s.onGateway(labapi.Kill) }),
		{name: "rival-flicker", play: func(s *scene) {
			for range 6 {
				fault := s.onGateway(labapi.CutPeers)
				fault.ForS = 0.5 + 2*s.random.Float64()
				s.suffer(fault, 3*time.Second)
			}
		}},
		then("rival-catalog-rollback", func(*scene) labapi.Fault { return onAll(labapi.RoleCatalog, labapi.Rollback) }),
		then("rival-lost_replies", func(*scene) labapi.Fault {
			return labapi.Fault{Role: labapi.RoleBacking, Action: labapi.LostReplies, Rate: 0.3}
		}),
		then("rival-all", func(*scene) labapi.Fault { return onAll(labapi.RoleGateway, labapi.CutPeers) }),
		// These keep to one member, since a fault of a second would excuse a stall.
		{name: "rival-leader-flicker", play: func(s *scene) {
			fault := s.onLeader(labapi.CutPeers)
			for range 6 {
				fault.ForS = 0.5 + 2*s.random.Float64()
				s.suffer(fault, 3*time.Second)
			}
		}},
		{name: "rival-leader-lost_replies", play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.LostReplies, Rate: 0.3}, 2*time.Second)
			s.suffer(s.onLeader(labapi.CutPeers), 6*time.Second)
		}},
		{name: "rival-leader-without-bucket-kill", play: func(s *scene) {
			fault := s.onLeader(labapi.CutBucket)
			s.suffer(fault, seconds(3+3*s.random.Float64()))
			fault.Action = labapi.Kill
			s.suffer(fault, 4*time.Second)
		}},
	}
}
