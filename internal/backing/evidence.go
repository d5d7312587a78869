package backing

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"mayfly/internal/object"
)

// The folders that every commit writes to.
const (
	LogFolder    = "log/"
	CopiesFolder = "log-copies/"
)

const (
	// LateAfter is when a request without an answer may count as a miss. It is several times a usual trip.
	LateAfter = 300 * time.Millisecond
	// PromptWithin is the longest that a prompt answer takes.
	PromptWithin = 2 * time.Second
	// throttledFor is LateAfter for a request that was throttled. A log at the rate limit sends fewer entries, and
	// should not have to share that limit with trials.
	throttledFor = 2 * LateAfter
	// createThrottleMemory spans dozens of entries.
	createThrottleMemory = 5 * time.Second
)

// Evidence is all that a node knows about its own way to the bucket. Gateways decide from it whether they are ready,
// and the catalog's leader whether to hand over. So a busy node need not probe, and a probe that is merely slow is not
// taken for an outage. Most fields are counters, which mean something only when compared with an earlier Evidence.
type Evidence struct {
	// Answers to reads and writes show that the bucket serves this node, though perhaps by asking it to slow down.
	Answers    uint64
	Rejections uint64
	// Open is how many reads and writes are waiting for their answers now.
	Open int
	// Misses counts the rejections, and the requests that failed, were throttled or were late while no write of the same
	// kind was served promptly.
	Misses uint64
	// A policy, a proxy or a bad link may stop one kind of request alone, so these are also counted apart.
	Writes, LogReads, Segments Tally
	Entries, Copies            Tally // writes to LogFolder and CopiesFolder
	Large                      Tally // those of the Segments that may be silent for long at a slow bucket
	// LargeRejections counts the rejected segments that were larger than ProbeSegment's. RejectedSize is that of the last.
	LargeRejections uint64
	RejectedSize    int64
	// Swamped is when a large segment last ran out of time, which stops the hedges for a while.
	Swamped time.Time
	// CreateThrottled is when the bucket last refused a Create for its rate limit.
	CreateThrottled time.Time
}

// Tally counts the requests of one kind.
type Tally struct {
	Begun, Answered uint64
	Open            int
	Served          uint64 // the answers that did not ask to slow down
	Prompt          uint64 // those of them that came in good time
	SincePrompt     uint64 // requests begun since the last prompt answer
}

// Watched is a bucket that keeps Evidence.
type Watched struct {
	Bucket
	*ledger
}

type ledger struct {
	mu       sync.Mutex
	evidence Evidence
}

// WithWatching notes how requests fare. Put it inside WithRetry, so that each attempt counts.
func WithWatching(b Bucket) *Watched { return &Watched{b, &ledger{}} }

// Also returns another way to the same bucket, whose requests count too.
func (w *Watched) Also(other Bucket) Bucket { return &Watched{other, w.ledger} }

// Evidence returns what is known so far.
func (l *ledger) Evidence() Evidence {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.evidence
}

// ThrottledLately reports whether the log is at the bucket's rate limit.
func (l *ledger) ThrottledLately() bool {
	return time.Since(l.Evidence().CreateThrottled) < createThrottleMemory
}

// IsServed reports whether the bucket has done what a request asked, or has said from its contents why it cannot.
func IsServed(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists)
}

// isAnswer reports whether a request has reached the bucket. A front end may throttle one node alone, so this does not
// show that the node can use it.
func isAnswer(err error) bool { return IsServed(err) || errors.Is(err, ErrThrottled) }

// Observe makes a request, such as a listing, whose failure counts against this node. Its success counts for nothing,
// since it does not show that objects can be read or written.
func (l *ledger) Observe(ctx context.Context, request func() error) error {
	return l.observe(ctx, &l.evidence.Writes, request)
}

// observe makes a request, and counts a miss if it fails or is late. It does not if a write in the tally like is
// served promptly meanwhile, since that shows as well as a probe would that the bucket serves this node.
func (l *ledger) observe(ctx context.Context, like *Tally, request func() error) error {
	var before uint64
	l.update(func(*Evidence) { before = like.Prompt })
	late := time.AfterFunc(LateAfter, func() {
		l.update(func(e *Evidence) {
			if like.Prompt == before {
				e.Misses++
			}
		})
	})
	err := request()
	switch {
	case IsServed(err) || ctx.Err() != nil:
		late.Stop()
	case errors.Is(err, ErrThrottled):
		if late.Stop() {
			late.Reset(throttledFor)
		}
	}
	if errors.Is(err, ErrRejected) {
		l.update(func(e *Evidence) {
			e.Rejections++
			e.Misses++
		})
	}
	return err
}

