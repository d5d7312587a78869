package s3api

// This file spares a GET of a linked object one of its two trips to the bucket.
//
// Outside immutable prefixes, a read must ask the bucket what the key holds. If it fetched the bytes only then, a short one
// would take twice as long as on the bare bucket. So:
//
//   - If the key has been looked up before, the bytes of the version that it held are fetched while the bucket is asked.
//   - If no gateway has seen it, a short read is passed on. A read of the whole object is too, since its size is unknown.
//     If that turns out long, the answer's headers stand for the lookup, and the data path does the rest.
//
// See journal/cold-reads.md.

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/protocol"
)

const (
	// shortRead takes a connection to the bucket about as long as instances take to wake.
	shortRead = 2 << 20
	// firstRanges of a key may be passed on by each gateway. Any more are a crowd, or a reader who stays, and memory is for those.
	firstRanges = 12
	// mostGuessed bytes are fetched on a guess, and kept for guessLife at most.
	mostGuessed = 32 << 20
	guessLife   = 1500 * time.Millisecond
)

var errNotShort = errors.New("the object is better read through the data path")

func (c *linkedHandler) getObject(r route) error {
	mayGetNoBytes := c.header("If-None-Match") != "" || c.header("If-Modified-Since") != ""
	if c.link.Immutable(c.key) || c.query.Has("partNumber") || mayGetNoBytes {
		return c.read(r, c.sendObject)
	}
	guess, unseen := c.link.Guess(c.ctx, c.key, c.firstReads())
	if guess != nil {
		defer c.fetchOnAGuess(guess)()
	}
	if unseen {
		if err := c.passObject(r, true); err != errNotShort {
			return err
		}
	}
	return c.read(r, c.sendObject)
}

// firstReads is how many reads of a key may have come to this gateway, this one included, for it to be passed on.
func (c *linkedHandler) firstReads() int {
	first, last, ranged := splitRange(c.header("Range"))
	switch {
	case c.header("Range") == "" && (c.header("X-Amz-Checksum-Mode") == "" || c.header("X-Amz-Checksum-Mode") == "ENABLED"):
		return 1
	case ranged && last != absent && last-max(first, 0) < shortRead && c.header("If-Range") == "":
		return firstRanges
	}
	return 0
}

// fetchOnAGuess begins to fetch what the request would read of a version. If the key still holds that, the read shares the fetch.
func (c *linkedHandler) fetchOnAGuess(guess *linked.Object) (stop func()) {
	part, err := parseRange(c.header("Range"), guess.Version.Size)
	planned := c.header(protocol.BlockHeader) != "" && part.length >= protocol.LeastPlanned // its blocks go through other gateways
	onAgentsDisk := protocol.ParseKept(c.header(protocol.KeptHeader)).To > part.offset
	if err != nil || planned || onAgentsDisk {
		return func() {}
	}
	ctx, stop := context.WithTimeout(c.ctx, guessLife)
	reading := c.source.readingOf(guess, guess.Version)
	intent := c.directIntent(guess.Version, part)
	intent.Guessed = true
	stream, err := reading.Open(ctx, part.offset, min(part.length, mostGuessed), intent)
	context.AfterFunc(ctx, func() {
		if err == nil {
			stream.Close()
		}
		reading.Close()
	})
	return stop
}
