package function

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/awsendpoint"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

const (
	fillTimeout = 10 * time.Second
	// fillMemory bounds the chunks being rebuilt. It covers the bucket's latency
	// at the instance's full bandwidth.
	fillMemory = 7 << 20
	// fillRows is how much of a column is read at a time.
	fillRows = 4
	// Connections to the bucket are kept for the next fills.
	idleConnections = 16
	// answerTimeout ends a request on a kept connection that has vanished without a reset.
	answerTimeout = 2 * time.Second
)

var (
	errSlowDown = errors.New("the bucket answered SlowDown")
	errDamaged  = errors.New("a segment failed its checksum")
)

// filler rebuilds chunks from the bucket.
type filler struct {
	client *http.Client
	room   *semaphore.Weighted
	coder  stripe.Coder
}

func newFiller(dial Dial) *filler {
	transport := &http.Transport{
		DialContext: dial, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: awsendpoint.IdleLifetime, ResponseHeaderTimeout: answerTimeout,
	}
	return &filler{client: &http.Client{Transport: transport}, room: semaphore.NewWeighted(fillMemory)}
}

func (f *filler) fill(ctx context.Context, order wire.Fill, seal wire.Seal, m *memory) wire.Status {
	ctx, cancel := context.WithTimeout(ctx, fillTimeout)
	defer cancel()
	m.drop(order.Drop)
	size := order.Chunk.Stripe.ChunkSize()
	weight := int64(size)
	if order.Chunk.IsParity() {
		weight = min(3*weight, fillMemory) // a whole stripe flows in: two of them fill the link
	}
	if f.room.Acquire(ctx, weight) != nil {
		return wire.Failed
	}
	defer f.room.Release(weight)

	b := make([]byte, size)
	build := f.data
	if order.Chunk.IsParity() {
		build = f.parity
	}
	if err := build(ctx, order, b); errors.Is(err, errSlowDown) {
		return wire.Throttled
	} else if err != nil {
		return wire.Failed
	}
	e := m.reserve(order.Chunk)
	if e == nil {
		return wire.Failed
	}
	defer m.release(e)
	if e.seal = seal; !seal.IsZero() {
		seal.From(0).XORKeyStream(b, b)
	}
	for _, run := range m.slices(e, 0, size) {
		b = b[copy(run, b):]
	}
	m.keep(e)
	return wire.OK
}

// data reads a data chunk, which is one range of one segment.
func (f *filler) data(ctx context.Context, order wire.Fill, dst []byte) error {
	s := order.Chunk.Stripe
	column := int(order.Chunk.Column)
	segment, offset := s.FindColumn(column)
	body, err := f.get(ctx, order.URLs[segment.Number], offset, len(dst))
	if err != nil {
		return err
	}
	defer body.Close()
	return readRows(body, s.Whole(), column, dst)
}

// parity computes a parity chunk as the stripe's segments stream past.
func (f *filler) parity(ctx context.Context, order wire.Fill, dst []byte) error {
	s := order.Chunk.Stripe
	step := fillRows * s.CellSize()
	// The coder works on all parity columns up to ours; the others go to waste.
	var mu sync.Mutex
	waste := make([]byte, step)
	parity := make([][]byte, order.Chunk.Column-s.Data+1)
	add := func(column, offset int, b []byte) {
		mu.Lock()
		defer mu.Unlock()
		for i := range parity {
			parity[i] = waste[:len(b)]
		}
		parity[len(parity)-1] = dst[offset:][:len(b)]
		f.coder.Accumulate(int(s.Data), column, b, parity)
	}

	g, ctx := errgroup.WithContext(ctx)
	for i, segment := range s.Segments() {
		g.Go(func() error {
			body, err := f.get(ctx, order.URLs[i], 0, (segment.To-segment.From)*len(dst))
			if err != nil {
				return err
			}
			defer body.Close()
			b := make([]byte, step)
			for column := segment.From; column < segment.To; column++ {
				for row := 0; row < s.Rows(); row += fillRows {
					span := stripe.Span{Stripe: s, From: row, To: min(row+fillRows, s.Rows())}
					offset, length := span.InChunk()
					if err := readRows(body, span, column, b[:length]); err != nil {
						return err
					}
					add(column, offset, b[:length])
				}
			}
			return nil
		})
	}
	return g.Wait()
}

func readRows(r io.Reader, span stripe.Span, column int, dst []byte) error {
	if _, err := io.ReadFull(r, dst); err != nil {
		return err
	}
	if !span.Verify(column, dst) {
		return errDamaged
	}
	return nil
}

func (f *filler) get(ctx context.Context, url string, offset, length int) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	resp, err := f.client.Do(req)
	if err != nil {
		if ctx.Err() == nil {
			f.client.CloseIdleConnections() // they are probably as dead as this one
		}
		return nil, err
	}
	if resp.StatusCode == http.StatusPartialContent {
		return resp.Body, nil
	}
	// Reading the refusal keeps the connection, which matters most when the bucket is refusing many.
	_, _ = io.CopyN(io.Discard, resp.Body, 4<<10)
	resp.Body.Close()
	if resp.StatusCode == http.StatusServiceUnavailable {
		return nil, errSlowDown
	}
	return nil, errors.New(resp.Status)
}
