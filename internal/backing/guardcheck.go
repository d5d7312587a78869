package backing

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/object"
)

const (
	// checkSpacing, times the number of checks under way, is the least time before the next begins.
	checkSpacing = 10 * time.Millisecond
	// checkAgainAfter is how long a check may take before another is sent beside it. It too is multiplied by the number
	// under way.
	checkAgainAfter = 100 * time.Millisecond
	checkTimeout    = 2 * defaultStall
	// maxUrgentChecks is how many checks may be under way before even a commit's check waits for checkSpacing. A busy log has
	// about six.
	maxUrgentChecks = 16
)

// storeChecker checks which store one server holds, whenever a request needs to know. Requests share these checks.
type storeChecker struct {
	server    *S3
	recognise func(context.Context, Bucket) error
	seen      atomic.Pointer[seenObject]
	refused   atomic.Pointer[refusal]
	trusted   atomic.Bool // see TrustAddress

	mu sync.Mutex
	// client sends the checks. It has connections of its own, all dialled after clientMade.
	client     *S3
	clientMade time.Time
	underWay   int
	// These say when the latest check began, the latest that passed, and the latest that failed.
	began, passed, failed time.Time
	failure               error
	took                  time.Duration // by the last check to pass
	misrouted             bool          // the latest conclusive check found no store, or another one
	ended                 chan struct{} // closed when a check ends
}

// prepare ensures that a check begins at since or later, beside the caller's request. While the
// address is known to lead elsewhere, it waits for that check, so that nothing is sent there.
func (c *storeChecker) prepare(ctx context.Context, since time.Time) error {
	c.mu.Lock()
	misrouted := c.misrouted
	c.checkSoon(since)
	c.mu.Unlock()
	if misrouted {
		return c.await(ctx, since)
	}
	return nil
}

// checkForCommit begins the check that a commit needs at once, and twice. The first to pass counts, so
// the commit seldom waits longer for that than for its own requests. See journal/last-milliseconds.md.
func (c *storeChecker) checkForCommit(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.began.Before(since) && c.underWay < maxUrgentChecks && !c.misrouted {
		c.begin()
		c.begin()
	}
}

// checkSoon begins a check as soon as one is due, unless one has begun at since or later. The caller holds c.mu.
func (c *storeChecker) checkSoon(since time.Time) {
	if !c.began.Before(since) {
		return
	}
	wait := c.checkIfDue(since)
	if c.began.Before(since) {
		time.AfterFunc(wait, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.checkSoon(since)
		})
	}
}

// await returns the verdict of a check that began at since or later.
func (c *storeChecker) await(ctx context.Context, since time.Time) error {
	for {
		c.mu.Lock()
		passed := !c.passed.Before(since) && !c.misrouted
		failed := !c.failed.Before(since)
		failure := c.failure
		if passed || failed {
			c.mu.Unlock()
			if passed {
				return nil
			}
			return failure
		}
		again := c.checkIfDue(since)
		ended := c.ended
		c.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(again):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// passedSince reports whether a check that began at since or later has passed, and no later one has failed.
func (c *storeChecker) passedSince(since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.passed.Before(since) && c.failed.Before(c.passed) && !c.misrouted
}

// checkIfDue begins a check for a request that needs one from since on, unless the last
// has only just begun. It returns when to ask again. The caller holds c.mu.
func (c *storeChecker) checkIfDue(since time.Time) time.Duration {
	spacing := checkSpacing
	if !c.began.Before(since) {
		spacing = checkAgainAfter
	}
	due := c.began.Add(max(time.Duration(c.underWay)*spacing, time.Microsecond))
	if wait := time.Until(due); wait > 0 {
		return wait
	}
	c.begin()
	return checkAgainAfter
}

// begin starts a check. The caller holds c.mu.
func (c *storeChecker) begin() {
	c.began = time.Now()
	if c.client == nil || c.server.transport.dialledAfter(c.clientMade) {
		c.newClient()
	}
	if c.ended == nil {
		c.ended = make(chan struct{})
	}
	c.underWay++
	go c.check(c.began, c.client)
}

// trip returns how long a check takes. At a slow bucket, even one that has only just passed began that long ago.
func (c *storeChecker) trip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.took
}

// newClient replaces the checks' client, whose old connections may lead to another server than the requests' newest one
// does.
func (c *storeChecker) newClient() {
	if c.client != nil {
		c.client.transport.http.CloseIdleConnections()
	}
	c.client = NewS3(c.server.config)
	c.client.transport.breaks = c.server.transport.breaks // this client may have the only open connection
	c.client.transport.bill = c.server.transport.bill
	c.client.transport.labOnly = c.server.config.LabOnly
	c.clientMade = time.Now()
}

// check asks which store the server holds, records the verdict, and wakes the requests that wait for one.
func (c *storeChecker) check(began time.Time, client *S3) {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	err := c.recognise(ctx, WithRetry(conditionalReader{client, &c.seen}))
	if errors.Is(err, ErrNotFound) || errors.Is(err, object.ErrKeyRefused) {
		err = errors.New(err.Error()) // or a request would take it for its own answer
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay--
	close(c.ended)
	c.ended = make(chan struct{})
	if err == nil {
		c.took = time.Since(began)
	}
	switch {
	case err == nil && c.misrouted && !began.Before(c.failed):
		// Connections that were made meanwhile may still lead to the wrong place.
		c.server.transport.http.CloseIdleConnections()
		c.misrouted = false
		c.passed = began
	case err == nil:
		c.passed = latest(c.passed, began)
	case !began.Before(c.failed):
		c.failed = began
		c.failure = err
		c.misrouted = c.misrouted || errors.Is(err, ErrNotOurs)
	}
	if c.misrouted {
		c.clientMade = time.Time{}
		client.transport.http.CloseIdleConnections()
	}
}

type seenObject struct {
	key, etag string
	data      []byte
}

// conditionalReader does not fetch its last object again while that is unchanged.
// So a check has no body, and does not queue behind uploads at a slow bucket.
type conditionalReader struct {
	*S3
	seen *atomic.Pointer[seenObject]
}

func (r conditionalReader) Get(ctx context.Context, key string) ([]byte, error) {
	conditions := http.Header{}
	seen := r.seen.Load()
	known := seen != nil && seen.key == key && seen.etag != ""
	if known {
		conditions.Set("If-None-Match", seen.etag)
	}
	data, etag, err := r.get(ctx, key, conditions)
	if known && statusOf(err) == http.StatusNotModified {
		return seen.data, nil
	}
	if known && errors.Is(err, object.ErrKeyRefused) && r.storeAnew(ctx, seen) {
		data, etag, err = r.get(ctx, key, http.Header{})
	}
	if err == nil {
		r.seen.Store(&seenObject{key, etag, data})
	}
	return data, err
}

// storeAnew moves an object whose KMS key is refused under the bucket's default key, which may be another by now.
// Its ETag in a listing shows that it is still the one whose bytes we have.
func (r conditionalReader) storeAnew(ctx context.Context, seen *seenObject) bool {
	listed, _, err := Find(ctx, r.S3, seen.key)
	unchanged := err == nil && strings.Trim(listed.ETag, `"`) == strings.Trim(seen.etag, `"`)
	return unchanged && r.Put(ctx, seen.key, AnyEncryption, seen.data) == nil
}
