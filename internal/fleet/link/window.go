package link

// This file bounds the bytes that a gateway has under way to and from instances, when they queue on the way.
//
// The problem: all the functions of a zone may share one limit on throughput, which does not let urgent bytes go first. A burst
// of large reads or of new chunks then slows every answer alike. No fetch falls silent, all end long after the bucket would
// have, and the instances are billed while they wait.
//
// So a gateway keeps a window, as TCP does. Chunks wait for room in it, and fetches that find none go to the bucket.
//
//  1. The window is open, which means unlimited, until the bodies of all answers trickle in. An instance that is only busy
//     answers late, but then at its full speed, and so does every instance if it is this gateway that is late.
//  2. It is then cut to half of the bytes under way. The fetches that are due last leave for the bucket at once.
//  3. It grows by the transfers that fill it, and opens after a minute with no queue.
//  4. If the bucket's bodies trickle in too, the queue is at this gateway's own link. The bucket is no relief then, and the window opens.
//
// Small downloads have further room, since the bucket's wait would be most of theirs. See journal/window-of-instances.md.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/bydue"
)

const (
	// A body trickles if it moves at under two thirds of an instance's speed. One under leastTimed may pass in one burst, and says nothing.
	trickleRate = 50e6 // bytes a second
	leastTimed  = 192 << 10
	// It takes trickleRun such bodies in a row to show a queue. They are more than one stripe has holders.
	trickleRun = 16

	// leastWindow is two usual stripes, whose answers go on measuring the queue.
	leastWindow = 20 << 20
	// A fetch with less slack than promptSlack is of a small download. promptRoom holds two of the largest.
	promptSlack = 50 * time.Millisecond
	promptRoom  = 128 << 20
	// A full window grows by 1/windowGrowth of each transfer, and so doubles in about a second.
	windowGrowth = 64
	// windowLife spans the gaps between bursts, so that only the first has to wait until the queue shows.
	windowLife = time.Minute
)

// ErrNoRoom means that the bucket is to take over a fetch, because the instances' answers queue.
var ErrNoRoom = errors.New("the instances' answers queue")

// Window is safe for concurrent use. The zero value is open.
type Window struct {
	mu                sync.Mutex
	size, underWay    int64
	cutUntil          time.Time // it is open from then on
	ownQueueUntil     time.Time // and is not cut before then
	unhurried         []*place  // fetches, in order of due time
	waiting           []*place  // puts, in order of arrival
	instances, bucket trickle
}

// place is one transfer's part of the window.
type place struct {
	bytes int64
	due   time.Time
	tell  context.CancelCauseFunc // tells a fetch that it must leave, or a put that it may begin
}

// EnterToFetch returns a context for a fetch from instances, which ends with ErrNoRoom if the bucket is to take it over.
func (w *Window) EnterToFetch(ctx context.Context, bytes int64, due time.Time) (_ context.Context, leave func()) {
	ctx, tell := context.WithCancelCause(ctx)
	p := &place{bytes, due, tell}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.underWay += bytes
	room := int64(promptRoom)
	if time.Until(due) >= promptSlack {
		room = 0
		w.unhurried = bydue.Insert(w.unhurried, p, func(p *place) time.Time { return p.due })
	}
	if w.isOver(room) {
		w.remove(p, ErrNoRoom)
	}
	return ctx, func() { w.leave(p) }
}

// EnterToPut returns when a chunk may be sent, or when ctx ends.
func (w *Window) EnterToPut(ctx context.Context, bytes int64) (leave func()) {
	ctx, tell := context.WithCancelCause(ctx)
	p := &place{bytes: bytes, tell: tell}
	w.mu.Lock()
	w.waiting = append(w.waiting, p)
	w.admit()
	w.mu.Unlock()
	<-ctx.Done()
	return func() { w.leave(p) }
}

// admit lets puts begin while there is room.
func (w *Window) admit() {
	for len(w.waiting) > 0 && !w.isOver(0) {
		w.underWay += w.waiting[0].bytes
		w.waiting[0].tell(nil)
		w.waiting = w.waiting[1:]
	}
}

func (w *Window) leave(p *place) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := slices.Index(w.waiting, p); i >= 0 {
		w.waiting = slices.Delete(w.waiting, i, i+1)
		p.bytes = 0 // they were never under way
	}
	if w.isOver(-p.bytes) {
		w.size += p.bytes / windowGrowth
	}
	w.remove(p, nil)
	w.admit()
}

// remove does nothing the second time.
func (w *Window) remove(p *place, why error) {
	p.tell(why)
	w.underWay -= p.bytes
	p.bytes = 0
	w.unhurried = slices.DeleteFunc(w.unhurried, func(other *place) bool { return other == p })
}

func (w *Window) isCut() bool { return time.Now().Before(w.cutUntil) }

// isOver reports whether what is under way exceeds the window and some further room.
func (w *Window) isOver(room int64) bool { return w.underWay > w.size+room && w.isCut() }

// NoteInstance takes the time that a body needed on its way to or from an instance.
//
// A put is timed up to its answer, so it also seems slow if the instance is short of processor time. It can therefore keep
// a window small, but it cannot cut one that is open, nor prolong the cut.
func (w *Window) NoteInstance(bytes int, took time.Duration, isPut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if isPut && !w.isCut() || !w.instances.shows(bytes, took) || time.Now().Before(w.ownQueueUntil) {
		return
	}
	if !w.isCut() {
		w.size = w.underWay
	}
	w.size = max(leastWindow, min(w.size, w.underWay)/2)
	if !isPut {
		w.cutUntil = time.Now().Add(windowLife)
	}
	for len(w.unhurried) > 0 && w.isOver(0) {
		w.remove(w.unhurried[len(w.unhurried)-1], ErrNoRoom)
	}
}

// NoteBucket takes the time that a part of the body of a bucket's answer needed.
func (w *Window) NoteBucket(bytes int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bucket.shows(bytes, took) {
		w.cutUntil = time.Time{}
		w.ownQueueUntil = time.Now().Add(windowLife)
		w.admit()
	}
}

// trickle counts the bodies that have moved slowly, with no quick one between them.
type trickle struct {
	since time.Time // when the first ended
	count int
}

// shows takes a body that has just ended, and reports whether it completes a run. Only bodies that began after the run's first had
// ended count, because one pause of this process makes all that are under way seem slow.
func (t *trickle) shows(bytes int, took time.Duration) bool {
	switch {
	case bytes < leastTimed:
	case float64(bytes) >= trickleRate*took.Seconds():
		*t = trickle{}
	case t.since.IsZero():
		t.since = time.Now()
	case took <= time.Since(t.since):
		t.count++
	}
	if t.count < trickleRun {
		return false
	}
	*t = trickle{}
	return true
}
