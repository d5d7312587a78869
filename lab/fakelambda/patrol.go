package fakelambda

import (
	"context"
	"maps"
	"slices"
	"time"
)

const (
	patrolInterval = 50 * time.Millisecond
	// mostWeighed bounds the reads of /proc in one round. They read a high-water mark, so in a
	// busy fleet an excess is found later, but never missed.
	mostWeighed = 64
)

// round is the work that has fallen due.
type round struct {
	reclaim, kill, duplicate, bill, weigh []*member
}

// patrol does what the platform does unasked, until ctx ends. Then it ends every instance.
func (f *fleet) patrol(ctx context.Context) {
	ticker := time.NewTicker(patrolInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f.perform(f.due(time.Now()))
		case <-ctx.Done():
			f.killAll()
			return
		}
	}
}

func (f *fleet) due(now time.Time) (due round) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		switch {
		case now.After(m.killAt):
			due.kill = append(due.kill, m)
		case !m.busy && now.After(m.reclaimAt):
			m.busy = true // so that no invocation lands on it meanwhile
			due.reclaim = append(due.reclaim, m)
		case now.After(m.duplicateAt):
			m.duplicateAt = now.Add(f.platform.untilDuplicate())
			due.duplicate = append(due.duplicate, m)
		case m.busy:
			due.bill = append(due.bill, m)
			fallthrough
		case m.unweighed:
			due.weigh = append(due.weigh, m)
		}
	}
	if len(due.weigh) > mostWeighed {
		slices.SortFunc(due.weigh, func(a, b *member) int { return a.weighedAt.Compare(b.weighedAt) })
		due.weigh = due.weigh[:mostWeighed]
	}
	for _, m := range due.weigh {
		m.unweighed = false
		m.weighedAt = now
	}
	return due
}

func (f *fleet) perform(due round) {
	for _, m := range due.bill {
		m.accrue()
	}
	for _, m := range due.kill {
		f.end(m, killed)
	}
	for _, m := range due.reclaim {
		f.end(m, reclaimed)
	}
	for _, m := range due.duplicate {
		go f.duplicate(m) // a failure is logged
	}
	for _, m := range due.weigh {
		if peak := m.process.Load().peakMemory(); peak > m.config.memoryMiB<<20 {
			f.logger.Warn("out of memory", "instance", m.name, "peak_mib", peak>>20, "size_mib", m.config.memoryMiB)
			f.end(m, outOfMemory)
		}
	}
	f.host.silence.expire()
}

func (f *fleet) killAll() {
	f.mu.Lock()
	members := slices.Collect(maps.Values(f.members))
	f.mu.Unlock()
	for _, m := range members {
		m.kill(killed)
	}
	for _, m := range members {
		<-m.exited
	}
}
