package reading

// Each stripe has a home: the one gateway that keeps it while it is young, and that fetches it from
// instances later. Agents send their requests there. This file serves the clients that come to another gateway.
//
// A holder sends only 75 MB/s, so if eight gateways each fetched a file from its holders, their readers would
// wait eight times as long. And a stripe that was written a moment ago has no holders yet. So:
//
//  1. A gateway that reads a stripe asks its home for the pieces, and checks them against their tags.
//  2. A gateway that has written a stripe tells its home, which takes the pieces from it in the same way.
//  3. If the other gateway is silent, full or slow, the first does the work itself. So it
//     does if the other's link is full, and the pieces are not urgent: see bypass.go.
//
//  4. Homes move whenever a gateway comes or goes, and young stripes stay behind. So a new home first asks the
//     former one, which sends only what it has in hand.
//
// Apart from that, a gateway that is asked never asks a third. Two that disagree about a home can still wait
// for each other's fetches, until pieceTimeout. See journal/young-generation.md.

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath/hedge"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/stripe"
)

const (
	// pieceTimeout is how long another gateway may take over each piece. It outlasts a fetch from the bucket.
	// Pieces that are not due yet are put off on purpose, and get a quarter of their slack on top.
	pieceTimeout = 250 * time.Millisecond

	piecesMethod rpc.Transfer[piecesRequest] = "SendPieces"
)

// Peers connects a gateway to the others.
type Peers struct {
	Address string // this gateway's, as the others dial it
	Server  *rpc.Server
	Client  *rpc.Client
}

// piecesRequest asks for pieces of one stripe. The answer begins with a peerAnswer, and
// the wanted columns of each piece follow.
type piecesRequest struct {
	Spans           []stripe.Span
	Only            hedge.Columns // see piece
	Slack           time.Duration // until the pieces are due
	Peek, WantsRest bool          // see demand
	User            fair.User
	// MayDecline says that the asking gateway can bypass this one.
	MayDecline bool
	// InHandOnly says that the asking gateway is the new home, so this one must neither fetch the pieces nor wait for them.
	InHandOnly bool
}

// peerAnswer says what follows it.
type peerAnswer byte

const (
	sendingFromMemory peerAnswer = iota
	sendingFromBucket
	declinedUnfetched
	declinedInHand // the pieces are young, cached or being fetched
	sendingInHand
)

func (a peerAnswer) isDeclined() bool { return a == declinedUnfetched || a == declinedInHand }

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
func (r *Reader) sendPieces(ctx context.Context, request *piecesRequest, to rpc.Sender) {
	if !validSpans(request.Spans...) || !hedge.First(int(request.Spans[0].Stripe.Data)).Covers(request.Only) {
		return
	}
	if answer, declined := r.declines(request); declined {
		to.Begin(1)
		_ = to.Send([]byte{byte(answer)}) // without an answer, the asking gateway also fetches the pieces itself
		return
	}
	ctx = fair.WithUser(ctx, request.User)
	asked := time.Now()
	due := asked.Add(request.Slack)
	pieces, _ := r.acquire(ctx, request.Spans, demand{due: due, peek: request.Peek, wantsRest: request.WantsRest, forPeer: true, only: request.Only}) // only waiting can fail
	if pieces == nil {
		return
	}
	defer func() { r.pieces.release(pieces...) }()

	wanted := wantedOf(request.Spans[0].Stripe, request.Only)
	size := 1
	for _, span := range request.Spans {
		_, length := span.InChunk()
		size += length * wanted.Count()
	}
	to.Begin(size)
	answer := sendingFromMemory
	if pieces[0].isAbsent(ctx) {
		answer = sendingFromBucket
	} else if pieces[0].origin.began.Before(asked) {
		answer = sendingInHand
	}
	if to.Send([]byte{byte(answer)}) != nil {
		return
	}
	for _, span := range request.Spans {
		p := pieces[0]
		if p.await(ctx) != nil {
			return
		}
		r.shared.Cores.Yield(ctx, due)
		r.shared.Outbound.Wait(ctx, due, int64(span.Size()))
		if to.Send(p.rows(span, wanted)...) != nil {
			return
		}
		r.pieces.release(p)
		pieces = pieces[1:]
	}
}

