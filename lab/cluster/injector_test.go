package cluster

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/partition"
	"mayfly/lab/fakes3"
)

// diary is a target of four processes that writes down what is done to them.
type diary struct {
	start time.Time
	mu    sync.Mutex
	lines []string
}

func (d *diary) admit(labapi.Fault) error { return nil }
func (d *diary) live() []string           { return []string{"a", "b", "c", "d"} }

func (d *diary) hit(_ labapi.Fault, victims []string) (undo, error) {
	note := func(what string) error {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.lines = append(d.lines, fmt.Sprint(time.Since(d.start), " ", what, " ", victims))
		return nil
	}
	return func() error { return note("undo") }, note("hit")
}

func (d *diary) expect(t *testing.T, want ...string) {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Equal(d.lines, want) {
		t.Fatalf("got %q, want %q", d.lines, want)
	}
}

func newDiary() (*diary, *injector) {
	d := &diary{start: time.Now()}
	return d, newInjector(1, map[labapi.Role]target{"test": d})
}

func TestHitsAreSpreadEvenlyAndEachUndoneOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, in := newDiary()
		in.inject(labapi.Fault{Role: "test", Names: []string{"a", "b", "a", "c"}, OverS: 6, ForS: 3})
		time.Sleep(time.Minute)
		in.heal()
		d.expect(t, "0s hit [a]", "2s hit [b]", "3s undo [a]", "4s hit [c]", "5s undo [b]", "7s undo [c]")
	})
}

func TestHealUndoesAtOnceAndCallsOffTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, in := newDiary()
		in.inject(labapi.Fault{Role: "test", Names: []string{"d"}})
		d.expect(t, "0s hit [d]")
		in.inject(labapi.Fault{Role: "test", Names: []string{"a", "b"}, OverS: 10, ForS: 20})
		time.Sleep(time.Second)
		in.heal()
		time.Sleep(time.Minute)
		d.expect(t, "0s hit [d]", "0s hit [a]", "1s undo [d]", "1s undo [a]")
	})
}

func TestCountDrawsDistinctVictims(t *testing.T) {
	_, in := newDiary()
	for count, want := range map[int]int{0: 1, 1: 1, 3: 3, 9: 4, labapi.All: 4} {
		victims, err := in.inject(labapi.Fault{Role: "test", Count: count})
		slices.Sort(victims)
		if err != nil || len(slices.Compact(victims)) != want {
			t.Errorf("count %d drew %v (%v), want %d", count, victims, err, want)
		}
	}
	if _, err := in.inject(labapi.Fault{Role: "test", Count: -2}); !errors.As(err, &refusal{}) {
		t.Errorf("count -2: %v, want a refusal", err)
	}
}

func TestOverlappingConditionsLastUntilTheLastIsUndone(t *testing.T) {
	var got fakes3.Faults
	w := &activeFaults{
		isolate:    func(partition.Cut) error { return nil },
		setBacking: func(faults fakes3.Faults) error { got = faults; return nil },
	}
	gateway := &node{role: labapi.RoleGateway, ip: netip.MustParseAddr("127.1.1.1")}
	cut := labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Cut}
	undoFirstCut, _ := w.add(&condition{cut, []*node{gateway}})
	undoSecondCut, _ := w.add(&condition{cut, []*node{gateway}})
	undoHarsh, _ := w.add(&condition{fault: labapi.Fault{Action: labapi.Throttle, Factor: 0.1}})
	w.add(&condition{fault: labapi.Fault{Action: labapi.Throttle, Factor: 0.5, TotalMBPerS: 200}})

	undoFirstCut()
	if want := (fakes3.Faults{CutSources: []netip.Addr{gateway.ip}, Factor: 0.1, TotalMBps: 200}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	undoSecondCut()
	undoHarsh()
	if want := (fakes3.Faults{Factor: 0.5, TotalMBps: 200}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
