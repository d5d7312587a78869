package ledger

import (
	"sync/atomic"

	"mayfly/lab/cluster/zones"
)

// Switches is what `mayfly up` tells the scheduler and its instances. It is in shared memory, so it can
// be set while the scheduler is paused, and holds for the next one. It is no part of Page, because
// instances of an older build cut that to the size they know.
type Switches struct {
	// ExtraDelay is the nanoseconds that a slow scheduler adds to every invocation.
	ExtraDelay atomic.Int64
	Zones      zones.Map
}
