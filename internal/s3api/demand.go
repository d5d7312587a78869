package s3api

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"mayfly/internal/agent/protocol"
)

// Agents send all readers of an object to one gateway, where they share its
// fetches. That stops paying once they fill the gateway's link, so each block of an
// object has an allowance here, and readers beyond it are told to go elsewhere.
// See journal/agent.md.
const (
	// The allowance is the block's own size, so that one client's ranges always meet,
	// and demandBurst more, which is about 20 ms of a link of 25 Gbit/s.
	demandBurst = 64 << 20
	demandRate  = 256 << 20 // bytes a second
)

// demand is a leaky bucket for each block. Blocks that hash alike share one, which
// at worst sends a reader to another gateway without need.
type demand struct {
	mu      sync.Mutex
	drained [4096]time.Time // when each bucket will be empty
}

// admit counts a read, unless its block is crowded and the reader has somewhere else to go.
func (d *demand) admit(bucket, key string, size int64, part span, maySpill bool, now time.Time) bool {
	full := drainTime(min(size, protocol.Block) + demandBurst)
	index := (xxhash.Sum64String(bucket+"/"+key) + uint64(part.offset/protocol.Block)) % uint64(len(d.drained))
	d.mu.Lock()
	defer d.mu.Unlock()
	level := max(d.drained[index].Sub(now), 0)
	if level >= full {
		return !maySpill
	}
	d.drained[index] = now.Add(level + drainTime(min(part.length, protocol.Block)))
	return true
}

func drainTime(bytes int64) time.Duration { return time.Duration(bytes) * time.Second / demandRate }
