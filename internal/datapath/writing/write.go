package writing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/limits"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// inSockets is about the most bytes that the sockets between a client and the gateway hold, with an agent
	// in between. Linux lets the client's socket take 4 MiB, and Mayfly bounds the others.
	// See journal/runs/four-failed-runs.md.
	inSockets = 7 << 20
)

// Options is what a client asks of a write.
type Options struct {
	// Encryption, if set, is what the bucket must apply to each segment.
	Encryption object.Encryption
	// MayCommit, if set, fails once the write is certain to be refused. It is asked before each stripe is sent to a slow
	// bucket, where the stripe may have waited for seconds, and would take its bandwidth from other writes.
	MayCommit func(context.Context) error
}

// Write reads exactly blob.Size bytes. When it returns nil they are durable in
// the bucket. It waits for no instance: see package placing. Writes share a slow bucket
// fairly by the context's user.
func (wr *Writer) Write(ctx context.Context, blob stripe.Blob, by Options, body io.Reader) error {
	if blob.Shape.Key != wr.cfg.Key.ID { // its segments would have no checksums
		return fmt.Errorf("the blob was not shaped by this writer (%w)", ErrNothingSent)
	}
	w := &write{Writer: wr, blob: blob, encryption: by.Encryption, mayCommit: by.MayCommit, body: countedBody{body, wr.shared.Inbound}, unread: blob.Size, gate: wr.cfg.Gate.NewWriter(fair.UserOf(ctx), blob.Content.String(), blob.Size)}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	defer w.fail(nil)
	wr.shared.Writes.Add(1)
	defer wr.shared.Writes.Add(-1)

	err := w.makeDurable()
	if err == nil {
		return nil
	}
	if errors.Is(err, admission.ErrFull) || errors.Is(err, backing.ErrThrottled) || errors.Is(err, spool.ErrFailed) {
		wr.refused.Add(1)
		err = fmt.Errorf("%w: %v", limits.ErrBusy, err)
	}
	if !w.sentAny {
		return fmt.Errorf("%w (%w)", err, ErrNothingSent)
	}
	wr.Forget([]stripe.Blob{blob})
	return err
}

// write is one call of Write.
type write struct {
	*Writer
	blob       stripe.Blob
	encryption object.Encryption
	mayCommit  func(context.Context) error
	gate       *admission.Writer
	ctx        context.Context
	fail       context.CancelCauseFunc // the first cause is the write's error

	body   io.Reader
	unread int64         // bytes that are still with the client
	ahead  *spool.Buffer // if set, the body goes on with these bytes, which came early

	sent    sync.WaitGroup // stripes on their way to the bucket
	sentAny bool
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

// awaitLink keeps a long write from receiving stripe i until its earlier stripes have had the link. Stripes that wait
// for the link hold turns at the bucket, which small writes need too.
//
// It does not wait if the rest of the body fits in the sockets. The client may then have sent everything, and would see
// no progress through two waits in a row.
func (w *write) awaitLink(i int) error {
	if i == 0 || w.blob.Size-int64(i)*w.blob.Stride() <= inSockets {
		return nil
	}
	due := time.Now().Add(limits.WriteSlack(int64(w.blob.Stripe(i).Size)))
	return w.gate.WaitElsewhere(w.ctx, func(ctx context.Context) { w.shared.Outbound.Wait(ctx, due, 0) })
}

// admit waits for memory, receives a stripe, waits for its turn, and sends it off.
func (w *write) admit(s stripe.Stripe) error {
	pass, err := w.enter(int64(s.Size))
	if err != nil {
		return err
	}
	announced := w.announce(s, pass)
	data, err := w.receive(s, pass, announced)
	if err != nil {
		announced.withdraw()
		pass.Leave()
		return err
	}
	w.send(s, data, pass, announced)
	return nil
}

// enter waits until the gate gives a stripe memory, or tells it to arrive on the scratch disk. If that disk is broken, it
// waits for memory after all, so that a sender that has not been slow does not fail for it.
func (w *write) enter(size int64) (*admission.Pass, error) {
	for {
		pass, err := w.gate.Enter(w.ctx, size)
		if err != nil || pass.Evicted().Err() == nil || size <= limits.SmallBlock {
			return pass, err
		}
		if err := w.shared.Spool.Check(); err == nil {
			return pass, nil
		}
		pass.Leave()
	}
}

// send uploads a stripe in the background, and then hands it to Config.Keep, which will put it into instances.
func (w *write) send(s stripe.Stripe, data stripe.Grid, pass *admission.Pass, announced *announcement) {
	w.sentAny = true
	w.sent.Go(func() {
		defer pass.Leave()
		err := w.upload(s, data)
		announced.withdraw()
		if err == nil {
			w.cfg.Keep(w.ctx, s, data)
		} else {
			w.fail(err)
			w.shared.Free(data)
		}
		pass.Uploaded(err == nil)
	})
}

func (w *write) upload(s stripe.Stripe, data stripe.Grid) error {
	due := time.Now().Add(limits.WriteSlack(int64(s.Size)))
	g, together := errgroup.WithContext(w.ctx)
	for _, segment := range s.Segments() {
		g.Go(func() error {
			w.shared.Outbound.Wait(together, due, int64((segment.To-segment.From)*s.ChunkSize()))
			return w.cfg.Bucket.Put(together, segment.Key, w.encryption, data.Columns(segment.From, segment.To)...)
		})
	}
	err := g.Wait()
	if err == nil || errors.Is(err, backing.ErrThrottled) || w.ctx.Err() != nil {
		return err
	}
	// If the bucket is gone, all waiting writes are refused at once. That does not follow from a request that hung while
	// others were answered, was rejected, or was not encrypted as it asked.
	onlyThis := errors.Is(err, backing.ErrRejected) || errors.Is(err, backing.ErrNotEncrypted) || errors.Is(err, backing.ErrPlugged)
	gone := errors.Is(err, backing.ErrUnreachable) || !errors.Is(err, backing.ErrStalled)
	err = fmt.Errorf("%w: %v", limits.ErrUnavailable, err)
	if gone && !onlyThis {
		w.cfg.Gate.TurnAway(err)
	}
	return err
}
