package writing

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/fair"
	"mayfly/internal/base/pace"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/stripe"
)

// maxSpooled is how much of a slow write is received on the scratch disk before any of it is uploaded.
//
// A slow sender may well stop and never come back. Uploading its early stripes at once would cost several times what
// receiving them did, and a crowd of such senders would take the cores and the bucket from everybody else. This applies
// if the gate evicts a write's first stripe to that disk, or any stripe of a write that is no longer than maxSpooled. The size
// is that of the largest usual stripe. See journal/slow-clients.md.
const maxSpooled = 40 << 20

// A step is the bytes that are read from a client and dealt at once. The largest fits in a core's own cache. A sender
// that stalls keeps a step's memory even after its eviction, so a crowd takes the smallest. See journal/write-path-cores.md.
const smallestStep, largestStep = 64 << 10, 256 << 10

// intake is one stripe on its way in from a client.
//
// It is dealt into columns as it arrives, unless the gate evicts it because its sender
// is slow. What has arrived then moves to the scratch disk, the rest follows it there,
// and the whole stripe is dealt when its turn at the bucket has come. An eviction
// usually finds the receiver blocked on its client, so it runs on a goroutine of its own.
type intake struct {
	writer  *Writer
	stripe  stripe.Stripe
	jobSize int64 // of the whole write
	pass    *admission.Pass
	user    fair.User
	early   *announcement

	mu      sync.Mutex
	dealer  *stripe.Dealer // set by the first bytes
	dealt   int            // bytes that were received into memory
	data    stripe.Grid    // those bytes
	spooled *spool.Buffer  // all the bytes instead, once evicted
	err     error          // of the scratch disk
	ended   bool           // it is too late to evict
}

// receive reads one stripe from the client, and waits for its turn at the bucket. If it
// returns no error, the caller must free the columns and end the turn.
func (w *write) receive(s stripe.Stripe, pass *admission.Pass, early *announcement) (stripe.Grid, error) {
	in := &intake{writer: w.Writer, stripe: s, jobSize: w.blob.Size, pass: pass, user: fair.UserOf(w.ctx), early: early}
	defer in.close()
	if pass.Evicted().Err() != nil {
		in.evict()
	} else {
		defer context.AfterFunc(pass.Evicted(), in.evict)()
	}
	var err error
	if w.ahead != nil && w.ahead.Len() >= int64(s.Size) {
		err = w.readBack(in, w.body)
	} else {
		err = in.readFrom(w.ctx, w.body)
	}
	if err == nil {
		err = in.end()
	}
	w.unread = max(0, w.unread-int64(s.Size))
	ahead := min(w.unread, maxSpooled-int64(s.Size))
	mayBeLeft := ahead > 0 && (s.ID.Index == 0 || w.blob.Size <= maxSpooled)
	if err == nil && in.spooled != nil && mayBeLeft {
		err = w.spoolAhead(ahead)
	}
	if err == nil {
		err = pass.AwaitTurn(w.ctx)
	}
	if err != nil {
		return nil, err
	}
	if w.mayCommit != nil && w.cfg.Gate.Backlogged() {
		err = w.mayCommit(w.ctx)
	}
	var data stripe.Grid
	if err == nil {
		data, err = w.columnsOf(in)
	}
	if err != nil {
		pass.Uploaded(false)
	}
	return data, err
}

// readBack reads a stripe that is on the scratch disk. Each step waits for the cores while the client sees no progress, so
// the time counts against the write's limit on stalls.
func (w *write) readBack(in *intake, from io.Reader) (err error) {
	late := w.gate.Stall(w.ctx, func(ctx context.Context) { err = in.readFrom(ctx, from) })
	return cmp.Or(err, late)
}

// countedBody tells the link of a body's bytes as they arrive. Counted in advance, the bytes that a
// crowd of slow senders have only promised would hold up every fetch for seconds.
type countedBody struct {
	io.Reader
	link *pace.Link
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.link.Count(int64(n))
	return n, err
}

// spoolAhead receives the next bytes of the body on the scratch disk.
func (w *write) spoolAhead(size int64) error {
	w.ahead = w.shared.Spool.NewBufferOf(w.shared.BlockSize())
	w.ahead.JobSize = w.blob.Size
	if err := spoolFrom(w.ctx, w.ahead, w.body, size); err != nil {
		return err
	}
	w.unread -= size
	w.gate.ReceivedEarly(size)
	w.body = io.MultiReader(w.ahead, w.body)
	return nil
}

