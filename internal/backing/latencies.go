package backing

import (
	"slices"
	"sync"
	"time"
)

// The fourth slowest of the last 64 requests is about their 95th percentile. See journal/bucket-hedging.md.
const (
	samples        = 64
	slowestIgnored = 3
	fewestSamples  = 8
)

// Latencies remembers how long the latest requests of one kind took, so that a late one can be
// told from the rest, and hedged. The zero value is ready for use.
type Latencies struct {
	mu    sync.Mutex
	took  [samples]time.Duration
	count int
}

// Note records how long a request took.
func (l *Latencies) Note(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.took[l.count%samples] = took
	l.count++
}

// Usual returns about the 95th percentile, and whether there have been enough requests to trust it.
func (l *Latencies) Usual() (usual time.Duration, known bool) {
	l.mu.Lock()
	latest := l.took
	count := min(l.count, samples)
	l.mu.Unlock()
	if count == 0 {
		return 0, false
	}
	slices.Sort(latest[:count])
	return latest[count-1-slowestIgnored*count/samples], count >= fewestSamples
}
