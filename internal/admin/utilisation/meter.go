package utilisation

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/internal/base/turns"
)

const (
	// period is what the shares are averaged over. It is the usual time between two scrapes,
	// so that each scrape sees what happened since the last.
	period       = 15 * time.Second
	samplePeriod = 200 * time.Millisecond
	samplesKept  = int(period/samplePeriod) + 1
)

// Meter measures this process. It is safe for concurrent use.
type Meter struct {
	link          float64
	cores         func() int
	shortOfMemory func() bool

	mu sync.Mutex
	// totals holds the usage since the start, as of each of the latest samples, oldest first.
	totals []Usage
}

// NewMeter takes the speed of the machine's link in bytes a second, and functions that say how
// many cores the process has, and whether a request is waiting for memory now.
func NewMeter(link float64, cores func() int, shortOfMemory func() bool) *Meter {
	return &Meter{link: link, cores: cores, shortOfMemory: shortOfMemory}
}

// Run samples the process until ctx ends.
func (m *Meter) Run(ctx context.Context) error {
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	began := time.Now()
	for {
		total := processUsage()
		total.Seconds = time.Since(began).Seconds()
		m.add(total, m.shortOfMemory())
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// add records a sample. If memory is short now, it is taken to have been since the last one.
func (m *Meter) add(total Usage, short bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.totals) > 0 {
		last := m.totals[len(m.totals)-1]
		total.ShortSeconds = last.ShortSeconds
		if short {
			total.ShortSeconds += total.Seconds - last.Seconds
		}
	}
	m.totals = append(m.totals[max(0, len(m.totals)+1-samplesKept):], total)
}

// Shares returns the means over the last 15 seconds, or since the start if that was later.
func (m *Meter) Shares() Shares { return m.SharesOver(period) }

// SharesOver is Shares for a shorter time.
func (m *Meter) SharesOver(last time.Duration) Shares {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.totals) == 0 {
		return Shares{}
	}
	newest := len(m.totals) - 1
	recent := m.totals[newest].minus(m.totals[max(0, newest-int(last/samplePeriod))])
	return recent.Shares(Capacity{Cores: float64(m.cores()), Link: m.link})
}

// processUsage asks the kernel, and leaves at zero what it does not tell. Only Linux tells the
// bytes. They are all that the process has read and written, so they cover every kind of
// connection, with TLS's overhead. They include the scratch disk's, which errs towards more gateways.
func processUsage() (total Usage) {
	total.ProcessorSeconds = turns.ProcessorTime().Seconds()
	self, err := procfs.Self()
	if err != nil {
		return total
	}
	if moved, err := self.IO(); err == nil {
		total.Received = float64(moved.RChar)
		total.Sent = float64(moved.WChar)
	}
	return total
}
