package spill

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/sleep"
	"mayfly/internal/protocol"
)

// See journal/spilled-reads.md.
const (
	// mostOpen is how many GETs may have a turn, and how many more may linger. With TLS each takes about 100 kB.
	mostOpen = 256
	// longestTurn is several times what GETs take whose client keeps up.
	longestTurn = 2 * time.Second
	// A client that has taken nothing for longestPause loses its GETs, once half of the room for lingering is taken.
	longestPause = time.Second
	// lookEvery is how often a read in line looks whether it waits for slow clients.
	lookEvery = 300 * time.Millisecond
	// longestWait leaves time to use the addresses.
	longestWait = protocol.AddressLife - 3*time.Second
)

// ErrBusy means that this agent has more reads for the bucket than its machine can carry.
var ErrBusy = errors.New("too many reads are waiting to go to the bucket")

// ErrClogged means that slow clients keep so many GETs open that a gateway should send the bytes.
var ErrClogged = errors.New("slow clients keep too many GETs of the bucket open")

// room bounds the GETs that are open.
//
// When the agent's own machine is the limit, the reads beyond that wait here, in order. To send them back to the full
// gateway would bury it. But nobody may wait for a slow client, so GETs lose their turn after longestTurn, and then linger.
type room struct {
	turns     *semaphore.Weighted
	lingering atomic.Int64
}

func newRoom() *room { return &room{turns: semaphore.NewWeighted(mostOpen)} }

// isClogged reports whether no more GETs should be opened, because so many linger.
func (r *room) isClogged() bool { return r.lingering.Load() >= mostOpen }

// needsBack reports whether the GETs of paused clients should be closed, before they clog the room for everybody.
func (r *room) needsBack() bool { return r.lingering.Load() >= mostOpen/2 }

// enter waits until so many GETs may be opened. Call leave once, when they are closed.
func (r *room) enter(ctx context.Context, gets int64) (leave func(), _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, longestWait, ErrBusy)
	defer cancel()
	ctx, leaveLine := context.WithCancelCause(ctx)
	defer leaveLine(nil)
	defer sleep.Every(ctx, lookEvery, func() bool { // behind a crowd of slow clients, each round would take longestTurn
		if r.isClogged() {
			leaveLine(ErrClogged)
		}
		return true
	})()
	if r.turns.Acquire(ctx, gets) != nil {
		return nil, context.Cause(ctx)
	}
	turn := time.AfterFunc(longestTurn, func() {
		r.lingering.Add(gets)
		r.turns.Release(gets)
	})
	return func() {
		if turn.Stop() {
			r.turns.Release(gets)
		} else {
			r.lingering.Add(-gets)
		}
	}, nil
}
