// Package downloads recognises a client that reads an object in consecutive ranges, and
// says which ranges it will ask for soon.
//
// The AWS CLI and the SDKs cut an object into equal ranges and ask for them in order, ten
// at a time. Call each ten a round. A round that waits for the bucket takes 100 ms, so 2 GB
// in ranges of 8 MiB takes 2.4 s, unless the later rounds are fetched early.
//
// A gateway may see all of a download's ranges or only a few. So each range vouches only for
// those that are a whole number of rounds after it: range 14 for 24, 34 and 44. The gateways
// then cover the download between them without talking to each other.
//
// How many rounds ahead a range vouches for depends on what came before it on this gateway:
//
//	nothing          One round if it is in the first round, and otherwise none.
//	ranges in order  Up to mostRounds, and only those that the client will reach within horizon.
//	a jump           None, until ordersAfterJump more ranges have come in order.
//
// The package guarantees that it names no range twice for one download, and that its memory
// is bounded. Its answers are guesses, and a wrong one costs a needless fetch. It does no
// I/O and reads no clock. See journal/misses.md.
package downloads

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/stripe"
)

// See journal/misses.md for perRound, mostRounds and mostAhead. The rest are round numbers that were not measured.
const (
	// horizon is how soon a range must be wanted to be worth fetching early.
	horizon = time.Second

	perRound   = 10
	mostRounds = 3
	// Ranges outside these sizes are not taken for part of a download.
	shortest = 1 << 20
	longest  = 32 << 20
	// mostAhead bounds the bytes between a range and those that it vouches for.
	mostAhead = 320 << 20
	// A range is in order if it is at most mostBehind ranges before the furthest so far,
	// and at most mostSkipped after it. Those in between went to other gateways.
	mostBehind      = 2 * perRound
	mostSkipped     = 8 * perRound
	ordersAfterJump = 8
	// forgetAfter is the pause that ends a download.
	forgetAfter = 2 * time.Second
	// remembered is how many downloads are remembered.
	remembered = 2048
)

// Range is one request.
type Range struct {
	Client         string
	Content        stripe.ContentID
	ObjectSize     int64
	Offset, Length int64
}

// Tracker follows the downloads of one gateway. The zero value is ready. It is not safe
// for concurrent use.
type Tracker struct {
	downloads *simplelru.LRU[key, *download]
}

type key struct {
	client  string
	content stripe.ContentID
	length  int64
}

// download numbers its ranges from the start of the object.
type download struct {
	began, latest   time.Time
	first, furthest int64
	ordersOwed      int
	// named is the furthest range that has been named, for each place in a round.
	named [perRound]int64
}

// Note records a request, and returns the offsets of the ranges that are now worth fetching.
// They have the same length, except that the object's end may cut the last one short.
func (t *Tracker) Note(now time.Time, r Range) (offsets []int64) {
	regular := r.Length >= shortest && r.Length <= longest && r.Offset%r.Length == 0
	if !regular || r.Offset+perRound*r.Length >= r.ObjectSize {
		return nil
	}
	if t.downloads == nil {
		t.downloads, _ = simplelru.NewLRU[key, *download](remembered, nil) // fails only for a size of 0
	}
	k := key{r.Client, r.Content, r.Length}
	number := r.Offset / r.Length
	d, _ := t.downloads.Get(k)
	var rounds int64
	if d == nil || d.isOver(now, number) {
		d = &download{began: now, first: number, furthest: number}
		if number < perRound {
			rounds = 1
		}
	} else {
		d.advance(now, number)
		rounds = d.roundsAhead(now)
	}
	d.latest = now
	t.downloads.Add(k, d)

	last := number + min(rounds*perRound, mostAhead/r.Length)
	named := &d.named[number%perRound]
	for next := max(number, *named) + perRound; next <= last && next*r.Length < r.ObjectSize; next += perRound {
		offsets = append(offsets, next*r.Length)
		*named = next
	}
	return offsets
}

// isOver reports whether a range belongs to a new download of the same object.
func (d *download) isOver(now time.Time, number int64) bool {
	startsAgain := number < mostBehind && number < d.furthest-mostBehind && d.ordersOwed == 0
	return startsAgain || now.Sub(d.latest) >= forgetAfter
}

func (d *download) advance(now time.Time, number int64) {
	inOrder := number >= d.furthest-mostBehind && number <= d.furthest+mostSkipped
	if inOrder {
		d.furthest = max(d.furthest, number)
		d.ordersOwed = max(0, d.ordersOwed-1)
	} else {
		*d = download{began: now, first: number, furthest: number, ordersOwed: ordersAfterJump}
	}
}

// roundsAhead is how many rounds the client will take within horizon, at its pace so far.
func (d *download) roundsAhead(now time.Time) int64 {
	if d.ordersOwed > 0 {
		return 0
	}
	// Ranges of one round start together, so less than a round says little about the pace.
	eachRound := now.Sub(d.began) * perRound / time.Duration(max(perRound, d.furthest-d.first))
	return min(mostRounds, int64(horizon/max(eachRound, time.Millisecond)))
}
