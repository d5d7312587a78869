package backing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// See journal/slow-clients.md for getsPerCore.
const (
	// getsPerCore ranged GETs, of 40 ms each, are about as many as a core can serve.
	getsPerCore = 32
	// fewestGets is one request for each data column of a stripe.
	fewestGets = 10
	// The bucket has a queue if a GET waits for longWait for more of its body, or if its answer is that much later than
	// Lateness. longWait is well under the stall limit, so the queue is gone before any request is taken for hung.
	longWait = defaultStall / 3

	// Every gateway may always send fewestPuts, so together those must leave room for the log.
	// See journal/bugs/rate-limit-starves-the-log.md.
	fewestPuts, mostPuts = 2, 1024
	// narrowestPause is added after a PUT that is refused when the window can narrow no further.
	narrowestPause = 250 * time.Millisecond
	// fewDeletes is the most keys that are deleted without waiting for a turn.
	fewDeletes = 4
	// mostDeletes is the most keys in one request. A bucket with a thirtieth of S3's rate limit needs a second for that
	// many.
	mostDeletes = 100

	// A window widens by this much for each request that is served, and narrows by one for each that is refused. So it
	// settles where one GET in three is refused, or one PUT in five. The log's entries share the PUTs' rate limit, so
	// four in five of them pass at the first try.
	getGrowth, putGrowth = 0.5, 0.25

	// throttledLimit is how long a request goes on asking a bucket that says to slow down.
	throttledLimit = 20 * time.Second
)

// errThrottledTooLong ends a request that has been throttled for throttledLimit. WithRetry does not repeat it.
var errThrottledTooLong = fmt.Errorf("%w, and has for %v", ErrThrottled, throttledLimit)

// InTurn is a bucket that is sent no more requests for segments than it can take.
//
// The problem: when instances are lost, every read becomes ten GETs. Sent all at once and
// repeated one by one, they keep the bucket at its rate limit, and nearly every read has one GET
// that runs out of tries. PUTs and batches of deletes do the same to the commit log.
//
// So ranged GETs pass through one window that follows the bucket, and those writes through another.
// A window is how many requests may be under way. The rest wait here, each user's in order of arrival, which costs the
// bucket nothing. A request that is throttled keeps its place, and is sent again. Whatever else is asked of the bucket,
// such as a checkpoint or a probe, does not wait. See journal/bugs/reads-fail-at-the-rate-limit.md.
type InTurn struct {
	Bucket
	gets, puts *window
}

// WithTurns puts the windows in front of a bucket. Put it inside WithRetry.
func WithTurns(b Bucket) *InTurn {
	puts := newWindow(fewestPuts, mostPuts, putGrowth)
	puts.narrowestPause = narrowestPause
	return &InTurn{Bucket: b, gets: newWindow(fewestGets, float64(getsPerCore*runtime.GOMAXPROCS(0)), getGrowth), puts: puts}
}

// ReadsAreThrottled reports whether the bucket has just refused a ranged GET for its rate limit.
func (b *InTurn) ReadsAreThrottled() bool { return b.gets.throttledLately() }

// WritesAreThrottled is the same for segments and deletes.
func (b *InTurn) WritesAreThrottled() bool { return b.puts.throttledLately() }

// Lateness is how long the bucket has lately taken to answer a ranged GET, however few it was sent.
func (b *InTurn) Lateness() time.Duration { return b.gets.ownLateness() }

// GetRange implements Bucket. The turn lasts until the body is closed.
func (b *InTurn) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body := &bodyInTurn{window: b.gets}
	var waited time.Duration
	_, err := sendInTurn(ctx, b.gets, contentIn(key), func(ctx context.Context, p *place) (err error) {
		body.place = p
		waited = p.await(func() { body.ReadCloser, err = b.Bucket.GetRange(ctx, key, offset, length) })
		return err
	})
	if err != nil {
		return nil, err
	}
	body.longestWait = b.gets.noteAnswer(body.place, waited)
	b.gets.noteWait(body.longestWait)
	return body, nil
}

type bodyInTurn struct {
	io.ReadCloser
	window      *window
	place       *place
	longestWait time.Duration
	leave       sync.Once
}

func (b *bodyInTurn) Read(p []byte) (n int, err error) {
	waited := b.place.await(func() { n, err = b.ReadCloser.Read(p) })
	b.longestWait = max(b.longestWait, waited)
	if n > 0 {
		b.window.noteWait(waited)
	}
	return n, err
}

func (b *bodyInTurn) Close() error {
	defer b.leave.Do(func() { b.window.leaveServed(b.place, b.longestWait < longWait) })
	return b.ReadCloser.Close()
}

// Put implements Bucket.
func (b *InTurn) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	put := func() error { return b.Bucket.Put(ctx, key, required, body...) }
	if !isSegment(key) || key == mockSegmentKey {
		return put()
	}
	return b.writeInTurn(ctx, put)
}

// Delete implements Bucket. Each key counts against the rate limit, and the bucket takes a batch whole
// and then refuses everybody for as long as that needs. So batches are small, and no wider than the window.
func (b *InTurn) Delete(ctx context.Context, keys ...string) error {
	if len(keys) <= fewDeletes {
		return b.Bucket.Delete(ctx, keys...)
	}
	for len(keys) > 0 {
		var batch []string
		err := b.writeInTurn(ctx, func() error {
			batch = keys[:min(len(keys), mostDeletes, b.puts.size())]
			return b.Bucket.Delete(ctx, batch...)
		})
		if err != nil {
			return err
		}
		keys = keys[len(batch):]
	}
	return nil
}

func (b *InTurn) writeInTurn(ctx context.Context, write func() error) error {
	p, err := sendInTurn(ctx, b.puts, "", func(context.Context, *place) error { return write() })
	if err == nil {
		b.puts.leaveServed(p, true) // package admission follows the bucket's bandwidth
	}
	return err
}

// isSegment reports whether key is a segment's. Only those begin with a folder of two characters.
func isSegment(key string) bool { return strings.IndexByte(key, '/') == 2 }

// contentIn returns the part of a segment's key that all segments of an object have in common.
func contentIn(key string) string {
	_, rest, _ := strings.Cut(key, "/")
	content, _, _ := strings.Cut(rest, "/")
	return content
}

// sendInTurn sends a request when the window has room, and again whenever it is throttled, or is cancelled to make room for another.
// If it returns nil, the request still has its turn.
func sendInTurn(ctx context.Context, w *window, content string, send func(context.Context, *place) error) (*place, error) {
	arrived := time.Now()
	pauses := newPauses()
	for {
		sending, p := ctx, &place{arrived: arrived, content: content, cancel: func(error) {}}
		if content != "" { // only a read may have to make room
			sending, p.cancel = context.WithCancelCause(ctx)
		}
		if err := w.enter(ctx, p); err != nil {
			p.cancel(nil)
			return nil, err
		}
		began := time.Now()
		err := send(sending, p)
		if err != nil && context.Cause(sending) == errYielded {
			continue
		}
		pause := pauses.NextBackOff() + w.extraPause()
		if ctx.Err() == nil {
			w.note(began, err)
		}
		if err == nil {
			return p, nil
		}
		throttled := errors.Is(err, ErrThrottled)
		if throttled {
			sleep.For(ctx, pause) // in its turn, or the next in line would be sent at once
		}
		w.leave(p)
		switch {
		case !throttled || ctx.Err() != nil:
			return nil, err
		case time.Since(arrived) > throttledLimit:
			return nil, errThrottledTooLong
		}
	}
}
