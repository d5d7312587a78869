package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/check/traffic"
	"mayfly/lab/cluster/labapi"
)

// crowdStay is how long slow clients stay. It is less than the 30 s after which a stalled
// upload may be timed out, so those that then go on must succeed.
const crowdStay = 12 * time.Second

// Crowds has slow clients visit a gateway: with each habit alone, and then with all of them mixed. If only is
// not nil, it picks visits by name, and also episodes, each of which a mixed crowd then meets. Like Rivals it is a plan apart.
func (in *Injector) Crowds(ctx context.Context, crowd *traffic.Crowd, only *regexp.Regexp) error {
	var visits []episode
	for _, habit := range append(crowd.Habits(), traffic.Pecking) {
		visits = append(visits, visit("slow-"+string(habit), crowd, habit))
	}
	mixed := visit("slow-mixed", crowd, crowd.Habits()...)
	for _, e := range append(visits, mixed) {
		if only == nil || only.MatchString(e.name) {
			fmt.Fprintf(in.Progress, "%7.1fs %s\n", in.Recorder.Now().Seconds(), e.name)
			e.play(&scene{Injector: in, ctx: ctx, name: e.name})
		}
	}
	if only == nil {
		return ctx.Err()
	}
	random := rand.New(rand.NewPCG(in.Seed, 7))
	_, picked := in.chosen(only)
	for _, e := range picked {
		// The crowd is on the first endpoint, which is to stay without excuse.
		a, cast := act{episodes: []episode{mixed, e}}, scene{hold: 5 * time.Second, gateway: len(in.Cluster.S3) - 1, member: in.leader(ctx)}
		if err := in.perform(ctx, a, cast, random); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func visit(name string, crowd *traffic.Crowd, habits ...traffic.Habit) episode {
	return episode{name: name, play: func(s *scene) {
		began := s.Recorder.Now()
		slowed := crowd.Visit(s.ctx, habits, crowdStay)
		record := history.Fault{
			Fault:   labapi.Fault{Role: history.RoleClient, Action: history.Stall, Count: slowed},
			Episode: s.name, Asked: began, Began: began, Undoing: began + crowdStay, Undone: s.Recorder.Now(),
		}
		s.Recorder.Update(func(h *history.History) { h.Faults = append(h.Faults, record) })
	}}
}
