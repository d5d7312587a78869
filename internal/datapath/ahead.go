package datapath

// This file reads ahead across the ranges of a download.
//
// The problem: the AWS CLI asks for ten ranges at a time, and for an eleventh only when one
// has ended. A Stream cannot look beyond its own range, so when memory lacks the object
// every ten ranges wait for the bucket afresh.
//
// Package downloads guesses which ranges will follow. Those of their stripes that memory
// lacks are fetched early, into the piece table. A later request resolves its own version,
// and finds the pieces only if it names the same immutable stripes, so versions cannot mix.
// An early piece is in one of three states:
//
//  1. Held. Nobody is reading it, but it counts as having a reader, so it stays.
//  2. Taken over. A stream, or another gateway, has joined it, and the hold has ended.
//  3. Expired. Nobody came within EarlyLife, and the hold has ended.
//
// For example, range 14 arrives at gateway A, and vouches for range 24.
//
//  1. A tells that stripe's home, H. Memory lacks the stripe, so H reads it from the bucket.
//  2. Gateway B guesses range 24 too. H holds those pieces already, and does nothing.
//  3. The client sends range 24 to gateway C, which asks H, as in home.go.
//
// Stripes that memory holds are left alone, since they arrive soon enough when asked for.
// See journal/misses.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/datapath/downloads"
	"mayfly/internal/stripe"
)

// EarlyLife is how long pieces are held for a range that has not been asked for. It keeps
// the promise that a gateway with no cache holds them for 2 s at most. See journal/misses.md.
const EarlyLife = 1800 * time.Millisecond

// downloadTracker is a downloads.Tracker for concurrent use.
type downloadTracker struct {
	mu      sync.Mutex
	tracker downloads.Tracker
}

func (d *downloadTracker) note(r downloads.Range) (offsets []int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.tracker.Note(time.Now(), r)
}

// ReadAhead notes that a client has asked for a range of the blobs, and starts on those that
// it is likely to ask for next. It returns at once.
func (t *Tier) ReadAhead(client string, blobs []stripe.Blob, offset, length int64) {
	asked := downloads.Range{Client: client, Content: blobs[0].Content, ObjectSize: sizeOfBlobs(blobs), Offset: offset, Length: length}
	for _, later := range t.downloads.note(asked) {
		for _, span := range spansOf(blobs, later, min(later+length, asked.ObjectSize)) {
			go t.fetchEarly(widen(span))
		}
	}
}

// spansOf returns the rows of each stripe that cover the bytes [from, to) of the blobs.
func spansOf(blobs []stripe.Blob, from, to int64) (spans []stripe.Span) {
	walk := stripeWalk{blobs: blobs}
	for from < to {
		s, start := walk.locate(from)
		end := min(to, start+int64(s.Size))
		spans = append(spans, s.Cover(int(from-start), int(end-start)))
		from = end
	}
	return spans
}

const earlyMethod rpc.Method[stripe.Span, struct{}] = "FetchEarly"

func (t *Tier) fetchEarly(span stripe.Span) {
	ctx, cancel := context.WithTimeout(context.Background(), locateTimeout)
	defer cancel()
	if home, here := t.cfg.Directory.Home(span.Stripe.ID); here {
		_, _ = t.fetchEarlyHere(ctx, &span)
	} else {
		_, _ = earlyMethod.Call(ctx, t.cfg.Peers.Client, home, &span)
	}
}

// fetchEarlyHere fetches and holds a span's pieces, if instances lack them and the gateway has memory to spare.
func (t *Tier) fetchEarlyHere(ctx context.Context, span *stripe.Span) (*struct{}, error) {
	if !validSpans(*span) {
		return nil, errBadSpans
	}
	if _, miss := t.locate(ctx, span.Stripe, true); miss != Absent || t.pieces.scarce() || t.pieces.hasAll(cut(*span, pieceRows)) {
		return &struct{}{}, nil
	}
	pieces, _ := t.acquire(ctx, cut(*span, pieceRows), demand{forPeer: true, due: time.Now().Add(upkeepSlack)}) // only waiting can fail
	t.early.Add(sizeOf(pieces))
	t.pieces.hold(pieces)
	time.AfterFunc(EarlyLife, func() { t.earlyUnused.Add(sizeOf(t.pieces.endHolds(pieces))) })
	return &struct{}{}, nil
}

func (pt *pieceTable) hasAll(spans []stripe.Span) bool {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	return !slices.ContainsFunc(spans, func(span stripe.Span) bool { return pt.find(span) == nil })
}

// hold turns the caller's use of the pieces into holds, which any reader may end.
func (pt *pieceTable) hold(pieces []*piece) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	for _, p := range pieces {
		p.holds++
	}
}

// endHolds ends one hold on each piece that has any, and returns those pieces. A piece
// that two ranges share has a hold for each, so it stays until both have come.
func (pt *pieceTable) endHolds(pieces []*piece) (held []*piece) {
	pt.mu.Lock()
	for _, p := range pieces {
		if p.holds > 0 {
			p.holds--
			held = append(held, p)
		}
	}
	pt.mu.Unlock()
	if len(held) > 0 {
		pt.release(held...)
	}
	return held
}
