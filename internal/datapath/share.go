package datapath

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/fleet/offers"
	"mayfly/internal/stripe"
)

// The tasks of a stage start on one file at the same moment, on different gateways. If
// each gateway fetched the file from its holders, eight gateways would wait eight times as
// long, because a holder sends only 75 MB/s. So gateways take pieces from each other.
//
// For example, gateways A and B both want the seven pieces of one stripe:
//
//  1. A asks the shard's owner who holds the stripe, and offers those rows. Nobody has
//     offered them before, so A fetches them from the instances.
//  2. B asks a moment later, and the owner refers it to A.
//  3. B asks A for the pieces. A answers at once with those that it can promise, which are
//     the ones that it has or is fetching. It never starts a fetch on B's behalf.
//  4. A sends each piece as it arrives, and B checks it against its tags.
//  5. B fetches from the instances whatever A did not promise, or failed to send.
//
// A gateway with a cache offers what it has written or fetched for a while longer.
// See journal/sharing-between-gateways.md.

// See journal/sharing-between-gateways.md for promiseTimeout and silentPeerRest. promisedPieceTimeout is a round number
// that was not measured.
const (
	// promiseTimeout is how long another gateway may take to say which pieces it has. It is
	// long, because a gateway is mostly slow when it is busy, and fetching the pieces a second
	// time would add to that. One that lets it pass is not asked again for silentPeerRest.
	promiseTimeout = 100 * time.Millisecond
	silentPeerRest = 5 * time.Second
	// promisedPieceTimeout is how long it may then take over each piece. It outlasts a
	// fetch from the bucket.
	promisedPieceTimeout = 200 * time.Millisecond
	// maxSharedPieces is the most pieces that a stripe can have.
	maxSharedPieces = stripe.MaxRows / pieceRows

	shareMethod rpc.Transfer[shareRequest] = "SharePieces"
)

// Peers connects a tier to those of the other gateways.
type Peers struct {
	Address string // this gateway's, as the others dial it
	Server  *rpc.Server
	Client  *rpc.Client
}

// shareRequest asks for pieces of one stripe. The answer has one byte for each, which is 1
// if the piece is promised, and then the data columns of the promised ones, in order.
type shareRequest struct {
	Spans  []stripe.Span
	Ticket uint64        // of the asking fetch
	Slack  time.Duration // until the pieces are due
}

// offer describes pieces to the shard's owner. Those that are cut to fit one reader's
// range are of no use to other gateways.
func (t *Tier) offer(first, last stripe.Span) offers.Offer {
	if !isWhole(first) || !isWhole(last) {
		return offers.Offer{}
	}
	return offers.Offer{Gateway: t.cfg.Peers.Address, From: first.From, To: last.To, Cached: t.cfg.CacheSize > 0}
}

// keep caches a stripe that was written here, if there is room, and offers it to others.
// It takes over the buffers.
func (t *Tier) keep(s stripe.Stripe, data grid) {
	kept := t.pieces.keep(s, data)
	if kept {
		t.cfg.Directory.Offer(s, t.offer(s.Whole(), s.Whole()))
	}
}

// share answers another gateway's request for pieces.
func (t *Tier) share(ctx context.Context, request *shareRequest, to rpc.Sender) {
	if len(request.Spans) > maxSharedPieces {
		return
	}
	due := time.Now().Add(request.Slack)
	pieces := t.pieces.join(request.Spans)
	answer := make([]byte, len(pieces))
	size := len(answer)
	var promised []*piece
	for i, p := range pieces {
		if p == nil {
			continue
		}
		defer t.pieces.release(p)
		if p.arrived() || p.origin.precedes(ctx, request.Ticket) {
			_, length := p.span.InChunk()
			size += length * int(p.span.Stripe.Data)
			answer[i] = 1
			promised = append(promised, p)
		}
	}
	t.pieces.endHolds(promised)
	to.Begin(size)
	if to.Send(answer) != nil {
		return
	}
	for _, p := range promised {
		if p.await(ctx) != nil {
			return
		}
		t.outbound.Wait(ctx, due, int64(p.span.Size()))
		if to.Send(p.columns...) != nil {
			return
		}
	}
}

// fetchFromPeer gets what it can of the pieces from the gateway that the referral names.
// It passes those that are not promised to fetchRest, at once and in the background, and
// then those that were promised and did not come. It returns once all are finished.
func (t *Tier) fetchFromPeer(ctx context.Context, referral offers.Referral, pieces []*piece, due time.Time, fetchRest func([]*piece)) {
	transfer, abandon := context.WithCancel(ctx)
	defer abandon()
	timeout := time.AfterFunc(promiseTimeout, abandon)
	defer timeout.Stop()
	body, promised, others := t.askPeer(transfer, referral, pieces, due)
	if body == nil {
		if ctx.Err() == nil {
			t.silentPeers.add(referral.Gateway)
		}
		fetchRest(pieces)
		return
	}
	othersDone := make(chan struct{})
	go func() {
		defer close(othersDone)
		fetchRest(others)
	}()
	for len(promised) > 0 {
		timeout.Reset(promisedPieceTimeout)
		promised[0].origin.timeline.Enter(trace.Peer, time.Now())
		if t.receivePiece(body, promised[0]) != nil {
			break
		}
		promised = promised[1:]
	}
	body.Close()
	fetchRest(promised)
	<-othersDone
}

// askPeer returns a nil body if the other gateway did not answer.
func (t *Tier) askPeer(ctx context.Context, referral offers.Referral, pieces []*piece, due time.Time) (body io.ReadCloser, promised, others []*piece) {
	request := &shareRequest{Ticket: referral.Ticket, Slack: time.Until(due)}
	for _, p := range pieces {
		request.Spans = append(request.Spans, p.span)
	}
	body, err := shareMethod.Open(ctx, t.cfg.Peers.Client, referral.Gateway, request)
	if err != nil {
		return nil, nil, nil
	}
	answer := make([]byte, len(pieces))
	if _, err := io.ReadFull(body, answer); err != nil {
		body.Close()
		return nil, nil, nil
	}
	for i, p := range pieces {
		if answer[i] == 1 {
			promised = append(promised, p)
		} else {
			others = append(others, p)
		}
	}
	return body, promised, others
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

// silentPeers is the set of gateways that have lately failed to answer.
type silentPeers struct{ addresses sync.Map }

func (s *silentPeers) add(address string) {
	_, known := s.addresses.LoadOrStore(address, struct{}{})
	if !known {
		time.AfterFunc(silentPeerRest, func() { s.addresses.Delete(address) })
	}
}

func (s *silentPeers) has(address string) bool {
	_, found := s.addresses.Load(address)
	return found
}

// origin is what can be known of the fetch that brings a piece, by those who wait for it.
type origin struct {
	timeline trace.Timeline
	// located is closed once the shard's owner has answered the fetch, or failed to.
	located chan struct{}
	ticket  uint64 // set by then; 0 if there was no answer
	// absent is set by then if the answer was that memory lacks the stripe.
	absent atomic.Bool
	// needsBucket is set once the fetch cannot do without a bucket.
	needsBucket atomic.Bool
}

// precedes reports whether the fetch can be waited for by one with the given ticket,
// without the risk that it is waiting for that one.
func (o *origin) precedes(ctx context.Context, ticket uint64) bool {
	select {
	case <-o.located:
		return o.ticket < ticket
	case <-ctx.Done():
		return false
	}
}
