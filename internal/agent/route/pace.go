package route

import "time"

// A download is judged after each paceBytes, or as soon as its client has kept it
// waiting for slowWait. See journal/agent.md.
const (
	// paceBytes is more than the sockets on the way can hold.
	paceBytes = 32 << 20
	slowWait  = 2 * time.Second
	// fastTime for paceBytes is 335 MB/s, which is over half of what one flow may carry.
	fastTime = 100 * time.Millisecond
	// worthSplitting is the least that must remain, since a change costs a new fetch.
	worthSplitting = 128 << 20
)

// Change is what a download should do about its flows.
type Change int

const (
	// Keep means that they suit the client.
	Keep Change = iota
	// Narrow means that the client is so slow that several flows, or large buffers, would be wasted on it.
	Narrow
	// Widen means that the client is so fast that one flow may be holding it back.
	Widen
)

// Pace watches how fast a client takes a download. The zero value is ready for use.
type Pace struct {
	bytes            int64
	waited, fetching time.Duration
}

// Fetched notes time spent waiting for the gateway.
func (p *Pace) Fetched(took time.Duration) { p.fetching += took }

// Gave notes that the client took so long over so many bytes, and that so many are left.
func (p *Pace) Gave(bytes int64, took time.Duration, left int64) Change {
	p.bytes += bytes
	p.waited += took
	if p.waited >= slowWait {
		*p = Pace{}
		return Narrow
	}
	if p.bytes < paceBytes {
		return Keep
	}
	fast := p.waited+p.fetching < fastTime
	*p = Pace{}
	if fast && left >= worthSplitting {
		return Widen
	}
	return Keep
}
