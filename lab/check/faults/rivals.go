package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/labapi"
)

// Rivals cuts each gateway in turn from the other gateways, and from nothing else,
// so that two of them append to the log. Until the clock says until, it then adds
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

func estrange(s *scene) { s.suffer(s.onGateway(labapi.CutPeers), s.hold) }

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
	}
}
