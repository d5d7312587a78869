// Package spill reads bytes from the bucket, at the addresses that a full gateway has given (protocol.Spill).
//
// It guarantees that:
//   - no byte is handed out unless its cell's checksum holds, which covers the blob and the place in it. For a linked
//     object, the answer must have the marks of the version that the gateway found;
//   - it gives a slow or silent bucket up within seconds, so that the gateway can be asked after all, unless that
//     might no longer have the bytes;
//   - it waits for no memory, and its connections are bounded.
package spill

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

// See journal/spilled-reads.md.
const (
	// patience is how long the bucket may take to begin, and how far it may then fall behind leastRate. It leaves
	// the gateway time to send the bytes within the promised 3 s.
	patience  = 1500 * time.Millisecond
	leastRate = 2 << 20 // bytes a second
	// lastPatience is how long a last source may take over a cell's worth of bytes. It leaves time to fail within 30 s.
	lastPatience = 20 * time.Second
	// idleLimit is under the 20 s after which S3 closes a connection.
	idleLimit = 15 * time.Second
	// A read of under smallRead takes a tenth of a block's time.
	smallRead = 1 << 20
	// window lets a connection carry the bucket's 90 MB/s over a round trip of 1.4 ms. The 35 connections that then fill a link
	// of 25 Gbit/s cannot overflow a queue of 2 ms. See journal/past-the-peak.md.
	window = 128 << 10
)

var (
	// ErrNoMemory means that the addresses hold several columns each, and that those cannot be kept.
	ErrNoMemory = errors.New("there is no memory for a stripe")
	// ErrGone means that the bucket has answered, but no longer has that version.
	ErrGone = errors.New("the bucket does not have those bytes")

	errSlow    = errors.New("the bucket is too slow")
	errDamaged = errors.New("a cell from the bucket fails its checksum")
)

// Memory lends frames. Spare returns nil if it has too few.
type Memory interface {
	Spare(size int64) [][]byte
	ReturnSpared(frames [][]byte)
}

// Bucket is an agent's way to the bucket. It is safe for concurrent use.
type Bucket struct {
	transport *http.Transport // which follows no redirect, and puts no URL into its errors
	memory    Memory
	// Small reads have a room of their own, so that they never wait behind a crowd of large ones.
	room, smallRoom *room
}

// New returns a Bucket that has no connection yet.
func New(memory Memory) *Bucket {
	return &Bucket{memory: memory, room: newRoom(), smallRoom: newRoom(), transport: &http.Transport{
		DialContext: (&net.Dialer{Timeout: 2 * patience}).DialContext, TLSHandshakeTimeout: 2 * patience, // a dial outlasts its request
		MaxIdleConns: mostOpen, MaxIdleConnsPerHost: mostOpen, IdleConnTimeout: idleLimit, DisableCompression: true,
	}}
}

// HasRoom is false while slow clients keep too many GETs open.
func (b *Bucket) HasRoom() bool { return !b.room.isClogged() && !b.smallRoom.isClogged() }

// Close closes the idle connections.
func (b *Bucket) Close() { b.transport.CloseIdleConnections() }

// Reader has the bytes of one Spill. It is for one goroutine at a time.
type Reader struct {
	bucket   *Bucket
	room     *room
	leave    func() // the room; it may be called again
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchdog *owntime.Timer
	credit   time.Duration // for which the bucket may still keep it waiting
	last     bool          // see protocol.Spill.LastSource
	bodies   []io.ReadCloser
	frames   [][]byte
	bytes    io.Reader

	pausedAt atomic.Pointer[time.Time] // when the last Read returned; nil during one
}

// Open returns once every address has answered. s must be valid, and have addresses.
func (b *Bucket) Open(ctx context.Context, s protocol.Spill) (*Reader, error) {
	room := b.room
	if s.Length < smallRead {
		room = b.smallRoom
	}
	leave, err := room.enter(ctx, int64(len(s.Addresses)))
	if err != nil {
		return nil, err
	}
	r := &Reader{bucket: b, room: room, leave: sync.OnceFunc(leave), credit: patience, last: s.LastSource, bodies: make([]io.ReadCloser, len(s.Addresses))}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.watchdog = owntime.AfterFunc(patience, func() { r.cancel(errSlow) })
	defer r.watchdog.Stop()
	if err := r.open(s); err != nil {
		r.Close()
		return nil, err
	}
	r.pausedAt.Store(new(time.Now()))
	if !r.last {
		sleep.Every(r.ctx, lookEvery, r.keepsItsGETs) // until Close ends that context
	}
	return r, nil
}

// keepsItsGETs closes them if its client has paused and the room is needed. The next Read then fails with ErrClogged.
func (r *Reader) keepsItsGETs() bool {
	since := r.pausedAt.Load()
	if since == nil || time.Since(*since) < longestPause || !r.room.needsBack() {
		return true
	}
	r.cancel(ErrClogged)
	r.leave()
	return false
}

