package slowness

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// harmless is a delay that is never held against a node. A trip to the bucket can take as long.
	harmless = 80 * time.Millisecond
	// peerFactor is how many times the delay of its median peer a node may have.
	peerFactor = 4

	// A slow node comes back after firstHold good rounds. That doubles, up to longestHold, each time
	// that it turns slow again within forgiveAfter rounds. So a node that comes and goes stays out.
	firstHold    = 10
	longestHold  = 160
	forgiveAfter = 300
)

// standsOut compares a node's delay with its peers'. Of an even number of peers, more than half must be quick.
func standsOut(own time.Duration, peers []time.Duration) bool {
	return len(peers) > 0 && own > peerFactor*slices.Sorted(slices.Values(peers))[len(peers)/2]
}

// verdict turns single rounds into a steady judgement. It counts rounds and not time, so one
// pause of the process is one late round, however long it lasts.
type verdict struct {
	slow   bool
	recent uint8 // a bit for each of the last four rounds, set if it was late
	good   int   // rounds since the node was last late twice in four
	hold   int
	back   int // rounds since it came back
}

func (v *verdict) note(late bool) {
	v.recent = v.recent << 1 & 0b1111
	if late {
		v.recent |= 1
	}
	lateRounds := bits.OnesCount8(v.recent)
	v.good++
	v.back++
	if late && lateRounds >= 2 {
		v.good = 0
	}
	switch {
	case !v.slow && lateRounds >= 3:
		v.slow = true
		if v.back > forgiveAfter {
			v.hold = 0
		}
		v.hold = min(max(firstHold, 2*v.hold), longestHold)
	case v.slow && v.good >= v.hold:
		v.slow = false
		v.back = 0
	}
}
