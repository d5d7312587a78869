package reading

// This file lets a gateway get pieces without the peer that has them, when that peer's link is full.
//
// The problem: a client without an agent sends a whole download to one gateway, so a few large ones fill that
// gateway's link for a second or two. It is also home to a share of every other file. Each download on every
// other gateway would wait for it, and would add to its load.
//
// So a peer whose link has a line may decline a request that is not urgent:
//
//  1. The asking gateway then reads the stripe's holders itself. A young stripe has none, and comes from the bucket.
//  2. If that fails or takes too long, it asks the peer again, which may not decline a second time.
//
// Small downloads never bypass a home. Their pieces go to the front of its line, which is quicker than
// the bucket, and a crowd of them must share one fetch. See journal/without-agents.md.

import (
	"context"
	"time"

	"mayfly/internal/datapath/trace"
	"mayfly/internal/fleet/link"
)

// See journal/without-agents.md.
const (
	// fullLink is the backlog at which a gateway starts to decline. It is about three pieces at 25 Gbit/s.
	fullLink = 2 * time.Millisecond
	// bypassSlack is the least slack with which a fetch may bypass a home. No piece of a small download has that much.
	bypassSlack = 50 * time.Millisecond
	// mostSockets is how many instances a gateway can have sockets to. It leaves most of 20,000 descriptors for clients.
	mostSockets = 8192
)

// declines reports whether to decline a peer's request, and with which answer.
func (r *Reader) declines(request *piecesRequest) (_ peerAnswer, declined bool) {
	if request.InHandOnly {
		return declinedUnfetched, !r.pieces.hasInHand(request)
	}
	if !request.MayDecline || r.shared.Outbound.Backlog() < fullLink {
		return 0, false
	}
	r.pieces.mu.Lock()
	defer r.pieces.mu.Unlock()
	if r.pieces.find(request.Spans[0], 0) != nil {
		return declinedInHand, true
	}
	return declinedUnfetched, true
}

// fetchViaPeer finishes those of a job's pieces that it can get from a peer or by bypassing it, and returns the rest.
func (r *Reader) fetchViaPeer(ctx context.Context, address string, j *job, d demand) (left []*piece) {
	left, answer := r.fetchFromPeer(ctx, address, j.pieces, d)
	if !answer.isDeclined() {
		return left
	}
	if left = r.bypass(ctx, j, answer, d); len(left) > 0 {
		d.mayBypass = false
		left, _ = r.fetchFromPeer(ctx, address, left, d)
	}
	return left
}

// bypass makes one try at instances and the bucket, and returns the pieces that it did not get.
func (r *Reader) bypass(ctx context.Context, j *job, answer peerAnswer, d demand) (left []*piece) {
	ctx, cancel := context.WithTimeout(ctx, 2*patienceFor(time.Until(d.due)))
	defer cancel()
	j.origin.timeline.Enter(trace.Locate, time.Now())
	// If the peer has the stripe, it may be young, and so in no instance yet. Only peek at it then, or the directory
	// would count a miss, and load the stripe a second time.
	inHand := answer == declinedInHand
	d.peek = d.peek || inHand
	location, miss := r.locate(ctx, j.pieces[0].span.Stripe, d.useOf(j.pieces))
	j.origin.setLocated(miss == Absent)
	switch {
	case inHand && miss == Absent, r.cfg.ZoneInstances > mostSockets:
		location.Holders, miss = nil, Bypassed
	case !r.cfg.Hub.Affords(link.Reading):
		location.Holders, miss = nil, OverBudget
	}
	d.due = j.dueAtHolders(d.due)
	j.origin.timeline.Enter(trace.Wake, time.Now())
	f := r.newFetcher(ctx, j.pieces, location.Holders, miss, d)
	f.visiting = true
	left, _ = f.run() // the peer is asked for what is left, whatever the cause
	r.bypassed.Add(sizeOf(j.pieces) - sizeOf(left))
	return left
}
