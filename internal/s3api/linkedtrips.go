package s3api

// This file spares a GET of a linked object one of its two trips to the bucket.
//
// A read must ask the bucket what the key holds, unless that is under an immutable prefix and is remembered. If it fetched
// the bytes only then, it would take one trip longer than on the bare bucket. So:
//
//   - If the key has been looked up before, the bytes of the version that it held are fetched while the bucket is asked.
//   - If no gateway has seen it, a short read is passed on, and the key is looked up for the next. A read of the whole object
//     is passed on too, since its size is unknown. If that turns out long, the answer's headers stand for the lookup.
//   - A long read whose client will probably hang up early is passed on. If the client reads on, the data path overtakes that GET.
//
// See journal/cold-reads.md.

import (
	"errors"
	"sync"

	"mayfly/internal/linked"
	"mayfly/internal/protocol"
	"mayfly/internal/store"
)

const (
	// shortRead takes one connection to the bucket as long as the data path takes for a second trip.
	shortRead = 10 << 20
	// An agent's disk keeps nothing that was passed on. So for an agent that has one, only shortBesideDisk is short.
	shortBesideDisk = 2 << 20
	// firstRanges of a key may be passed on by each gateway. Any more are a crowd, or a reader who stays, and memory is for those.
	firstRanges = 12
	// mostGuessed bytes are fetched on a guess.
	mostGuessed = 32 << 20
)

var errNotShort = errors.New("the object is better read through the data path")

func (c *linkedHandler) getObject(r route) error {
	mayGetNoBytes := c.header("If-None-Match") != "" || c.header("If-Modified-Since") != ""
	if c.link.Remembers(c.key) || c.query.Has("partNumber") || mayGetNoBytes {
		return c.read(r, c.sendObject)
	}
	guess, unseen := c.link.Guess(c.ctx, c.key, c.firstReads())
	if unseen || c.isLongSkim(guess) {
		if err := c.passToSaveATrip(r, unseen); err != errNotShort {
			return err
		}
	} else if guess != nil {
		c.fetchOnAGuess(guess)
	}
	return c.read(r, c.sendObject)
}

// passToSaveATrip is passObject for a read that the data path could serve too. Such reads get half of the places at most,
// since a slow client keeps its own for as long as it likes, and writes and listings have no other way.
func (c *linkedHandler) passToSaveATrip(r route, onlyShort bool) error {
	if !c.optionalPasses.TryAcquire(1) {
		return errNotShort
	}
	defer c.optionalPasses.Release(1)
	return c.passObject(r, onlyShort)
}

// longestPassed is the most that a first read may be long, and be passed on.
func (c *linkedHandler) longestPassed() int64 {
	if c.header(protocol.KeptHeader) != "" {
		return shortBesideDisk
	}
	return shortRead
}

// firstReads is how many reads of a key may have come to this gateway, this one included, for it to be passed on.
func (c *linkedHandler) firstReads() int {
	first, last, ranged := splitRange(c.header("Range"))
	switch {
	case c.header("Range") == "" && (c.header("X-Amz-Checksum-Mode") == "" || c.header("X-Amz-Checksum-Mode") == "ENABLED"):
		return 1
	case ranged && c.header("If-Range") == "" && last != absent && last-max(first, 0) < c.longestPassed():
		return firstRanges
	case ranged && c.header("If-Range") == "" && last == absent && c.header(protocol.KeptHeader) == "":
		return firstRanges
	}
	return 0
}

// isLongSkim reports whether a client that will probably hang up early asks for much of an object that can be replaced. The data
// path would give it nothing until a HEAD and then a spare GET had been answered.
func (c *linkedHandler) isLongSkim(guess *linked.Object) bool {
	if guess == nil || c.link.Immutable(c.key) || c.header(protocol.KeptHeader) != "" {
		return false
	}
	part, err := parseRange(c.header("Range"), guess.Version.Size)
	return err == nil && c.skims(part) && part.length > shortRead
}

// fetchOnAGuess begins to fetch what the request would read of a version. If the key still holds that, the read shares the fetch.
func (c *linkedHandler) fetchOnAGuess(guess *linked.Object) {
	part, err := parseRange(c.header("Range"), guess.Version.Size)
	agentHasIt := protocol.ParseKept(c.header(protocol.KeptHeader)).To > part.offset || c.header(protocol.BlockHeader) == protocol.ReadAhead
	if err != nil || agentHasIt || c.skims(part) && part.length > shortRead {
		return
	}
	reading := c.source.readingOf(guess, guess.Version) // the gateway remembers its origin for a while after Close
	defer reading.Close()
	intent := store.IntentOf(guess.Version.Size, part.length, false)
	intent.InBlocks = c.wantsPlan(part.length)
	reading.Expect(c.ctx, part.offset, min(part.length, mostGuessed), intent)
}

// lookUpLasting looks up a key under an immutable prefix while its first read is being passed on, so that the gateway
// remembers it. The function that it returns waits for that, and gives nil for any other key, or after a failure.
func (c *linkedHandler) lookUpLasting(isFirstRead bool) (wait func() *linked.Object) {
	var found *linked.Object
	var looking sync.WaitGroup
	if isFirstRead && c.link.Immutable(c.key) {
		looking.Go(func() { found, _ = c.link.Lookup(c.ctx, c.key) })
	}
	return func() *linked.Object {
		looking.Wait()
		return found
	}
}

// prepareForTheNext is for a first read that is being passed on. Under an immutable prefix, it has the bytes fetched into
// memory too, so that they outlast an outage. Elsewhere it looks the key up, unless the read is small, so that the next goes
// through memory in one trip. The answer for a range does not name its version in full.
func (c *linkedHandler) prepareForTheNext(passed, lasting *linked.Object, part span) {
	switch {
	case passed.Young || part.length == 0:
	case lasting != nil && lasting.Version.Size == passed.Version.Size && !c.skims(part):
		reading := c.source.readingOf(lasting, lasting.Version)
		defer reading.Close()
		reading.Expect(c.ctx, part.offset, part.length, store.Intent{})
	case lasting == nil && part.length > shortBesideDisk && c.link.Sighted(passed) == nil:
		c.link.LookSoon(c.key)
	}
}