func (r *Reader) open(s protocol.Spill) (err error) {
	if s.Stripe == (stripe.Stripe{}) {
		r.bodies[0], err = r.get(s.Addresses[0])
		r.bytes = r.bodies[0]
		return err
	}
	// A segment has its columns end to end, and a row needs them side by side. So all but its last are read at once.
	rows := s.Rows()
	_, columnSize := rows.InChunk()
	kept := int(s.Stripe.Data) - len(s.Addresses)
	if kept > 0 {
		if r.frames = r.bucket.memory.Spare(int64(kept * columnSize)); r.frames == nil {
			return ErrNoMemory
		}
	}
	free := append(net.Buffers(nil), r.frames...)
	columns := make([]io.Reader, s.Stripe.Data)
	rest := columns
	var gets errgroup.Group
	for i, a := range s.Addresses {
		own := rest[:a.Length/int64(columnSize)]
		rest = rest[len(own):]
		var early net.Buffers
		for j := range len(own) - 1 {
			pieces := take(&free, columnSize)
			early = append(early, pieces...)
			own[j] = &pieces
		}
		gets.Go(func() (err error) {
			r.bodies[i], err = r.get(a)
			own[len(own)-1] = r.bodies[i]
			for _, piece := range early {
				if err == nil {
					_, err = io.ReadFull(r.bodies[i], piece)
				}
			}
			if err != nil {
				r.cancel(err)
			}
			return err
		})
	}
	if gets.Wait() != nil {
		return context.Cause(r.ctx)
	}
	r.bytes = io.LimitReader(&cells{
		stripe: s.Stripe, columns: columns, next: rows.From * len(columns), skip: s.Offset - rows.Start(), cell: make([]byte, s.Stripe.CellSize()),
	}, s.Length)
	return nil
}

// take cuts so many bytes off the front of free.
func take(free *net.Buffers, size int) (pieces net.Buffers) {
	for size > 0 {
		first := &(*free)[0]
		n := min(size, len(*first))
		pieces = append(pieces, (*first)[:n])
		size -= n
		if *first = (*first)[n:]; len(*first) == 0 {
			*free = (*free)[1:]
		}
	}
	return pieces
}

// get does not rely on the bucket to honour If-Match or Range, but checks what it says that it sends.
func (r *Reader) get(a protocol.Address) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(r.ctx, &httptrace.ClientTrace{GotConn: limitWindow}), http.MethodGet, a.URL, nil)
	if err != nil {
		return nil, errors.New("the gateway gave an address that is no URL") // the error would quote its signature
	}
	for name, value := range a.Header {
		request.Header.Set(name, value)
	}
	answer, err := r.bucket.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := check(answer, a); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer.Body, nil
}

// limitWindow bounds the bytes that a nearby bucket may have on their way. It is called for each GET, because the kernel can lift the bound.
func limitWindow(got httptrace.GotConnInfo) {
	socket := got.Conn
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	if !network.IsLoopback(socket.RemoteAddr().String()) {
		network.LimitIncoming(socket)
		network.LimitWindow(socket, window)
	}
}

func check(answer *http.Response, a protocol.Address) error {
	switch {
	case answer.StatusCode == http.StatusNotFound, answer.StatusCode == http.StatusPreconditionFailed:
		return ErrGone
	case answer.StatusCode/100 != 2:
		return fmt.Errorf("the bucket answered %s", answer.Status)
	}
	for name, want := range a.Expect {
		if got := answer.Header.Get(name); got != want && (got != "null" || want != "") {
			return fmt.Errorf("%w: its %s is another", ErrGone, name)
		}
	}
	if answer.ContentLength != a.Length {
		return fmt.Errorf("the bucket sent %d bytes in place of %d", answer.ContentLength, a.Length)
	}
	return nil
}

// Read prefers to fill p, which must not be longer than the bytes that are left. What it has returned before an error is good.
func (r *Reader) Read(p []byte) (int, error) {
	if r.last {
		r.credit = lastPatience
		p = p[:min(len(p), stripe.MaxCell)]
	}
	r.pausedAt.Store(nil)
	defer func() { r.pausedAt.Store(new(time.Now())) }()
	began := time.Now()
	r.watchdog.Reset(r.credit)
	n, err := io.ReadFull(r.bytes, p)
	r.watchdog.Stop()
	earned := time.Duration(n) * time.Second / leastRate
	r.credit = min(max(r.credit-time.Since(began), 0)+earned, patience)
	if err != nil && r.ctx.Err() != nil {
		err = context.Cause(r.ctx)
	}
	return n, err
}

// Close must be called once.
func (r *Reader) Close() error {
	for _, body := range r.bodies {
		if body != nil {
			body.Close()
		}
	}
	r.cancel(nil)
	r.leave()
	if r.frames != nil {
		r.bucket.memory.ReturnSpared(r.frames)
	}
	return nil
}

// cells reads the object bytes of a stripe from its columns, and checks each cell first.
type cells struct {
	stripe  stripe.Stripe
	columns []io.Reader
	next    int    // the cell to read next, counted row by row
	skip    int    // object bytes that are not wanted
	cell    []byte // the last one that was read, with its ending
	ready   []byte // what has not been handed out of that
}

func (c *cells) Read(p []byte) (int, error) {
	for len(c.ready) == 0 {
		row, column := c.next/len(c.columns), c.next%len(c.columns)
		if _, err := io.ReadFull(c.columns[column], c.cell); err != nil {
			return 0, err
		}
		if !(stripe.Span{Stripe: c.stripe, From: row, To: row + 1}).Verify(column, c.cell) {
			return 0, errDamaged
		}
		c.next++
		size := c.stripe.RowSize() / len(c.columns)
		skipped := min(c.skip, size)
		c.skip -= skipped
		c.ready = c.cell[skipped:size]
	}
	n := copy(p, c.ready)
	c.ready = c.ready[n:]
	return n, nil
}
