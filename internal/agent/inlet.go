package agent

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/base/pace"
	"mayfly/internal/cluster/network"
)

// See journal/the-peak.md for usableShare, and journal/agents-link.md for the rest.
const (
	usableShare = 0.9
	readBurst   = time.Millisecond
	// smallShare is the most of the usable rate that large downloads yield to small ones, so that they never stop.
	smallShare = 0.9
	// inFlight bounds the bytes on their way here, as the time that the link needs for them. A switch queues about 2
	// ms, and some of those bytes wait at their senders instead.
	inFlight = 2500 * time.Microsecond
	// leastWindow is ten of EC2's packets.
	leastWindow = 90_000
)

// inlet shares the link on which this machine receives.
//
// The problem: each of a dozen senders is as fast as that link. Together they overflow the queue in front of it,
// a lost packet costs a timeout, and TCP gives a small download only its few connections' share. So:
//
//   - Large downloads are read no faster than the link carries, and the smaller first. Small ones are never
//     held back, and large ones make way for them.
//   - A large download's blocks are read in the order in which its client needs them. Read side by side, they
//     would all end together, and the link would stand idle while instances wake for the next ones.
//   - The more blocks are on their way, the less may the sender of each be ahead of its reader.
type inlet struct {
	link *pace.Link
	// queue is the bytes that all senders together may have on their way, or 0 for no limit.
	queue int64
	// These count the blocks that the table is being filled with.
	small, large atomic.Int64
}

func newInlet(gbit float64) *inlet {
	rate := gbit * 1e9 / 8
	return &inlet{link: pace.New(usableShare*rate, readBurst).CountingUpTo(smallShare), queue: int64(rate * inFlight.Seconds())}
}

// admit returns when so many bytes of a download with that slack may be read from a socket.
func (i *inlet) admit(ctx context.Context, socket net.Conn, slack time.Duration, due time.Time, bytes int) {
	if i.queue > 0 {
		network.LimitWindow(socket, int(i.window(slack)))
	}
	i.await(ctx, slack, due, bytes)
}

// await is admit for bytes whose sockets it cannot limit.
func (i *inlet) await(ctx context.Context, slack time.Duration, due time.Time, bytes int) {
	if slack == 0 {
		i.link.Count(int64(bytes))
	} else {
		i.link.Wait(ctx, due, int64(bytes))
	}
}

// window returns how far one sender may be ahead of its reader. A small download's block gets four times the share of a
// large one's.
func (i *inlet) window(slack time.Duration) int64 {
	const weight = 4
	share := i.queue / max(1, weight*i.small.Load()+i.large.Load())
	if slack == 0 {
		share *= weight
	}
	return max(leastWindow, share)
}

// counting has a source count among the senders until it is closed.
func (i *inlet) counting(source blocks.Source, slack time.Duration) blocks.Source {
	count := &i.large
	if slack == 0 {
		count = &i.small
	}
	count.Add(1)
	return countedSource{source, count}
}

type countedSource struct {
	blocks.Source
	count *atomic.Int64
}

func (s countedSource) Close() {
	s.Source.Close()
	s.count.Add(-1)
}
