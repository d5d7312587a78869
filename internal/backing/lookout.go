package backing

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// lookSpacing, times the number of looks under way, is the least time before the next begins.
	lookSpacing = 10 * time.Millisecond
	// lookAgainAfter is how long a look may take before another is sent beside it. It too is multiplied by the number
	// under way.
	lookAgainAfter = 100 * time.Millisecond
	lookLimit      = 2 * defaultStall
	// mostHurried is how many looks may be under way before even a commit's look waits for lookSpacing. A busy log has
	// about six.
	mostHurried = 16
)

// lookout checks which store one server holds, whenever a request needs to know. Requests share these looks.
type lookout struct {
	server    *S3
	recognise func(context.Context, Bucket) error
	seen      atomic.Pointer[seenObject]
	refused   atomic.Pointer[refusal]
	trusted   atomic.Bool // see TrustAddress

	mu sync.Mutex
	// eyes is the client that sends the looks. It has connections of its own, all dialled after eyesOpened.
	eyes       *S3
	eyesOpened time.Time
	underWay   int
	// These say when the latest look began, the latest that passed, and the latest that failed.
	began, passed, failed time.Time
	failure               error
	took                  time.Duration // by the last look to pass
	astray                bool          // the latest conclusive look found no store, or another one
	ended                 chan struct{} // closed when a look ends
}

// prepare sees to it that a look begins at since or later, beside the caller's request. While the
// address is known to lead astray, it waits for that look, so that nothing is sent there.
func (l *lookout) prepare(ctx context.Context, since time.Time) error {
	l.mu.Lock()
	astray := l.astray
	l.lookSoon(since)
	l.mu.Unlock()
	if astray {
		return l.await(ctx, since)
	}
	return nil
}

// hurry begins the look that a commit needs at once, and twice. The first to pass counts, so
// the commit seldom waits longer for that than for its own requests. See journal/last-milliseconds.md.
func (l *lookout) hurry(since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.began.Before(since) && l.underWay < mostHurried && !l.astray {
		l.begin()
		l.begin()
	}
}

// lookSoon begins a look as soon as one is due, unless one has begun at since or later. The caller holds l.mu.
func (l *lookout) lookSoon(since time.Time) {
	if !l.began.Before(since) {
		return
	}
	wait := l.lookIfDue(since)
	if l.began.Before(since) {
		time.AfterFunc(wait, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.lookSoon(since)
		})
	}
}

// await returns the verdict of a look that began at since or later.
func (l *lookout) await(ctx context.Context, since time.Time) error {
	for {
		l.mu.Lock()
		passed := !l.passed.Before(since) && !l.astray
		failed := !l.failed.Before(since)
		failure := l.failure
		if passed || failed {
			l.mu.Unlock()
			if passed {
				return nil
			}
			return failure
		}
		again := l.lookIfDue(since)
		ended := l.ended
		l.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(again):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// passedSince reports whether a look that began at since or later has passed, and no later one has failed.
func (l *lookout) passedSince(since time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.passed.Before(since) && l.failed.Before(l.passed) && !l.astray
}

// lookIfDue begins a look for a request that needs one from since on, unless the last
// has only just begun. It returns when to ask again. The caller holds l.mu.
func (l *lookout) lookIfDue(since time.Time) time.Duration {
	spacing := lookSpacing
	if !l.began.Before(since) {
		spacing = lookAgainAfter
	}
	due := l.began.Add(max(time.Duration(l.underWay)*spacing, time.Microsecond))
	if wait := time.Until(due); wait > 0 {
		return wait
	}
	l.begin()
	return lookAgainAfter
}

// begin starts a look. The caller holds l.mu.
func (l *lookout) begin() {
	l.began = time.Now()
	if l.eyes == nil || l.server.transport.dialledAfter(l.eyesOpened) {
		l.reopenEyes()
	}
	if l.ended == nil {
		l.ended = make(chan struct{})
	}
	l.underWay++
	go l.look(l.began, l.eyes)
}

// trip returns how long a look takes. At a slow bucket, even one that has only just passed began that long ago.
func (l *lookout) trip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.took
}

// reopenEyes replaces the looks' client, whose old connections may lead to another server than the requests' newest one
// does.
func (l *lookout) reopenEyes() {
	if l.eyes != nil {
		l.eyes.transport.http.CloseIdleConnections()
	}
	l.eyes = NewS3(l.server.config)
	l.eyes.transport.breaks = l.server.transport.breaks // the eyes may have the only open connection
	l.eyes.transport.bill = l.server.transport.bill
	l.eyesOpened = time.Now()
}

func (l *lookout) look(began time.Time, eyes *S3) {
	ctx, cancel := context.WithTimeout(context.Background(), lookLimit)
	defer cancel()
	err := l.recognise(ctx, WithRetry(remembering{eyes, &l.seen}))
	if errors.Is(err, ErrNotFound) {
		err = errors.New(err.Error()) // or a request would take it for its own answer
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.underWay--
	close(l.ended)
	l.ended = make(chan struct{})
	if err == nil {
		l.took = time.Since(began)
	}
	switch {
	case err == nil && l.astray && !began.Before(l.failed):
		// Connections that were made meanwhile may still lead to the wrong place.
		l.server.transport.http.CloseIdleConnections()
		l.astray = false
		l.passed = began
	case err == nil:
		l.passed = latest(l.passed, began)
	case !began.Before(l.failed):
		l.failed = began
		l.failure = err
		l.astray = l.astray || errors.Is(err, ErrNotOurs)
	}
	if l.astray {
		l.eyesOpened = time.Time{}
		eyes.transport.http.CloseIdleConnections()
	}
}

type seenObject struct {
	key, etag string
	data      []byte
}

// remembering does not fetch its last object again while that is unchanged.
// So a look has no body, and does not queue behind uploads at a slow bucket.
type remembering struct {
	*S3
	seen *atomic.Pointer[seenObject]
}

func (r remembering) Get(ctx context.Context, key string) ([]byte, error) {
	in := &s3.GetObjectInput{Bucket: r.bucket, Key: &key}
	seen := r.seen.Load()
	if seen != nil && seen.key == key && seen.etag != "" {
		in.IfNoneMatch = &seen.etag
	}
	data, etag, err := r.get(ctx, in)
	if in.IfNoneMatch != nil && statusOf(err) == http.StatusNotModified {
		return seen.data, nil
	}
	if err == nil {
		r.seen.Store(&seenObject{key, etag, data})
	}
	return data, err
}
