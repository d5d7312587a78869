// Package ledger counts all that a gateway holds against its one memory limit.
//
// The limit pays for these, in this order:
//
//  1. A margin, the program's image, an idle gateway's heap, and the garbage collector's slack.
//  2. Connections, as package connlimit prices them, requests at a fixed price, and the long lists of parts that readers keep.
//     They are counted as they come, because a crowd arrives faster than the heap can be measured.
//  3. Whatever else the last measurement of the heap found, so that nothing is left out for want of a price.
//  4. Object bytes. The data path gets the rest as its allowance, and fits its cache and budgets into that.
//
// The allowance has a floor. Requests that would take it lower are refused, beginning with the users who have
// more than their share. See journal/bugs/gateway-passes-its-memory-limit.md for the figures.
package ledger

import (
	"cmp"
	"sync"

	"mayfly/internal/base/fair"
)

const (
	// usedPercent of the limit may be resident. The promise is nine tenths, and the collector's limit is a soft one.
	usedPercent = 87
	// programSize is resident, but is not counted by the collector.
	programSize = 52 << 20
	// idleSize is what the runtime and the gateway's parts take before any client comes.
	idleSize = 14 << 20
	// slackShare of the heap is left for garbage. With less, the collector would run without a pause.
	slackShare = 8

	// perRequest includes the small block through which a slow client's bytes pass.
	perRequest = 56 << 10
	// prepaid is set aside for clients before they come. A crowd arrives in less time than readers and writers
	// need to let go of their bytes.
	prepaid = 48 << 20

	// step is the least change of the allowance that the data path is told of.
	step = 1 << 20
)

// HeapLimit returns the collector's limit for a process that may have so many bytes resident.
func HeapLimit(limit int64) int64 { return limit/100*usedPercent - programSize }

// Holder is the part of a gateway that holds object bytes.
type Holder interface {
	// LeastMemory is the smallest allowance that it can work with.
	LeastMemory() int64
	// HeldMemory is how much of its allowance it uses now.
	HeldMemory() int64
	// AllowMemory sets its allowance.
	AllowMemory(bytes int64)
}

// Ledger is one gateway's account. It is safe for concurrent use.
type Ledger struct {
	holder     Holder
	room       int64 // for all but the first item above
	forClients int64 // the most of that for connections and requests

	mu          sync.Mutex
	connections int64 // in bytes
	requests    int64
	byUser      map[fair.User]int64 // those requests
	weights     float64             // of the users in byUser
	unpriced    int64
	allowance   int64 // as the holder knows it
}

// New returns the ledger of a process with that limit, and gives the holder its first allowance.
func New(limit int64, holder Holder) *Ledger {
	heap := HeapLimit(limit) - idleSize
	l := &Ledger{holder: holder, room: heap - heap/slackShare, byUser: map[fair.User]int64{}}
	l.forClients = l.room - holder.LeastMemory()
	l.update(func() {})
	return l
}

// RoomForConnections is how many bytes they may hold, and leave room for requests on some of them.
func (l *Ledger) RoomForConnections() int64 { return l.forClients * 3 / 4 }

// CountConnections notes that they hold so many bytes more, or fewer if change is negative.
func (l *Ledger) CountConnections(change int64) { l.update(func() { l.connections += change }) }

// Spare reports whether idle connections may take more, and still leave room for a crowd of new requests.
func (l *Ledger) Spare() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clients() <= l.RoomForConnections()
}

// Enter counts a request, or reports that there is no room for it. If it reports true, call Leave.
//
// The last sixteenth of the room is kept for users who have less than their share of the requests, and half of that
// also for work that has begun.
func (l *Ledger) Enter(u fair.User, begun bool) (admitted bool) { return l.enter(u, 1, begun) }

// Hold counts bytes that a user's request needs beyond its price, as the requests that would cost as much.
func (l *Ledger) Hold(u fair.User, bytes int64) (release func(), admitted bool) {
	count := (bytes + perRequest/2) / perRequest
	if count == 0 {
		return func() {}, true
	}
	return func() { l.leave(u, count) }, l.enter(u, count, true)
}

func (l *Ledger) enter(u fair.User, count int64, begun bool) (admitted bool) {
	l.update(func() {
		own := l.byUser[u]
		weight := cmp.Or(u.Weight, 1)
		kept := l.forClients / 16
		switch {
		case own == 0 || float64(own+count) <= float64(l.requests)*weight/l.weights:
			kept = 0
		case begun:
			kept /= 2
		}
		// Connections may have been opened since the room was filled, and must not use up what is kept.
		admitted = l.clients()+count*perRequest <= l.forClients-kept || kept == 0 && l.mayOverdraw(own+count)
		if !admitted {
			return
		}
		if own == 0 {
			l.weights += weight
		}
		l.byUser[u] += count
		l.requests += count
	})
	return admitted
}

// mayOverdraw reports whether a user with so many requests is within an equal part of the room that is kept.
func (l *Ledger) mayOverdraw(requests int64) bool {
	return requests*perRequest*int64(len(l.byUser)) <= l.forClients/16
}

// Leave notes that a request has ended.
func (l *Ledger) Leave(u fair.User) { l.leave(u, 1) }

func (l *Ledger) leave(u fair.User, count int64) {
	l.update(func() {
		l.requests -= count
		l.byUser[u] -= count
		if l.byUser[u] == 0 {
			delete(l.byUser, u)
			l.weights -= cmp.Or(u.Weight, 1)
		}
	})
}

// Measured tells the ledger how much memory the last collection could not free.
func (l *Ledger) Measured(live int64) {
	l.update(func() { l.unpriced = max(0, live-idleSize-l.clients()-l.holder.HeldMemory()) })
}

func (l *Ledger) clients() int64 { return l.connections + l.requests*perRequest }

// update makes a change, and tells the holder what is then left for it.
func (l *Ledger) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	allowance := l.room - min(l.forClients, max(prepaid, l.clients()+l.unpriced))
	if max(allowance-l.allowance, l.allowance-allowance) >= step {
		l.allowance = allowance
		l.holder.AllowMemory(allowance)
	}
}
