package pool

import (
	"cmp"
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Source is where lost chunks are rebuilt from.
type Source string

const (
	// FromBoth uses the bucket as far as the budget goes, and parity beyond it.
	FromBoth Source = "both"
	// FromBucket has instances read lost chunks from the bucket.
	FromBucket Source = "bucket"
	// FromParity has a gateway decode them from the surviving chunks.
	FromParity Source = "parity"
)

// Fleet is the settings of all shards together. Every gateway must have the same
// MaxInstances and Zones. Zero fields after Parity take their defaults.
type Fleet struct {
	MinInstances, MaxInstances int
	Zones                      []string // sorted; see zones.go
	InstanceMemory             int64
	// Data and Parity are the columns of a full stripe.
	Data, Parity int
	// TimeScale speeds up the window and keep-warm calls, as it does the platform.
	TimeScale float64
	// Window is how long data stays after its last use, and Span the width of one
	// age group of instances, both in platform time.
	Window, Span time.Duration
	// RecoveryReads is the bucket requests a second that recovery may make.
	RecoveryReads  float64
	RecoverySource Source
	// Key is the gateways'. Instances can fill only the stripes that were stored under it.
	Key stripe.KeyID
	// Weight gives a user's weight in the sharing of memory, and 0 for one who is not known. By default none is.
	Weight func(stripe.Tenant) float64
}

// Defaults. journal/window-policy.md and journal/recovery-source.md give the reasons.
const (
	DefaultWindow        = 60 * time.Minute
	DefaultSpan          = 10 * time.Minute
	DefaultRecoveryReads = 3000
)

// Lambda takes so many invocations a second for each unit of an account's concurrency
// quota, which is the size of the fleet or more, and by default leastQuota.
const (
	callsPerUnit = 10
	leastQuota   = 1000
)

// Shard returns one shard's part of the fleet.
func (f Fleet) Shard(shard int) Config {
	n := f.Shards()
	part := func(total int) int { return (total + n - 1 - shard) / n }
	scaled := func(d time.Duration) time.Duration {
		return max(time.Millisecond, time.Duration(float64(d)/cmp.Or(f.TimeScale, 1)))
	}
	window := cmp.Or(f.Window, DefaultWindow)
	columns := f.Data + f.Parity
	if f.Weight == nil {
		f.Weight = func(stripe.Tenant) float64 { return 0 }
	}
	return Config{
		Shard:    shard,
		Shards:   n,
		Slots:    part(f.MaxInstances),
		Floor:    part(min(f.MinInstances, f.MaxInstances)),
		Capacity: wire.Capacity(f.InstanceMemory),
		Data:     f.Data,
		Parity:   f.Parity,
		// Where there are many shards, they already keep an object's stripes apart.
		BaseWidth: min(3*columns, max(columns+2, 12*columns/f.ShardsInZone())),
		Window:    scaled(window),
		Span:      scaled(min(window, cmp.Or(f.Span, DefaultSpan))),
		// The platform reclaims an instance after 8 to 12 idle minutes. A large fleet is
		// probed less often, so that its upkeep does not grow with it.
		ProbeEvery:     min(time.Duration(max(20, n))*time.Second, scaled(3*time.Minute)),
		Quarantine:     scaled(15 * time.Minute),
		TrialShare:     0.05,
		Weight:         f.Weight,
		RecoveryReads:  cmp.Or(f.RecoveryReads, DefaultRecoveryReads),
		Calls:          callsPerUnit * max(f.MaxInstances, leastQuota) / n,
		RecoverySource: cmp.Or(f.RecoverySource, FromBoth),
		Key:            f.Key,
	}
}

// Config is the settings of one shard, in real time. Fleet.Shard makes it.
type Config struct {
	Shard, Shards int
	Slots, Floor  int   // the most and the fewest instances
	Capacity      int64 // expected of an instance; each reports its own
	Data, Parity  int
	BaseWidth     int // young instances of a shard in use, however lightly

	Window, Span time.Duration
	ProbeEvery   time.Duration // at most; on average three quarters of it
	Quarantine   time.Duration // for a slot whose copies must be reclaimed before it is used again

	// TrialShare is the part of a full pool that data read only once may take from
	// the rest. Zero treats such data like any other, which is plain LRU.
	TrialShare float64
	Weight     func(stripe.Tenant) float64

	RecoveryReads  float64 // for the whole fleet
	RecoverySource Source
	Key            stripe.KeyID
	Calls          int // the shard's part of the invocations that the platform takes in a second
}

const (
	// narrow is the number of data columns below which full parity would be mostly waste.
	narrow = 4
	// A stripe with half the data columns, each of thick bytes or more, is of a later
	// part of an upload. One with thinner ones is small, and its parity costs little.
	thick = 512 << 10
)

// columns is the width of a stripe at full redundancy.
func (c *Config) columns(s stripe.Stripe) int {
	k := int(s.Data)
	parity := c.Parity
	if k < narrow {
		parity = min(parity, 2)
	} else if k <= (c.Data+1)/2 && int(s.Size) >= k*thick {
		parity = min(parity, max(2, (parity+1)/2))
	}
	return max(k, min(k+parity, c.Slots))
}
