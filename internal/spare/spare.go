// Package spare keeps an unread GET open beside a download of a linked object, so that the download can
// be finished if the object is replaced: a bucket finishes every GET that it has begun.
//
// Gateways and agents both use it. Offsets count from the download's first byte.
package spare

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// A GET is replaced after life, since S3 closes a connection that is not read. It is also replaced when it
	// is mostLag behind its download, since the client would have to wait while those bytes are skipped.
	life       = 5 * time.Second
	mostLag    = 256 << 20
	checkEvery = 250 * time.Millisecond
)

// GET is the body of an answer, to the end of the download.
type GET struct {
	io.ReadCloser
	// Lost, if set, reports whether its sender seems to have failed. It is then replaced early.
	Lost func() bool
}

// Open begins a GET at an offset, which lasts until ctx ends. It fails with object.ErrChanged if the version has gone.
type Open func(ctx context.Context, at int64) (GET, error)

// Keeper keeps one download's spare GET fresh. It is for one goroutine.
type Keeper struct {
	open   Open
	length int64
	sent   atomic.Int64
	opened chan error // of the first GET

	endGETs, stopTending context.CancelFunc
	tending              sync.WaitGroup
	// These belong to tend while it runs.
	get GET
	at  int64
}

// Start begins to open the first GET for a download of that length, and returns at once.
func Start(ctx context.Context, length int64, open Open) *Keeper {
	gets, endGETs := context.WithCancel(ctx)
	tending, stopTending := context.WithCancel(gets)
	k := &Keeper{open: open, length: length, opened: make(chan error, 1), endGETs: endGETs, stopTending: stopTending}
	k.tending.Go(func() {
		err := k.renew(gets)
		k.opened <- err
		if err == nil {
			k.tend(tending, gets)
		}
	})
	return k
}

// Opened waits for the first GET. Call it once, before the download begins.
func (k *Keeper) Opened() error { return <-k.opened }

// Advance notes that the client has had so many more bytes.
func (k *Keeper) Advance(bytes int64) { k.sent.Add(bytes) }

// Rest returns the bytes that the client has not had.
func (k *Keeper) Rest() (io.Reader, error) {
	k.stopTending()
	k.tending.Wait()
	return k.get, k.catchUp()
}

// Close ends the GET.
func (k *Keeper) Close() {
	k.endGETs()
	k.tending.Wait()
	k.replace(GET{}, 0)
}

// renew opens a GET for the bytes that have yet to be sent, in place of the last.
func (k *Keeper) renew(ctx context.Context) error {
	at := min(k.sent.Load(), k.length-1)
	get, err := k.open(ctx, at)
	if err == nil {
		k.replace(get, at)
	}
	return err
}

func (k *Keeper) replace(get GET, at int64) {
	if k.get.ReadCloser != nil {
		k.get.Close()
	}
	k.get, k.at = get, at
}

// tend keeps the GET fresh. While no new one can be had, it reads the last in step with the download, to keep that open.
func (k *Keeper) tend(ctx, gets context.Context) {
	for opened := time.Now(); sleep.For(ctx, checkEvery); {
		lost := k.get.Lost != nil && k.get.Lost()
		if !lost && time.Since(opened) < life && k.sent.Load()-k.at < mostLag {
			continue
		}
		err := k.renew(gets)
		if errors.Is(err, object.ErrChanged) {
			break
		}
		if err == nil {
			opened = time.Now()
		} else if time.Since(opened) > 2*life { // the version may go before the bucket takes a new GET
			_ = k.catchUp() // Rest reports a GET that has broken
		}
	}
	for ctx.Err() == nil && k.catchUp() == nil {
		sleep.For(ctx, checkEvery)
	}
}

func (k *Keeper) catchUp() error {
	n, err := io.CopyN(io.Discard, k.get, k.sent.Load()-k.at)
	k.at += n
	return err
}
