package reading

// This file holds back the stream of a client that will probably hang up.
//
// htslib asks for each header and region with a range that has no end, reads some 100 kB, and leaves the answer open until
// its next GET has been answered. Meanwhile the sockets take megabytes, so the stream cannot see that nobody reads them.
//
// So such a stream fetches a little, and then pauses for about as long as the client's next GET would take. A client that
// is still there after that reads on, and the read-ahead grows with what it takes.
//
// The bucket takes as many requests and nearly as long for a stripe as for a little of it, and each trip is three times as long
// as to instances. So a stream that needs the bucket fetches more at each step. See journal/small-reads.md.

import (
	"context"
	"runtime"
	"time"

	"mayfly/internal/base/sleep"
)

const (
	// The pause is twice the wait for the first bytes, within these bounds. The first lets a client read a region and exit.
	// With the second, later bytes come about when the bare bucket's would.
	leastSkimPause, mostSkimPause = 15 * time.Millisecond, 50 * time.Millisecond
	// secondSkim is then fetched ahead, and as much as the client has been given.
	secondSkim = 2 << 20
	// firstColdSkim and secondColdSkim are about what one GET of the bare bucket has sent by the time of the following fetch.
	firstColdSkim, secondColdSkim = 8 << 20, 24 << 20
	// Fetching firstColdSkim in vain takes about a fifth of a core while it lasts, so only a few streams do that at once.
	threadsPerColdSkim = 4
)

// skimming is a stream's state for that.
type skimming struct {
	pauseEnds time.Time // set once its first bytes have come
	readsOn   bool      // the pause is over
	// skimsCold is set while it fetches firstColdSkim. The directory is not told of that, since most will not be read.
	skimsCold bool
}

// skimDistance is the most that the stream may have fetched ahead.
func (s *Stream) skimDistance() int64 {
	switch {
	case s.readsOn && s.cold:
		return secondColdSkim + s.given - s.start
	case s.readsOn:
		return secondSkim + s.given - s.start
	case s.skimsCold:
		return firstColdSkim
	case s.pauseEnds.IsZero():
		return firstSkim
	}
	return 0
}

// beginColdSkim is called when a stream turns out to need the bucket. If it waits for the first bytes of a region, and few
// others do, it fetches further. At the start of an object there is only a header to read. Call end once those bytes have come.
func (s *Stream) beginColdSkim() (end func()) {
	if !s.skim || s.start == 0 || !s.pauseEnds.IsZero() {
		return func() {}
	}
	s.skimsCold = s.reader.coldSkims.Add(1) <= int64(max(1, runtime.GOMAXPROCS(0)/threadsPerColdSkim))
	if !s.skimsCold {
		s.reader.coldSkims.Add(-1)
		return func() {}
	}
	return func() {
		s.skimsCold = false
		s.reader.coldSkims.Add(-1)
	}
}

// lastToFetch is the offset at which the read-ahead must stop for now.
func (s *Stream) lastToFetch() int64 {
	if s.skimsCold {
		return min(s.end, s.start+firstColdSkim)
	}
	return s.end
}

// noteFirstBytes is called whenever the next bytes are in hand, after a wait since began.
func (s *Stream) noteFirstBytes(began time.Time) {
	if !s.skim || !s.pauseEnds.IsZero() {
		return
	}
	pause := min(max(leastSkimPause, 2*time.Since(began)), mostSkimPause)
	if s.skimsCold { // the sockets do not take all that it has fetched, unless the client reads on
		pause = 0
	}
	s.pauseEnds = time.Now().Add(pause)
	if s.start == 0 { // htslib looks at the end of the file, and then asks for its header again
		s.reader.pieces.keepBriefly(s.ahead[0].piece)
	}
}

// awaitHangUp makes the pause, once all of the first fetch has been given.
func (s *Stream) awaitHangUp(ctx context.Context) error {
	if s.readsOn || s.pauseEnds.IsZero() || len(s.ahead) > 0 {
		return nil
	}
	s.readsOn = true
	sleep.For(ctx, time.Until(s.pauseEnds))
	return context.Cause(ctx)
}

// keepBriefly holds a piece for the next request of its client, unless the cache will keep it. The caller is one of its readers.
func (pt *pieceTable) keepBriefly(p *piece) {
	pt.mu.Lock()
	defer pt.mu.Unlock()
	if pt.cache.size == 0 && pt.used <= pt.budget.Load()/keptShare && time.Since(p.origin.began) < keptLife {
		pt.addReader(p)
		time.AfterFunc(downloadPause, func() { pt.release(p) })
	}
}
