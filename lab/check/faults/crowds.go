package faults

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/check/traffic"
	"mayfly/lab/cluster/labapi"
)

// crowdStay is how long slow clients stay. It is less than the 30 s after which a stalled
// upload may be timed out, so those that then go on must succeed.
const crowdStay = 12 * time.Second

// Crowds has slow clients visit a gateway: with each habit alone, and then with all of them
// mixed. If only is not nil, it picks visits by name. Like Rivals it is a plan apart.
func (in *Injector) Crowds(ctx context.Context, crowd *traffic.Crowd, only *regexp.Regexp) error {
	var visits [][]traffic.Habit
	for _, habit := range traffic.Habits() {
		visits = append(visits, []traffic.Habit{habit})
	}
	for _, habits := range append(visits, traffic.Habits()) {
		name := "slow-mixed"
		if len(habits) == 1 {
			name = "slow-" + string(habits[0])
		}
		if only != nil && !only.MatchString(name) {
			continue
		}
		fmt.Fprintf(in.Progress, "%7.1fs %s\n", in.Recorder.Now().Seconds(), name)
		began := in.Recorder.Now()
		slowed := crowd.Visit(ctx, habits, crowdStay)
		record := history.Fault{
			Fault:   labapi.Fault{Role: history.RoleClient, Action: history.Stall, Count: slowed},
			Episode: name, Asked: began, Began: began, Undoing: began + crowdStay, Undone: in.Recorder.Now(),
		}
		in.Recorder.Update(func(h *history.History) { h.Faults = append(h.Faults, record) })
	}
	return ctx.Err()
}
