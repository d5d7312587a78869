package pool

import (
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Kind is what an action asks for.
type Kind uint8

const (
	// Adopt gives Instance.Generation to whichever copy of Instance.Slot answers,
	// and takes its inventory.
	Adopt Kind = iota
	// Probe checks Instance, keeps it warm, raises it to its generation, and makes
	// it discard Drop.
	Probe
	// Audit probes Instance and takes its inventory.
	Audit
	// Dismiss makes the copy of Instance.Slot that answers exit, and so lose its memory.
	Dismiss
	// Fill makes Instance discard Drop, then rebuild Chunk from the bucket.
	Fill
	// Restore has a gateway read Chunk.Stripe and put the columns that Place names.
	Restore
)

func (k Kind) String() string {
	return [...]string{"adopt", "probe", "audit", "dismiss", "fill", "restore"}[k]
}

// Action is one piece of I/O that the pool wants done.
type Action struct {
	Kind     Kind
	Instance wire.Instance
	Chunk    stripe.Chunk
	Drop     []stripe.ChunkID

	started time.Duration
}

// Outcome is how an action ended.
type Outcome uint8

const (
	// OK is success.
	OK Outcome = iota
	// Gone means that the instance is dead: other copies answer in its place.
	Gone
	// Silent means that it is paused or cut off.
	Silent
	// Superseded means that it has seen a later generation.
	Superseded
	// PlatformDown means that the call did not get through, which says nothing
	// about the instance.
	PlatformDown
	// RateLimited means that the account makes too many calls. The platform works, and the
	// call may be tried again.
	RateLimited
	// Throttled means that the bucket answered SlowDown.
	Throttled
	// Failed is any other error.
	Failed
)

func (o Outcome) String() string {
	return [...]string{"ok", "gone", "silent", "superseded", "platform-down", "rate-limited", "throttled", "failed"}[o]
}

// Result is the answer to an action.
type Result struct {
	Outcome   Outcome
	Boot      wire.Boot       // Adopt
	Capacity  int64           // Adopt
	Inventory []stripe.Chunk  // Adopt, Audit
	Later     wire.Generation // what an Adopt that was Superseded met
	// Duplicated says, after a probe or an audit, that a second copy shares the slot.
	Duplicated bool
}
