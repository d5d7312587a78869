package direct

import (
	"container/list"
	"context"
	"io"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

// pieceRows is the size of a piece. All agents must cut stripes alike.
const pieceRows = 16

// errand is what the read that starts a fetch says about it.
type errand struct {
	broker Broker
	offset int64
	bulk   bool
	due    time.Time
}

// fetch is one stripe, on its way or in hand. All who want the stripe share it.
type fetch struct {
	errand
	r      *Receiver
	stripe stripe.Stripe
	token  wire.Token
	pieces []*piece
	events chan event    // from holders' connections
	ended  chan struct{} // closed once no more pieces will come

	// Guarded by the receiver's lock.
	users int
	idle  *list.Element
}

type piece struct {
	span    stripe.Span
	ready   chan struct{} // closed once columns is set
	columns [][]byte      // data only, and verified
}

func (p *piece) finish(columns [][]byte) {
	p.columns = columns
	close(p.ready)
}

func newFetch(r *Receiver, s stripe.Stripe, e errand) *fetch {
	f := &fetch{errand: e, r: r, stripe: s, events: make(chan event), ended: make(chan struct{})}
	for row := 0; row < s.Rows(); row += pieceRows {
		span := stripe.Span{Stripe: s, From: row, To: min(row+pieceRows, s.Rows())}
		f.pieces = append(f.pieces, &piece{span: span, ready: make(chan struct{})})
	}
	return f
}

func (f *fetch) await(ctx context.Context, p *piece) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-p.ready:
	case <-f.ended:
	}
	if p.columns == nil {
		return ErrGaveUp
	}
	return nil
}

func (f *fetch) missing() (pieces []*piece) {
	for _, p := range f.pieces {
		if p.columns == nil {
			pieces = append(pieces, p)
		}
	}
	return pieces
}

// run tries each source in turn, for the pieces that are still missing.
func (f *fetch) run() {
	defer close(f.ended)
	if size := min(int64(f.stripe.Size), laneWidth); f.bulk {
		if f.r.lane.Acquire(f.r.ctx, size) != nil {
			return
		}
		defer f.r.lane.Release(size)
	}
	if peer := f.fromHolders(true); peer != nil && f.r.cfg.Peers {
		if err := f.fromPeer(*peer); err != nil {
			f.r.failedPeers.Add(1)
			f.fromHolders(false)
		}
	}
	if len(f.missing()) > 0 {
		if err := f.broker.Read(f.r.ctx, f.stripe.ID, f.offset, f.fromGateway); err != nil {
			f.r.cfg.Log.Debug("a gateway did not send a stripe", "error", err)
		}
	}
}

// grant asks a gateway for the stripe. No answer is the same as no holders.
func (f *fetch) grant(refer bool) protocol.Granted {
	wish := protocol.Wish{Reader: f.r.self, Refer: refer}
	wish.Reader.Token = f.token
	granted, err := f.broker.Grant(f.r.ctx, f.stripe.ID, f.offset, wish)
	if err != nil {
		return protocol.Granted{}
	}
	return granted
}

// fromGateway takes bytes that a gateway has checked, and deals them into columns like any others.
func (f *fetch) fromGateway(body io.Reader) error {
	data := f.r.buffers.Get(f.pieces[0].span.Size())
	defer f.r.buffers.Put(data)
	for _, p := range f.pieces {
		if _, err := io.ReadFull(body, data[:p.span.Size()]); err != nil {
			return err
		}
		if p.columns == nil {
			columns := f.newColumns(p)
			p.span.Deal(data[:p.span.Size()], columns)
			p.finish(columns)
			f.r.fromGateways.Add(int64(p.span.Size()))
		}
	}
	return nil
}

func (f *fetch) newColumns(p *piece) [][]byte {
	_, length := p.span.InChunk()
	columns := make([][]byte, f.stripe.Data)
	for i := range columns {
		columns[i] = f.r.buffers.Get(length)
	}
	return columns
}
