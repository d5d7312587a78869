package slowness

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestAMachineStandsOutOnlyIfFarMoreIsWithheldFromItThanFromItsPeers(t *testing.T) {
	starved := procfs.CPUStat{User: 0.09, System: 0.17, Steal: 0.6, Idle: 0.14} // a second of a real gateway's
	for name, c := range map[string]struct {
		second procfs.CPUStat
		peers  []float64
		want   bool
	}{
		"it alone is starved":  {starved, []float64{0, 0.2, 0.6}, true},
		"all are starved":      {starved, []float64{0, 0.5, 0.6}, false},
		"no peer answers":      {starved, nil, false},
		"it loses a third":     {procfs.CPUStat{User: 0.6, Steal: 0.3, Idle: 0.1}, []float64{0}, false},
		"it is idle":           {procfs.CPUStat{Steal: 0.05, Idle: 7.95}, []float64{0}, false},
		"it has no hypervisor": {procfs.CPUStat{User: 1}, []float64{0}, false},
		"no time has passed":   {procfs.CPUStat{}, []float64{0}, false},
	} {
		var steal Steal
		steal.Note(procfs.CPUStat{User: 1000})
		c.second.User += 1000
		steal.Note(c.second)
		if got := steal.StandsOut(func() []float64 { return c.peers }); got != c.want {
			t.Errorf("if %s, with a share of %.2f: %t", name, steal.Share(), got)
		}
	}
}

func TestAStarvedNodeIsSlowThoughItsPingsAreQuickAndItsCoresFull(t *testing.T) {
	starved, sound := &node{trouble: none, starved: true, saturated: true}, &node{trouble: none}
	play(t, starved, sound)
	if c := starved.changes; len(c) != 1 || c[0] > 6*time.Second {
		t.Errorf("the verdict changed at %v", c)
	}
	expectNoVerdict(t, sound)
}
