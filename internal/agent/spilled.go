package agent

// This file has a block take its bytes from the bucket, when a full gateway sends it there (protocol.Spill).
//
// The bucket is only ever a short cut. Whatever goes wrong there, the block asks a gateway for the rest,
// and does not offer to read from the bucket again. An agent that keeps failing stops offering for a while.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"mayfly/internal/agent/spill"
	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

// roomForStripes is what the table must be able to spare, for an agent to ask for whole segments. It covers a few
// blocks that ask at the same moment.
const roomForStripes = 4 * protocol.UsualBlock

// longestTurnToAsk leaves most of the time for which a gateway's addresses are good.
const longestTurnToAsk = protocol.AddressLife / 10

var (
	errBadSpill      = errors.New("the gateway's addresses do not fit the bytes that were asked for")
	errUnsafeAddress = errors.New("the bucket's address is on the gateway's own loopback, or lacks the TLS that the gateway has")
)

// spilled is the next bytes of a block, which do not come on its own connection to a gateway.
type spilled struct {
	io.ReadCloser
	left        int64
	fromGateway bool // it is a block of its own, which has tried all that there is to try if it fails
}

// spillOffer returns the protocol.SpillHeader for one who can use that way, or "" if the agent cannot read from the bucket now.
func (a *Agent) spillOffer(way string) string {
	switch {
	case way == "" || a.bucketBackoff.lasts() || !a.bucket.HasRoom():
		return ""
	case way == protocol.InSegments && !a.table.CanSpare(roomForStripes):
		return protocol.InColumns
	}
	return way
}

// followSpill sets b.spilled, unless the bytes cannot be had where a gateway's answer says.
// It fails only if the agent is too busy, and need not insist.
func (b *block) followSpill(found *answer, insist bool) error {
	defer found.close()
	var s protocol.Spill
	if json.Unmarshal(found.whole, &s) != nil || !s.Valid(b.end-b.next) {
		b.leaveBucket(errBadSpill)
		return nil
	}
	if len(s.Addresses) == 0 {
		edge := *b
		edge.end = b.next + s.Length
		edge.spill = ""
		edge.disk = diskSource{}
		b.spilled = &spilled{ReadCloser: closingBlock{&edge}, left: s.Length, fromGateway: true}
		return nil
	}
	unsafe := func(a protocol.Address) bool {
		return network.IsLoopback(a.URL) && !network.IsLoopback(found.address) || b.pool.tls != nil && !strings.HasPrefix(a.URL, "https:") && !network.IsLoopback(a.URL)
	}
	if slices.ContainsFunc(s.Addresses, unsafe) {
		b.leaveBucket(errUnsafeAddress)
		return nil
	}
	if !network.IsLoopback(s.Addresses[0].URL) {
		b.awaitTurnToAsk(s.Length)
	}
	reader, err := b.bucket.Open(b.ctx, s)
	if errors.Is(err, spill.ErrBusy) && !insist {
		return err
	}
	if err != nil {
		b.leaveBucket(err)
		return nil
	}
	b.bucketBackoff.note(false)
	b.trace.spills++
	b.spilled = &spilled{ReadCloser: reader, left: s.Length}
	return nil
}

// awaitTurnToAsk returns when this machine's link has room for so many more bytes from the bucket. They take their turn before
// they are asked for, since the bucket sends them whether or not they are read. Packets that overflow the link's queue
// would wait for the bucket's own timer of 200 ms.
func (b *block) awaitTurnToAsk(bytes int64) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(b.ctx, longestTurnToAsk)
	defer cancel()
	b.inlet.await(ctx, b.slack, cmp.Or(b.due, began.Add(b.slack)), int(bytes))
	b.trace.link += time.Since(began)
}

// readSpilled returns how much of p it has filled, which may be nothing. It clears b.spilled once that has ended or failed.
func (b *block) readSpilled(p []byte, whole bool) (int, error) {
	p = p[:min(int64(len(p)), b.spilled.left)]
	if !whole {
		p = p[:min(len(p), stripe.MaxCell)]
	}
	n, err := b.spilled.Read(p)
	b.next += int64(n)
	b.spilled.left -= int64(n)
	if err != nil && b.spilled.fromGateway {
		return n, err
	}
	if err != nil || b.spilled.left == 0 {
		b.dropSource()
	}
	if err != nil {
		b.leaveBucket(err)
	}
	return n, nil
}

// leaveBucket settles what the block offers next, after it has failed to read from the bucket.
func (b *block) leaveBucket(why error) {
	if errors.Is(why, spill.ErrNoMemory) && b.spill == protocol.InSegments {
		b.spill = protocol.InColumns
		return
	}
	b.spill = ""
	if b.ctx.Err() != nil || errors.Is(why, spill.ErrGone) || errors.Is(why, spill.ErrBusy) || errors.Is(why, spill.ErrClogged) {
		return
	}
	b.bucketBackoff.note(true)
	b.complaints.Do(func() {
		b.logger.Warn("a full gateway sent a read to the bucket, which failed; asking the gateway", "error", why)
	})
}
