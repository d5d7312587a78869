// Package twin sends a short read of a bucket twice at once, and takes the first answer.
//
// Such a read is all waiting: 30 to 80 ms by chance, whatever it asks for. Through a gateway it takes a few ms more, and
// a seek into a stripe waits for the slowest of five. Hedging cannot win that back, since a copy that is sent later ends
// later. But the sooner of two takes 45 ms at the median, where one takes 55, and the second costs as much as two calls
// of an instance. See journal/cold-reads.md.
//
// It adds no load to a bucket that is busy: few pairs are under way at once, and none for a while after one was slow.
package twin

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	// Short is the longest answer that is worth a twin. The later one is read to its end, which keeps its connection.
	Short = 256 << 10
	// UsualPairs is enough for one piece's ten columns, and makes at most 250 further requests a second.
	UsualPairs = 16
	// A pair that lasts for slow is ended, and no other begins for rest.
	slow = 500 * time.Millisecond
	rest = 10 * time.Second
)

// Budget bounds the twins that one bucket is sent. The zero value allows none.
type Budget struct {
	Pairs int64 // at once

	running   atomic.Int64
	restUntil atomic.Int64 // in Unix nanoseconds
}

// Rest says that the bucket has just shown that it is busy.
func (b *Budget) Rest() { b.restUntil.Store(time.Now().Add(rest).UnixNano()) }

func (b *Budget) take() bool {
	if time.Now().UnixNano() < b.restUntil.Load() {
		return false
	}
	if b.running.Add(1) > b.Pairs {
		b.running.Add(-1)
		return false
	}
	return true
}

// Ask returns the first outcome of read, which must make its own retries. The other call of read may still run
// after Ask has returned, so it must share nothing that the caller will change. bodyOf says where a success has its body.
func Ask[T any](ctx context.Context, b *Budget, read func(context.Context) (T, error), bodyOf func(*T) *io.ReadCloser) (T, error) {
	if !b.take() {
		return read(ctx)
	}
	type outcome struct {
		value T
		err   error
	}
	first := make(chan outcome, 1)
	var decided atomic.Bool
	var copies [2]struct {
		ctx    context.Context
		end    context.CancelCauseFunc
		detach func() bool
	}
	for i := range copies {
		own := &copies[i]
		own.ctx, own.end = context.WithCancelCause(context.WithoutCancel(ctx))
		own.detach = context.AfterFunc(ctx, func() { own.end(context.Cause(ctx)) })
	}
	tooSlow := time.AfterFunc(slow, b.Rest)
	limit := time.Now().Add(slow)
	for i, own := range copies {
		go func() {
			value, err := read(own.ctx)
			if !decided.Swap(true) {
				other := copies[1-i]
				other.detach() // it may outlast the caller
				time.AfterFunc(time.Until(limit), func() { other.end(nil) })
				if err == nil {
					*bodyOf(&value) = detachingBody{*bodyOf(&value), own.detach}
				} else {
					own.detach()
				}
				first <- outcome{value, err}
				return
			}
			if err == nil {
				body := *bodyOf(&value)
				_, _ = io.CopyN(io.Discard, body, Short+1) // if it fails or is longer, the connection is closed
				body.Close()
			}
			own.end(nil)
			tooSlow.Stop()
			b.running.Add(-1)
		}()
	}
	o := <-first
	return o.value, o.err
}

// detachingBody leaves nothing registered with the caller's context, which may last long.
type detachingBody struct {
	io.ReadCloser
	detach func() bool
}

func (b detachingBody) Close() error {
	b.detach()
	return b.ReadCloser.Close()
}
