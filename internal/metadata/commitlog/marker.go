package commitlog

import (
	"context"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// See journal/lost-history.md.
const (
	// markEvery bounds the bill at four marks, of two requests each, a second.
	markEvery = 250 * time.Millisecond
	// lastMarkLimit is how long a process puts off its exit for a mark.
	lastMarkLimit = 500 * time.Millisecond
	// A gateway waits spareMarkAfter, in which a living appender writes the mark. It writes the mark itself unless the
	// catalog then answers within spareProbeLimit.
	spareMarkAfter  = markEvery + 150*time.Millisecond
	spareProbeLimit = 200 * time.Millisecond
)

// marker records in the bucket how far the log has been applied, so that a rebuild can tell if the last entries are
// lost. It writes such a mark as soon as it hears of an applied entry, but at most one in markEvery. It needs only the
// bucket, so a gateway can write one even after the catalog is lost.
type marker struct {
	bucket backing.Bucket
	news   chan struct{}
	// needless, if set, is asked first whether another marker has had time to write this mark.
	needless func(context.Context, history.Mark) bool

	mu     sync.Mutex
	latest history.Mark
}

func newMarker(bucket backing.Bucket) *marker {
	return &marker{bucket: bucket, news: make(chan struct{}, 1)}
}

// newSpareMarker returns a gateway's marker, which writes a mark only if the appender may have died before writing it.
func newSpareMarker(bucket backing.Bucket, c *catalog.Catalog) *marker {
	m := newMarker(bucket)
	m.needless = func(ctx context.Context, due history.Mark) bool {
		sleep.For(ctx, spareMarkAfter)
		ctx, cancel := context.WithTimeout(ctx, spareProbeLimit)
		defer cancel()
		head, err := c.Head(ctx)
		return err == nil && head.Ready && head.Number >= due.Number
	}
	return m
}

func (m *marker) newest() history.Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.latest
}

func (m *marker) note(due history.Mark) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if due.Number > m.latest.Number {
		m.latest = due
		signal(m.news)
	}
}

func (m *marker) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-m.news:
			next := time.Now().Add(markEvery)
			if m.needless == nil || !m.needless(ctx, m.newest()) {
				m.write(ctx)
			}
			sleep.For(ctx, time.Until(next))
		case <-ctx.Done():
		}
	}
	// A process that is told to stop leaves no entry without a mark.
	if len(m.news) > 0 {
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastMarkLimit)
		defer cancel()
		m.write(last)
	}
}

func (m *marker) write(ctx context.Context) {
	if err := m.newest().Write(ctx, m.bucket); err != nil {
		signal(m.news)
	}
}
