package datapath

// Each stripe has a home: the one gateway that keeps it while it is young, and that fetches it from
// instances later. Agents send their requests there. This file serves the clients that come to another gateway.
//
// A holder sends only 75 MB/s, so if eight gateways each fetched a file from its holders, their readers would
// wait eight times as long. And a stripe that was written a moment ago has no holders yet. So:
//
//  1. A gateway that reads a stripe asks its home for the pieces, and checks them against their tags.
//  2. A gateway that has written a stripe tells its home, which takes the pieces from it in the same way.
//  3. If the other gateway is silent, full or slow, the first does the work itself.
//
// A gateway that is asked never asks a third. Two that disagree about a home can still wait
// for each other's fetches, until pieceTimeout. See journal/young-generation.md.

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	// pieceTimeout is how long another gateway may take over each piece. It outlasts a fetch from the bucket.
	// Pieces that are not due yet are put off on purpose, and get a quarter of their slack on top.
	pieceTimeout = 250 * time.Millisecond
	// handOverSlack lets small reads pass a stripe on the way to its home. It is short, because a reader may soon wait for it there.
	handOverSlack = 100 * time.Millisecond

	piecesMethod rpc.Transfer[piecesRequest]       = "SendPieces"
	takeMethod   rpc.Method[takeRequest, struct{}] = "TakeStripe"
)

var errBadSpans = errors.New("malformed spans")

// Peers connects a tier to those of the other gateways.
type Peers struct {
	Address string // this gateway's, as the others dial it
	Server  *rpc.Server
	Client  *rpc.Client
}

// piecesRequest asks for pieces of one stripe. The answer begins with a byte that is 1 if they
// must come from the bucket. The data columns of each piece follow.
type piecesRequest struct {
	Spans []stripe.Span
	Slack time.Duration // until the pieces are due
	Peek  bool          // see demand
	User  fair.User
}

// takeRequest tells a stripe's home that the gateway at From has just written it.
type takeRequest struct {
	Stripe stripe.Stripe
	From   string
}

// validSpans reports whether spans that came from another process are rising runs of one stripe's rows, each within a whole piece.
func validSpans(spans ...stripe.Span) bool {
	row := 0
	for _, span := range spans {
		if !span.Stripe.Valid() || span.Stripe != spans[0].Stripe || span.From < row || span.To <= span.From || span.To > widen(firstRowOf(span)).To {
			return false
		}
		row = span.To
	}
	return row > 0
}

// sendPieces answers another gateway's request for pieces. It refuses by sending none.
func (t *Tier) sendPieces(ctx context.Context, request *piecesRequest, to rpc.Sender) {
	if !validSpans(request.Spans...) {
		return
	}
	ctx = fair.WithUser(ctx, request.User)
	due := time.Now().Add(request.Slack)
	pieces, _ := t.acquire(ctx, request.Spans, demand{due: due, peek: request.Peek, forPeer: true}) // only waiting can fail
	if pieces == nil {
		return
	}
	defer func() { t.pieces.release(pieces...) }()

	size := 1
	for _, span := range request.Spans {
		_, length := span.InChunk()
		size += length * int(span.Stripe.Data)
	}
	to.Begin(size)
	absent := []byte{0}
	if pieces[0].isAbsent(ctx) {
		absent[0] = 1
	}
	if to.Send(absent) != nil {
		return
	}
	for _, span := range request.Spans {
		p := pieces[0]
		if p.await(ctx) != nil {
			return
		}
		t.cfg.Cores.Yield(ctx, due)
		t.outbound.Wait(ctx, due, int64(span.Size()))
		if to.Send(p.rows(span)...) != nil {
			return
		}
		t.pieces.release(p)
		pieces = pieces[1:]
	}
}

// fetchFromPeer finishes those of a job's pieces that another gateway sends, and returns the rest.
func (t *Tier) fetchFromPeer(ctx context.Context, address string, j *job, d demand) (left []*piece) {
	j.origin.timeline.Enter(trace.Peer, time.Now())
	request := &piecesRequest{Slack: time.Until(d.due), Peek: d.peek, User: fair.UserOf(ctx)}
	for _, p := range j.pieces {
		request.Spans = append(request.Spans, p.span)
	}
	transfer, abandon := context.WithCancel(ctx)
	defer abandon()
	patience := pieceTimeout + max(0, request.Slack/4)
	timeout := time.AfterFunc(patience, abandon)
	defer timeout.Stop()

	left = j.pieces
	err := t.cfg.Directory.Guard(transfer, address, func(ctx context.Context) error {
		body, err := piecesMethod.Open(ctx, t.cfg.Peers.Client, address, request)
		if err != nil {
			return err
		}
		defer body.Close()
		absent := []byte{0}
		if _, err := io.ReadFull(body, absent); err != nil {
			return err
		}
		j.origin.setLocated(absent[0] == 1)
		for ; len(left) > 0; left = left[1:] {
			timeout.Reset(patience)
			if err := t.receivePiece(body, left[0]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		t.cfg.Logger.Debug("another gateway did not send its pieces", "peer", address, "error", err)
	}
	return left
}

// receivePiece reads a piece's data columns, and finishes it if they are right.
func (t *Tier) receivePiece(body io.Reader, p *piece) error {
	columns := t.newColumns(p.span, int(p.span.Stripe.Data))
	for column, b := range columns {
		_, err := io.ReadFull(body, b)
		if err == nil && !t.cfg.Key.Authentic(p.span, column, b) {
			t.corrupt.Add(1)
			err = errCorrupt
		}
		if err != nil {
			t.buffers.Put(columns...)
			return err
		}
	}
	t.fromPeers.Add(int64(p.span.Size()))
	t.pieces.finish(p, columns, nil)
	return nil
}

// handOver asks a young stripe's home to take it. If that fails, this gateway sends it to instances itself.
func (t *Tier) handOver(y *youngStripe, home string) {
	ctx, cancel := context.WithTimeout(y.ctx, batchAge)
	defer cancel()
	err := t.cfg.Directory.Guard(ctx, home, func(ctx context.Context) error {
		_, err := takeMethod.Call(ctx, t.cfg.Peers.Client, home, &takeRequest{y.stripe, t.cfg.Peers.Address})
		return err
	})
	if err == nil {
		t.endYoung(y)
	} else {
		t.enqueue(y)
	}
}

// take answers handOver.
func (t *Tier) take(ctx context.Context, request *takeRequest) (*struct{}, error) {
	s := request.Stripe
	if !s.Valid() {
		return nil, errBadSpans
	}
	d := demand{due: time.Now().Add(handOverSlack), peek: true, writer: request.From}
	pieces, _ := t.acquire(ctx, cut(s.Whole(), pieceRows), d) // only waiting can fail
	if pieces == nil || slices.ContainsFunc(pieces, func(p *piece) bool { return p.await(ctx) != nil }) {
		t.pieces.release(pieces...)
		return nil, ErrBusy
	}
	y := t.beginYoung(context.Background(), pieces, fleet.Written)
	if y == nil {
		return nil, ErrBusy
	}
	t.enqueue(y)
	return &struct{}{}, nil
}
