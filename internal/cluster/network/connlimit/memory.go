package connlimit

// This file puts a price on what each connection holds, and chooses who goes when there is no room.

import (
	"cmp"
	"container/list"
)

// See journal/bugs/requests-hold-more-than-their-price.md.
const (
	// servedPrice is net/http's goroutine and buffers, with a head of up to usualHead. Under TLS, tlsPrice comes on top.
	servedPrice = 20 << 10
	tlsPrice    = 48 << 10
	usualHead   = 4 << 10
	// perHeadLine is what a header takes beside its text.
	perHeadLine = 64
	// parkedPrice is a socket alone. TLS adds its keys, if it could give up its buffers.
	parkedPrice   = 2 << 10
	leastTLSPrice = 4 << 10
)

// Memory bounds what a server's connections hold together. The zero value bounds nothing.
type Memory struct {
	Room int64
	// Count is told of each change in what they hold.
	Count func(bytes int64)
	// Spare, if set, reports whether the server has memory that requests do not need now. Parked connections may hold
	// half of Room, and borrow more while it has.
	Spare func() bool
}

// headPrice is what the latest head takes beyond a usual one, until its request ends. Its buffers grow in steps.
func (c *conn) headPrice() int64 {
	size := c.headBytes.Load() + perHeadLine*min(c.lines.Load(), maxHeadLines)
	return max(0, size-usualHead) * 3 / 2
}

// price is what c holds now. The caller holds the listener's lock, as for all that follows.
func (c *conn) price() int64 {
	parked, encrypted := c.line == &c.listener.parked, c.socket() != c.Conn
	switch {
	case !c.listener.open[c]:
		return 0
	case parked && encrypted && c.keptBuffers.Load():
		return parkedPrice + tlsPrice
	case parked && encrypted:
		return parkedPrice + leastTLSPrice
	case parked:
		return parkedPrice
	case encrypted:
		return servedPrice + tlsPrice + c.headPrice()
	}
	return servedPrice + c.headPrice()
}

// charge brings the accounts up to date with c's price.
func (l *listener) charge(c *conn) {
	if l.memory.Room == 0 {
		return
	}
	price := c.price()
	l.heldParked -= c.chargedParked
	c.chargedParked = 0
	if c.line == &l.parked {
		c.chargedParked = price
		l.heldParked += price
	}
	if change := price - c.charged; change != 0 {
		c.charged = price
		l.held.Add(change)
		l.memory.Count(change)
	}
}

// borrowed is what parked connections hold beyond their half of the room. The other half is for those that are being served.
func (l *listener) borrowed() int64 { return max(0, l.heldParked-l.memory.Room/2) }

func (l *listener) mustRepay() bool {
	return l.borrowed() > 0 && (l.memory.Spare == nil || !l.memory.Spare())
}

// nextToRepay is the connection that has been parked for longest, which is c only if no other is.
func (l *listener) nextToRepay(c *conn) *conn { return cmp.Or(longestIn(c, &l.parked), c) }

// makeRoom returns the connections that must be closed now that c has come, or grown. The last is c itself if
// all the others have requests that move: an SDK retries this at once, and would hang in the backlog.
func (l *listener) makeRoom(c *conn) (losers []*conn) {
	for l.open[c] {
		var loser *conn
		switch {
		case l.mustRepay() && !l.nextToRepay(c).readable(): // one whose request has come is about to leave anyway
			loser = l.nextToRepay(c)
		case len(l.open) > l.limit:
			loser = longestIn(c, &l.waiting, &l.dismissed, &l.parked)
		case l.held.Load()-l.borrowed() > l.memory.Room:
			loser = cmp.Or(longestIn(c, &l.waiting, &l.dismissed), longestIn(c, &l.parked))
		default:
			return losers
		}
		if loser == nil {
			loser = cmp.Or(l.longestSilent(leastSilence), c)
		}
		l.forget(loser)
		losers = append(losers, loser)
	}
	return losers
}

// longestIn returns the connection, other than spared, that has stood longest in any of these lines, or nil.
func longestIn(spared *conn, lines ...*list.List) (found *conn) {
	for _, line := range lines {
		first := line.Front()
		if first != nil && first.Value == spared {
			first = first.Next()
		}
		if first != nil && (found == nil || first.Value.(*conn).joined.Before(found.joined)) {
			found = first.Value.(*conn)
		}
	}
	return found
}

// settle makes a change to c under the lock, and then closes whoever must make room for it.
func (l *listener) settle(c *conn, change func()) (stillOpen bool) {
	l.mu.Lock()
	change()
	losers := l.makeRoom(c)
	stillOpen = l.open[c]
	l.mu.Unlock()
	for _, loser := range losers {
		loser.socket().Close()
	}
	return stillOpen
}
