package datapath

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	// putTimeout bounds the copy of a stripe into memory, cold starts included.
	putTimeout = 4 * time.Second
	// copyGrace is how long that copy may outlast the upload when memory is short.
	copyGrace = 750 * time.Millisecond
	// warmWait is how long a write waits to be readable from memory too, since its reader is
	// usually next in line. It counts from when the last stripe was sent off, so that it does
	// not add to a long wait for the link or the bucket.
	warmWait = 2 * time.Second
	// inSockets is about the most that the sockets between a client and the gateway hold, with an agent
	// in between. Linux lets the client's take 4 MiB, and the others are bounded by us.
	// See journal/four-failed-runs.md.
	inSockets = 7 << 20
	// smallStripe is the largest stripe that is too little work to wait for the cores.
	// See journal/small-calls-first.md.
	smallStripe = 1 << 20
)

// Write reads exactly blob.Size bytes. When it returns nil they are durable in
// the bucket, and most likely in memory as well. Writes share a slow bucket
// fairly by client.
func (t *Tier) Write(ctx context.Context, blob stripe.Blob, client string, body io.Reader) error {
	if blob.Shape.Key != t.cfg.Key.ID { // its segments would have no checksums
		return fmt.Errorf("the blob was not shaped by this tier (%w)", ErrNothingSent)
	}
	w := &write{Tier: t, blob: blob, body: countedBody{body, t.inbound}, unread: blob.Size, gate: t.uploads.NewWriter(client, blob.Content.String(), blob.Size)}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	defer w.fail(nil)

	err := w.makeDurable()
	if err == nil {
		t.written.Add(blob.Size)
		w.awaitReadable()
		return nil
	}
	if errors.Is(err, admission.ErrFull) || errors.Is(err, backing.ErrThrottled) || errors.Is(err, spool.ErrFailed) {
		t.refused.Add(1)
		err = fmt.Errorf("%w: %v", ErrBusy, err)
	}
	if len(w.readable) == 0 {
		return fmt.Errorf("%w (%w)", err, ErrNothingSent)
	}
	go func() { // only once the copies have landed is there something to forget
		w.copies.Wait()
		t.Forget([]stripe.Blob{blob})
	}()
	return err
}

// write is one call of Write.
type write struct {
	*Tier
	blob stripe.Blob
	gate *admission.Writer
	ctx  context.Context
	fail context.CancelCauseFunc // the first cause is the write's error

	body   io.Reader
	unread int64         // bytes that are still with the client
	ahead  *spool.Buffer // if set, the body goes on with these bytes, which came early

	sent     sync.WaitGroup  // stripes on their way to the bucket
	copies   sync.WaitGroup  // and to memory
	readable []chan struct{} // by stripe; closed when memory has enough of it, or never will
	lastSent time.Time       // when the latest stripe was sent off
}

func (w *write) makeDurable() error {
	for i := 0; i < w.blob.Stripes() && w.ctx.Err() == nil; i++ {
		err := w.awaitLink(i)
		if err == nil {
			err = w.admit(w.blob.Stripe(i))
		}
		if err != nil {
			w.fail(err)
		}
	}
	w.gate.Close()
	if w.ahead != nil {
		w.ahead.Close()
	}
	tooSlow := time.AfterFunc(w.gate.StallLeft(), func() { w.fail(admission.ErrFull) })
	defer tooSlow.Stop()
	w.sent.Wait()
	return context.Cause(w.ctx)
}

// awaitLink keeps a long write from taking in stripe i until its earlier stripes are on their way.
// Stripes that wait for the link hold turns at the bucket, which small writes need too. But if
// the client may have sent all the rest, it would see no progress between this wait and the next.
func (w *write) awaitLink(i int) error {
	if i == 0 || w.blob.Size-int64(i)*w.blob.Stride() <= inSockets {
		return nil
	}
	due := time.Now().Add(writeSlack(int64(w.blob.Stripe(i).Size)))
	return w.gate.WaitElsewhere(w.ctx, func(ctx context.Context) { w.outbound.Wait(ctx, due, 0) })
}

func (w *write) awaitReadable() {
	if w.cfg.Hub.PlatformIsSlow() {
		return // its reader will not wait for instances either
	}
	waitEnds := time.After(warmWait - time.Since(w.lastSent))
	for _, readable := range w.readable {
		select {
		case <-readable:
		case <-waitEnds:
			return
		}
	}
}

// admit waits for memory, receives a stripe, waits for its turn, and sends it off.
func (w *write) admit(s stripe.Stripe) error {
	pass, err := w.gate.Enter(w.ctx, int64(s.Size))
	if err != nil {
		return err
	}
	data, err := w.receive(s, pass)
	if err != nil {
		pass.Leave()
		return err
	}
	w.send(s, data, pass)
	return nil
}

// send puts a stripe into the bucket and into memory at once, in the background.
func (w *write) send(s stripe.Stripe, data grid, pass *admission.Pass) {
	uploaded := make(chan struct{})
	readable := make(chan struct{})
	w.readable = append(w.readable, readable)
	w.lastSent = time.Now()
	copying, endCopy := context.WithCancel(context.WithoutCancel(w.ctx))
	w.sent.Go(func() {
		defer close(uploaded)
		err := w.upload(s, data)
		if err != nil {
			w.fail(err)
		}
		pass.Uploaded(err == nil)
		go w.endIfInTheWay(copying, endCopy)
	})
	w.copies.Go(func() {
		enough := sync.OnceFunc(func() { close(readable) })
		// Best effort: a stripe that misses memory is read from the bucket.
		if !w.linkOverloaded() {
			_ = w.distribute(copying, s, data, fleet.Written, enough)
		}
		endCopy()
		enough()
		<-uploaded
		w.keep(s, data)
		pass.Leave()
	})
}

// endIfInTheWay ends a late copy whose memory others wait for. Slow instances must
// not get a write refused.
func (t *Tier) endIfInTheWay(copying context.Context, end func()) {
	for {
		select {
		case <-copying.Done():
			return
		case <-time.After(copyGrace):
			if t.uploads.Starved() {
				end()
			}
		}
	}
}

// coresFor returns the line in which the work on a stripe takes turns, or nil if it needs none.
func (t *Tier) coresFor(s stripe.Stripe) *turns.Line {
	if s.Size <= smallStripe {
		return nil
	}
	return t.cfg.Cores
}

func (w *write) upload(s stripe.Stripe, data grid) error {
	due := time.Now().Add(writeSlack(int64(s.Size)))
	g, together := errgroup.WithContext(w.ctx)
	for _, segment := range s.Segments() {
		g.Go(func() error {
			w.outbound.Wait(together, due, int64((segment.To-segment.From)*s.ChunkSize()))
			return w.cfg.Bucket.Put(together, segment.Key, data.columns(segment.From, segment.To)...)
		})
	}
	err := g.Wait()
	if err == nil || errors.Is(err, backing.ErrThrottled) || w.ctx.Err() != nil {
		return err
	}
	// A request that hung by itself, or was not encrypted as it asked, says nothing about the writes that are waiting.
	onlyThis := errors.Is(err, backing.ErrNotEncrypted)
	gone := errors.Is(err, backing.ErrUnreachable) || !errors.Is(err, backing.ErrStalled)
	err = fmt.Errorf("%w: %v", ErrUnavailable, err)
	if gone && !onlyThis {
		w.uploads.TurnAway(err)
	}
	return err
}