// patienceFor is how long another gateway may take over each piece that has so much slack.
func patienceFor(slack time.Duration) time.Duration { return pieceTimeout + max(0, slack/4) }

// fetchFromPeer finishes those of one job's pieces that another gateway sends, and returns the rest.
func (r *Reader) fetchFromPeer(ctx context.Context, address string, pieces []*piece, d demand) (left []*piece, answer peerAnswer) {
	origin := pieces[0].origin
	origin.timeline.Enter(trace.Peer, time.Now())
	request := &piecesRequest{Only: d.only, Slack: time.Until(d.due), Peek: d.peek, WantsRest: d.wantsRest, User: fair.UserOf(ctx), MayDecline: d.mayBypass, InHandOnly: d.inHandOnly}
	for _, p := range pieces {
		request.Spans = append(request.Spans, p.span)
	}
	transfer, abandon := context.WithCancel(ctx)
	defer abandon()
	patience := patienceFor(request.Slack)
	timeout := time.AfterFunc(patience, abandon)
	defer timeout.Stop()

	left = pieces
	err := r.cfg.Directory.Guard(transfer, address, func(ctx context.Context) error {
		body, err := piecesMethod.Open(ctx, r.cfg.Peers.Client, address, request)
		if err != nil {
			return err
		}
		defer body.Close()
		if err := binary.Read(body, binary.BigEndian, &answer); err != nil || answer.isDeclined() {
			return err
		}
		origin.setLocated(answer == sendingFromBucket)
		origin.inHandAtHome.Store(answer == sendingInHand)
		for ; len(left) > 0; left = left[1:] {
			timeout.Reset(patience)
			if err := r.receivePiece(body, left[0]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		r.cfg.Logger.Debug("another gateway did not send its pieces", "peer", address, "error", err)
	}
	return left, answer
}

// fetchFromFormerHomes finishes the pieces that a former home still has, and returns the rest. It asks even
// if the stripe has holders, because the directory also names those whose chunks are still on their way.
func (r *Reader) fetchFromFormerHomes(ctx context.Context, left []*piece, d demand) []*piece {
	if d.private || d.inTurn { // those are bound for the bucket
		return left
	}
	d.inHandOnly, d.mayBypass = true, false
	for _, former := range r.cfg.Directory.FormerHomes(left[0].span.Stripe.ID) {
		if left, _ = r.fetchFromPeer(ctx, former, left, d); len(left) == 0 {
			break
		}
	}
	return left
}

// hasInHand reports whether all that a peer asks for has arrived here.
func (pt *pieceTable) hasInHand(request *piecesRequest) bool {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return !slices.ContainsFunc(request.Spans, func(span stripe.Span) bool {
		p := pt.find(span, request.Only)
		return p == nil || !p.arrived()
	})
}

// receivePiece reads a piece's wanted columns, and finishes it if they are right.
func (r *Reader) receivePiece(body io.Reader, p *piece) error {
	columns := make([][]byte, p.span.Stripe.Data)
	_, length := p.span.InChunk()
	wanted := wantedOf(p.span.Stripe, p.only)
	for column := range wanted.All() {
		b := r.shared.Buffers.Get(length)
		columns[column] = b
		_, err := io.ReadFull(body, b)
		if err == nil && !r.cfg.Key.Authentic(p.span, column, b) {
			r.corrupt.Add(1)
			err = errCorrupt
		}
		if err != nil {
			r.shared.Buffers.Put(columns...)
			return err
		}
	}
	r.fromPeers.Add(int64(p.span.Size() * wanted.Count() / len(columns)))
	r.pieces.finish(p, columns, nil)
	return nil
}

func firstRowOf(span stripe.Span) stripe.Span {
	span.To = span.From + 1
	return span
}
