package backing

// A bucket's address can come to lead elsewhere while a node runs: to a server whose disk is not mounted, say, or to
// another store. So a node keeps checking which store the bucket holds (guardcheck.go).
// Each request waits for a check that is recent enough:
//
//   - No request is sent on a connection until a check has passed on a connection that was made after it.
//   - No delete is sent until a check that began after the call has passed.
//   - No answer counts without a check that began in the second before it, plus the time that a check takes. For Create,
//     which commits, the check must also have begun with the call. The two are sent side by side.
//
// A server that is replaced breaks its connections, so the first rule keeps every request from its successor. The other
// rules catch what changes behind an open connection, as behind a proxy.
//
// At S3 itself a name cannot lead elsewhere, and the first rule would only cost each write of a burst a trip. So there
// a recent check serves for a new connection too, unless the server has broken one since (TrustAddress).
//
// Readers verify the bytes of a range themselves. So a ranged GET waits for a check only if its answer is "missing".

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"mayfly/internal/object"
)

const (
	// checkLifetime is how long answers are accepted after a check.
	checkLifetime = time.Second
	// sameMoment lets an entry and its copy share a check.
	sameMoment = time.Millisecond
)

// ErrNotOurs means that the bucket's address does not lead to this node's store now.
var ErrNotOurs error = notOurs{}

// notOurs is a kind of ErrUnreachable.
type notOurs struct{}

func (notOurs) Error() string { return "the backing bucket does not hold this store" }
func (notOurs) Unwrap() error { return ErrUnreachable }

// Recogniser returns nil if one server, which has that place in the list, holds the node's store,
// and ErrNotOurs if it does not. It should ask for the same key each time, which is cheap.
type Recogniser func(ctx context.Context, place int, server Bucket) error

// WithGuard refuses requests unless recognise finds that they reach the right bucket.
// It takes a bucket as Flags.Open returned it.
func WithGuard(bare Bucket, recognise Recogniser) Bucket {
	var all []Bucket
	for place, server := range servers(bare) {
		all = append(all, guarded{server, &storeChecker{server: server, recognise: func(ctx context.Context, b Bucket) error {
			return recognise(ctx, place, b)
		}}, newWindow(fewestHeads, mostHeads, putGrowth)})
	}
	return Spread(all...)
}

// Servers returns the separate buckets that Spread has joined, or else b alone.
func Servers(b Bucket) []Bucket {
	if joined, ok := b.(spread); ok {
		return joined
	}
	return []Bucket{b}
}

// CheckAgain makes the guard of one server check now, after its Recogniser has become stricter.
// If the verdict is ErrNotOurs, earlier checks no longer count.
func CheckAgain(ctx context.Context, server Bucket) error {
	return server.(guarded).checker.await(ctx, time.Now())
}

// TrustAddress tells a bucket that WithGuard returned that its address leads to S3 itself.
func TrustAddress(b Bucket) {
	for _, server := range Servers(b) {
		server.(guarded).checker.trusted.Store(true)
	}
}

// Trip returns how long the guard's latest check took, on the slowest server of a bucket that WithGuard returned.
func Trip(b Bucket) (longest time.Duration) {
	for _, server := range Servers(b) {
		longest = max(longest, server.(guarded).checker.trip())
	}
	return longest
}

type guarded struct {
	Bucket
	checker *storeChecker
	heads   *window // see head.go
}

// send makes a request, and returns its answer once a check that began at since or later has passed.
func (g guarded) send(ctx context.Context, since time.Time, request func(checked Bucket) error) error {
	if err := g.checker.prepare(ctx, since); err != nil {
		return err
	}
	var dialled time.Time // of the connection, if that needed a check
	err := request(g.checker.server.checking(func(ctx context.Context, conn *datedConn) error {
		if g.checker.trusted.Load() && g.checker.passedSince(conn.unbrokenSince) {
			return nil
		}
		dialled = conn.dialled
		return g.checker.await(ctx, conn.dialled)
	}))
	answered := err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists)
	if !answered {
		return err
	}
	return g.afterCheck(ctx, latest(since, dialled, time.Now().Add(-checkLifetime-g.checker.trip())), err)
}

// afterCheck returns an answer once a check that began at since or later has passed.
func (g guarded) afterCheck(ctx context.Context, since time.Time, answer error) error {
	switch err := g.checker.await(ctx, since); {
	case err == nil:
		return answer
	case FateUnknown(err):
		return err
	default: // the check was turned away, but the request was not
		return fmt.Errorf("the bucket's answer could not be confirmed: %v", err)
	}
}

// renewBefore returns the oldest start of a check that a request need not renew. It is half a checkLifetime ago, so that the new
// check is back before the old one has expired.
func renewBefore() time.Time { return time.Now().Add(-checkLifetime / 2) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

func (g guarded) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return g.send(ctx, renewBefore(), func(checked Bucket) error { return checked.Put(ctx, key, required, body...) })
}

func (g guarded) Create(ctx context.Context, key string, body ...[]byte) error {
	since := time.Now().Add(-sameMoment)
	g.checker.checkForCommit(since)
	return g.send(ctx, since, func(checked Bucket) error { return checked.Create(ctx, key, body...) })
}

func (g guarded) Delete(ctx context.Context, keys ...string) error {
	if err := g.checker.await(ctx, time.Now()); err != nil {
		return err
	}
	return g.send(ctx, renewBefore(), func(checked Bucket) error { return checked.Delete(ctx, keys...) })
}

func (g guarded) Get(ctx context.Context, key string) (data []byte, err error) {
	err = g.send(ctx, renewBefore(), func(checked Bucket) error {
		data, err = checked.Get(ctx, key)
		return err
	})
	return data, err
}

func (g guarded) List(ctx context.Context, prefix, after string) (page Page, err error) {
	err = g.send(ctx, renewBefore(), func(checked Bucket) error {
		page, err = checked.List(ctx, prefix, after)
		return err
	})
	return page, err
}

func (g guarded) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, err := g.Bucket.GetRange(ctx, key, offset, length)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrPastEnd) {
		return nil, g.afterCheck(ctx, time.Now(), err)
	}
	return body, err
}
