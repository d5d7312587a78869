package cluster

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"mayfly/lab/cluster/labapi"
)

// longestFault bounds over_s and for_s well below what a Duration can hold.
const longestFault = 365 * 24 * 3600

// undo ends one hit.
type undo func() error

// target is the processes of one role. The injector never calls two methods,
// or undos, at once.
type target interface {
	// admit refuses a fault that makes no sense for the role, or names a stranger.
	admit(fault labapi.Fault) error
	live() []string
	// hit is in effect on return. It returns an undo even with an error, for what it did do.
	hit(fault labapi.Fault, victims []string) (undo, error)
}

// refusal is the caller's mistake, as opposed to the lab's failure.
type refusal struct{ error }

func refuse(format string, arguments ...any) error {
	return refusal{fmt.Errorf(format, arguments...)}
}

// injector decides whom a fault hits and when, and when it is undone. Each hit
// is undone exactly once.
type injector struct {
	targets map[labapi.Role]target

	mu     sync.Mutex
	random *rand.Rand
	era    int // heal starts a new one, which voids the timers of the last
	active []*undo
	closed bool
}

func newInjector(seed int64, targets map[labapi.Role]target) *injector {
	return &injector{targets: targets, random: rand.New(rand.NewPCG(uint64(seed), 0))}
}

func (in *injector) inject(fault labapi.Fault) ([]string, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if err := in.admit(fault); err != nil {
		return nil, err
	}
	victims := in.draw(fault)
	if len(victims) == 0 {
		return []string{}, nil
	}
	slog.Info("fault", "role", fault.Role, "action", fault.Action, "victims", len(victims), "first", victims[0],
		"over_s", fault.OverS, "for_s", fault.ForS)
	if fault.OverS == 0 {
		return victims, in.hit(fault, victims)
	}
	for i, victim := range victims {
		in.after(fault.OverS*float64(i)/float64(len(victims)), func() error { return in.hit(fault, []string{victim}) })
	}
	return victims, nil
}

func (in *injector) admit(fault labapi.Fault) error {
	target, known := in.targets[fault.Role]
	switch {
	case in.closed:
		return errors.New("the cluster is stopping")
	case !known:
		return refuse("unknown role %q: use instance, gateway, agent, catalog, backing, scheduler, zone or, with --hosts, host", fault.Role)
	case fault.Count < labapi.All:
		return refuse("count must be positive, or -1 for all")
	case min(fault.OverS, fault.ForS) < 0 || max(fault.OverS, fault.ForS) > longestFault:
		return refuse("over_s and for_s must be from 0 to %d", longestFault)
	}
	return target.admit(fault)
}

// draw picks the victims; fewer than asked for if fewer are alive.
func (in *injector) draw(fault labapi.Fault) []string {
	if len(fault.Names) > 0 {
		var names []string
		for _, name := range fault.Names {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		return names
	}
	live := slices.Sorted(slices.Values(in.targets[fault.Role].live()))
	in.random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	if fault.Count == labapi.All {
		return live
	}
	return live[:min(max(fault.Count, 1), len(live))]
}

func (in *injector) hit(fault labapi.Fault, victims []string) error {
	undoHit, err := in.targets[fault.Role].hit(fault, victims)
	in.active = append(in.active, &undoHit)
	if fault.ForS > 0 {
		in.after(fault.ForS, func() error {
			in.active = slices.DeleteFunc(in.active, func(u *undo) bool { return u == &undoHit })
			return undoHit()
		})
	}
	return err
}

// after runs step later, under the lock, unless heal comes first.
func (in *injector) after(seconds float64, step func() error) {
	era := in.era
	time.AfterFunc(time.Duration(seconds*float64(time.Second)), func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.era != era {
			return
		}
		if err := step(); err != nil {
			slog.Error("a timed step of a fault failed", "error", err)
		}
	})
}

// heal undoes every hit, and calls off those still to come.
func (in *injector) heal() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	slog.Info("undoing all faults")
	in.era++
	var err error
	for _, undoHit := range in.active {
		err = errors.Join(err, (*undoHit)())
	}
	in.active = nil
	return err
}

// close leaves every fault as it is, for good.
func (in *injector) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.era++
	in.active = nil
	in.closed = true
}
