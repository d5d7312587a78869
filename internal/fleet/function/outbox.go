package function

import (
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/bydue"
	"mayfly/internal/fleet/wire"
)

// longestTurn is how long the other links wait for one link's write. A piece's column
// takes under 4 ms, so a write that takes longer is held up by its gateway.
const longestTurn = 8 * time.Millisecond

// reply is a frame waiting to be sent. A get's chunk is looked up only when its
// turn comes, so a waiting reply holds no memory.
type reply struct {
	to     *link
	kind   wire.Kind
	call   uint32
	status wire.Status
	body   []byte
	// For a get: what it wants, and when that is due. Other replies are due at once.
	want *wire.Range
	due  time.Time
}

// outbox decides the order in which the replies to all gateways are sent.
//
// An instance has one slow link to the network. If every gateway's replies shared it
// equally, a read of 20 MB that meets two reads of 2 GB would take three times as long.
// So chunk bytes go out one reply at a time, the earliest due first, whichever gateway
// they are for. A gateway that stops reading holds up the others for longestTurn at most.
// Replies without chunk bytes wait only for their own link.
//
// It is bounded by the gateways' calls in flight.
type outbox struct {
	mu      sync.Mutex
	waiting []reply             // in order of due time
	writing map[*link]time.Time // the links that are writing, and when their turn ends
}

func newOutbox() *outbox { return &outbox{writing: map[*link]time.Time{}} }

func (o *outbox) push(r reply) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if r.to.ctx.Err() != nil {
		return
	}
	o.waiting = bydue.Insert(o.waiting, r, func(r reply) time.Time { return r.due })
	r.to.prompt()
}

// pop ends the link's last write, and waits until one of its replies may be sent.
// It returns false once the link has closed.
func (o *outbox) pop(l *link) (reply, bool) {
	for {
		r, ok, turnEnds := o.take(l, time.Now())
		if ok {
			return r, true
		}
		var turnOver <-chan time.Time
		if !turnEnds.IsZero() {
			turnOver = time.After(time.Until(turnEnds))
		}
		select {
		case <-l.sendable:
		case <-turnOver:
		case <-l.ctx.Done():
			return reply{}, false
		}
	}
}

// take returns the link's next reply if it may be sent now. Otherwise it may name a
// time at which to ask again, even if the link is not prompted.
func (o *outbox) take(l *link, now time.Time) (_ reply, ok bool, retry time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.writing, l)
	mine := slices.IndexFunc(o.waiting, func(r reply) bool { return r.to == l })
	if mine < 0 || o.waiting[mine].want != nil && mine != o.next() {
		o.promptNext()
		return reply{}, false, time.Time{}
	}
	r := o.waiting[mine]
	turnEnds := now
	if r.want != nil {
		for _, otherEnds := range o.writing {
			if otherEnds.After(now) {
				return reply{}, false, otherEnds
			}
		}
		turnEnds = now.Add(longestTurn)
	}
	o.writing[l] = turnEnds
	o.waiting = slices.Delete(o.waiting, mine, mine+1)
	o.promptNext() // it must time this turn
	return r, true, time.Time{}
}

// next returns the index of the first reply whose link is free, or -1.
func (o *outbox) next() int {
	return slices.IndexFunc(o.waiting, func(r reply) bool {
		_, busy := o.writing[r.to]
		return !busy
	})
}

func (o *outbox) promptNext() {
	if next := o.next(); next >= 0 {
		o.waiting[next].to.prompt()
	}
}

// forget drops the replies of a link that has closed.
func (o *outbox) forget(l *link) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.writing, l)
	o.waiting = slices.DeleteFunc(o.waiting, func(r reply) bool { return r.to == l })
	o.promptNext()
}