// spoolFrom reads exactly size bytes of the body straight into the buffer's block. That block is then all the memory
// that a stalled sender holds here.
func spoolFrom(ctx context.Context, to *spool.Buffer, body io.Reader, size int64) error {
	for size > 0 && ctx.Err() == nil {
		room, err := to.Extend(size)
		if err == nil {
			_, err = readSome(body, room, len(room))
		}
		if err != nil {
			return err
		}
		size -= int64(len(room))
	}
	return context.Cause(ctx)
}

// readSome reads at least so many bytes of the body, and fails if that ends early.
func readSome(body io.Reader, into []byte, least int) (int, error) {
	n, err := io.ReadAtLeast(body, into, least)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return n, fmt.Errorf("reading the body: %w", err)
	}
	return n, nil
}

// readFrom reads the stripe a step at a time.
func (in *intake) readFrom(ctx context.Context, body io.Reader) error {
	for left := int(in.stripe.Size); left > 0 && ctx.Err() == nil; {
		spooled, err := in.onDisk()
		if err != nil {
			return err
		}
		if spooled != nil {
			return spoolFrom(ctx, spooled, body, int64(left))
		}
		n, err := in.step(body, left)
		if err != nil {
			return err
		}
		left -= n
	}
	return context.Cause(ctx)
}

// onDisk returns the stripe's buffer once it has been evicted. Only the receiver uses that from then on.
func (in *intake) onDisk() (*spool.Buffer, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.spooled, in.err
}

// step takes in some of the bytes that are left. It does not wait for a full buffer, since the last few bytes would often
// need a read of their own.
func (in *intake) step(body io.Reader, left int) (int, error) {
	most := min(left, largestStep)
	if in.writer.shared.Crowded() {
		most = min(left, smallestStep)
	}
	scratch := in.writer.shared.Buffers.Get(most)
	defer in.writer.shared.Buffers.Put(scratch)
	n, err := readSome(body, scratch, min(most, smallestStep))
	if err != nil {
		return 0, err
	}
	return n, in.add(scratch[:n])
}

// add takes the stripe's next bytes.
func (in *intake) add(bytes []byte) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.err != nil {
		return in.err
	}
	if in.spooled != nil {
		_, in.err = in.spooled.Write(bytes)
		return in.err
	}
	if in.dealer == nil {
		in.writer.cfg.MakeRoom()
		in.dealer = in.writer.cfg.Key.NewDealer(in.stripe)
	}
	in.dealt += len(bytes)
	shared := in.writer.shared
	for next := in.stripe.Piece(len(in.data)); next.Start() < in.dealt; next = in.stripe.Piece(len(in.data)) {
		in.data = append(in.data, shared.NewColumns(next, int(in.stripe.Data)))
	}
	shared.CoresFor(in.stripe).DoFor(in.user, turns.Coding, len(bytes), func() { in.dealer.Deal(in.data, bytes) })
	in.early.arrived(in.data, in.dealer.Rows())
	return nil
}

// evict moves what has arrived to the scratch disk, and gives the memory back. It gives the memory back
// even if the disk fails. The slow write then fails, so that other writes do not.
func (in *intake) evict() {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ended {
		return
	}
	in.early.stop()
	in.spooled = in.writer.shared.Spool.NewBufferOf(in.writer.shared.BlockSize())
	for i, columns := range in.data {
		if piece := in.stripe.Piece(i); in.err == nil {
			_, in.err = buffer.Write(in.spooled, piece.Cells(nil, columns, 0, min(piece.Size(), in.dealt-piece.Start())))
		}
	}
	in.spooled.JobSize = in.jobSize
	in.writer.shared.Free(in.data)
	in.data = nil
	in.pass.Vacate()
}

// end says that nothing more will arrive, so the stripe stays where it is.
func (in *intake) end() error {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ended = true
	return in.err
}

// columnsOf hands over a stripe, which it first reads back if it was evicted.
func (w *write) columnsOf(in *intake) (stripe.Grid, error) {
	if in.spooled != nil {
		again := &intake{writer: in.writer, stripe: in.stripe, user: in.user, early: in.early}
		defer again.close()
		if err := w.readBack(again, in.spooled); err != nil {
			return nil, err
		}
		return w.columnsOf(again)
	}
	data := in.data
	in.data = nil
	return data, nil
}

// close frees whatever has not been handed over.
func (in *intake) close() {
	_ = in.end() // whoever needed the error has had it
	if in.data != nil {
		in.early.stop()
		in.writer.shared.Free(in.data)
	}
	if in.spooled != nil {
		in.spooled.Close()
	}
}
