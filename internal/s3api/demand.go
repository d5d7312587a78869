package s3api

import (
	"net/http"
	"sync"
	"time"

	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/store"
)

// Agents send all readers of a block to one gateway, where they share its fetch. That stops
// paying once they fill the gateway's link, so each block has an allowance here, and readers
// beyond it are told to go elsewhere. See journal/agent.md and journal/the-peak.md.
const (
	// demandBurst is sixteen readers of a block, or 43 ms of a link of 25 Gbit/s.
	demandBurst = 16 * protocol.UsualBlock
	demandRate  = 256 << 20 // bytes a second
)

// demand is a leaky bucket for each block. Blocks that hash alike share one, which
// at worst sends a reader to another gateway without need. The zero value is ready for use.
type demand struct {
	mu      sync.Mutex
	drained [4096]time.Time // when each bucket will be empty
}

// admit counts a read, unless the block in which it starts is crowded and the reader has
// somewhere else to go.
func (d *demand) admit(e store.Excerpt, mayTurnAway bool, now time.Time) bool {
	blob := e.Blobs[0]
	index := blob.Stripe(int(e.Offset/blob.Stride())).ID.Hash() % uint64(len(d.drained))
	d.mu.Lock()
	defer d.mu.Unlock()
	level := max(d.drained[index].Sub(now), 0)
	if level >= drainTime(demandBurst) {
		return !mayTurnAway
	}
	d.drained[index] = now.Add(level + drainTime(min(e.Length, blob.Stride())))
	return true
}

func drainTime(bytes int64) time.Duration { return time.Duration(bytes) * time.Second / demandRate }

// turnAwayCrowd counts a read, and fails if it should go to another gateway.
func (c *call) turnAwayCrowd(e store.Excerpt) error {
	now := time.Now
	if c.config.Agents.DemandClock != nil {
		now = c.config.Agents.DemandClock
	}
	admitted := c.demand.admit(e, c.header(protocol.CrowdHeader) != "", now())
	if admitted {
		return nil
	}
	c.unobserved = true
	return apierr.New(http.StatusMisdirectedRequest, "Crowded", "These bytes have many readers here. Ask another gateway.")
}