// count makes a read or a write that belongs in the given tallies.
func (l *ledger) count(ctx context.Context, like *Tally, tallies []*Tally, request func() error) error {
	l.update(func(e *Evidence) {
		e.Open++
		for _, t := range tallies {
			t.Begun++
			t.Open++
			t.SincePrompt++
		}
	})
	began := time.Now()
	err := l.observe(ctx, like, request)
	l.update(func(e *Evidence) {
		e.Open--
		for _, t := range tallies {
			t.Open--
		}
		if !isAnswer(err) {
			return
		}
		e.Answers++
		for _, t := range tallies {
			t.Answered++
			if !IsServed(err) {
				continue
			}
			t.Served++
			if time.Since(began) <= PromptWithin {
				t.Prompt++
				t.SincePrompt = 0
			}
		}
	})
	return err
}

func (l *ledger) update(change func(*Evidence)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.evidence)
}

func (l *ledger) write(ctx context.Context, key string, size int64, request func() error) error {
	e := &l.evidence
	switch {
	case strings.HasPrefix(key, LogFolder):
		return l.count(ctx, &e.Entries, []*Tally{&e.Writes, &e.Entries}, request)
	case strings.HasPrefix(key, CopiesFolder):
		return l.count(ctx, &e.Copies, []*Tally{&e.Writes, &e.Copies}, request)
	case isSegment(key) && key != mockSegmentKey && size >= largeUpload:
		return l.count(ctx, &e.Writes, []*Tally{&e.Writes, &e.Segments, &e.Large}, request)
	case isSegment(key) && key != mockSegmentKey:
		return l.count(ctx, &e.Writes, []*Tally{&e.Writes, &e.Segments}, request)
	}
	err := l.count(ctx, &e.Writes, []*Tally{&e.Writes}, request)
	if key == mockSegmentKey && isAnswer(err) { // a probe that fails must not be the reason for the next
		l.update(func(e *Evidence) {
			e.Segments.Answered++
			if IsServed(err) {
				e.Segments.Served++
			}
		})
	}
	return err
}

// Put implements Bucket.
func (w *Watched) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	began := time.Now()
	err := w.write(ctx, key, totalSize(body), func() error { return w.Bucket.Put(ctx, key, required, body...) })
	if err != nil && totalSize(body) >= largeUpload && time.Since(began) > swampedAfter {
		w.update(func(e *Evidence) { e.Swamped = time.Now() })
	}
	if errors.Is(err, ErrRejected) && isSegment(key) && totalSize(body) > mockSegmentSize {
		w.update(func(e *Evidence) {
			e.LargeRejections++
			e.RejectedSize = totalSize(body)
		})
	}
	return err
}

// Create implements Bucket.
func (w *Watched) Create(ctx context.Context, key string, body ...[]byte) error {
	err := w.write(ctx, key, totalSize(body), func() error { return w.Bucket.Create(ctx, key, body...) })
	if errors.Is(err, ErrThrottled) {
		w.update(func(e *Evidence) { e.CreateThrottled = time.Now() })
	}
	return err
}

// Get implements Bucket.
func (w *Watched) Get(ctx context.Context, key string) (data []byte, err error) {
	var tallies []*Tally
	if strings.HasPrefix(key, LogFolder) {
		tallies = append(tallies, &w.evidence.LogReads)
	}
	err = w.count(ctx, &w.evidence.Writes, tallies, func() error {
		data, err = w.Bucket.Get(ctx, key)
		return err
	})
	return data, err
}

// GetRange implements Bucket.
func (w *Watched) GetRange(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, err error) {
	err = w.count(ctx, &w.evidence.Writes, nil, func() error {
		body, err = w.Bucket.GetRange(ctx, key, offset, length)
		return err
	})
	return body, err
}

// List implements Bucket.
func (w *Watched) List(ctx context.Context, prefix, after string) (page Page, err error) {
	err = w.Observe(ctx, func() error {
		page, err = w.Bucket.List(ctx, prefix, after)
		return err
	})
	return page, err
}
