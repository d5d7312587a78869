// Package admission bounds the bytes that writers have on their way to the
// bucket, and shares the bucket fairly when it is slower than they are.
//
// Each stripe waits twice: for memory to be received into, and for its turn to be
// uploaded. The package guarantees a bound on that memory; that clients get shares
// by their weights; that a client's oldest work is finished before its next is begun, so the
// bucket's bandwidth becomes acknowledged writes and not abandoned halves; that
// no write is kept waiting for 30 s; and that a slow sender keeps nobody waiting for
// long (slow.go).
package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"mayfly/internal/base/fair"
)

// See journal/admission-control.md for widest.
const (
	// widest bounds the limit unless memory is ample. What is in flight when the
	// bucket slows down cannot be taken back, and must drain before clients give up.
	widest = 192 << 20
	// minBegunMemory is memory that only work which has begun may wait in.
	minBegunMemory = 24 << 20
)

// shares counts bytes by client.
type shares map[string]int64

func (s shares) add(client string, bytes int64) {
	s[client] += bytes
	if s[client] == 0 {
		delete(s, client)
	}
}

// line is the passes that wait for one resource, and who has how much of it.
type line struct {
	waiting []*Pass
	used    int64
	clients shares
}

func (l *line) use(p *Pass, bytes int64) {
	l.used += bytes
	l.clients.add(p.writer.job.user.Name, bytes)
}

// mayOverdraw reports whether a pass may go beyond a limit. A flood's stripes end in bunches, so a place can
// be a long time coming. Clients that have next to nothing do not wait for that, up to an eighth of the limit in all.
func (l *line) mayOverdraw(p *Pass, limit int64) bool {
	overdraft := p.size
	for client, bytes := range l.clients {
		if bytes <= limit/8 || client == p.writer.job.user.Name {
			overdraft += bytes
		}
	}
	return overdraft <= limit/8
}

// fullFor reports whether a client may add no more to the line. Once it is long, there is room only for those that have few in it.
func (l *line) fullFor(client string) bool {
	if len(l.waiting) < maxWaiting {
		return false
	}
	own := 0
	for _, p := range l.waiting {
		if p.writer.job.user.Name == client {
			own++
		}
	}
	return own >= maxWaiting/16 || len(l.waiting) >= 2*maxWaiting
}

func (l *line) withdraw(p *Pass) {
	i := slices.Index(l.waiting, p)
	l.waiting = slices.Delete(l.waiting, i, i+1)
}

// next returns the first in line of those that are eligible, or nil: the client
// that has least for its weight, and then the first in the given order.
func (l *line) next(eligible func(*Pass) bool, order func(a, b *Pass) int) (first *Pass) {
	for _, p := range l.waiting {
		if eligible(p) && (first == nil || l.compare(p, first, order) < 0) {
			first = p
		}
	}
	return first
}

func (l *line) compare(a, b *Pass, order func(a, b *Pass) int) int {
	if a, b := a.writer.job, b.writer.job; a.user.Name != b.user.Name {
		if fairer := cmp.Compare(a.user.Charge(l.clients[a.user.Name]), b.user.Charge(l.clients[b.user.Name])); fairer != 0 {
			return fairer
		}
	}
	return order(a, b)
}

// job is the writes that are of use only together: one PUT, or an upload's parts.
type job struct {
	user          fair.User
	number        uint64 // in order of arrival
	begun         bool   // it has had a turn
	refusals      int    // before it began
	finishedOne   bool   // and finished one
	left          int64  // bytes of its open writes that have had none
	readyBytes    int64  // how many of them it could be ready to upload soon
	open, writers int    // the latter counts those that closed lately too
}

// compare puts first the job that has begun, then the older.
func (j *job) compare(other *job) int {
	switch {
	case j.begun == other.begun:
		return cmp.Compare(j.number, other.number)
	case j.begun:
		return -1
	}
	return 1
}

// queue decides who gets memory, and whose turn it is. It does no I/O and reads no clock.
//
// The problem: when the bucket is slower than the writers, taking their stripes in order of
// arrival advances every upload a little and finishes none. The clients time out, and all
// that the bucket took from them is wasted. So a client's older job goes before its newer ones.
//
// Each stripe has a Pass, which goes through these states:
//
//  1. Waiting for memory, in the line called room.
//  2. Being received from its sender.
//  3. Waiting for a turn, in the line called turns. The limiter says how many bytes may have one.
//  4. Uploading, and then holding its memory until its writer lets go.
//
// Order in the line is not enough, because an old job is often not in it: its next stripe is
// still being received. So a job that has begun also reserves the turns that it will soon want.
//
// For example, a slow bucket has room for 40 MB at once, and one client sends objects A and B in
// stripes of 10 MB. A is uploading one stripe, and has reserved 30 MB more. B's first stripe is
// ready, but waits until A needs less. So A is acknowledged early, and is not lost if B has to
// be refused. See journal/admission-control.md.
type queue struct {
	memory  int64
	limiter uploadLimiter

	room, turns line
	unbegun     int64         // the part of room.used that work holds which has had no turn
	running     map[*job]bool // those that have begun and have reserved more turns

	overdueBytes  int64          // the size of all stripes that are overdue and still arriving
	evictable     map[*Pass]bool // those of them that hold memory, and have not been evicted
	boostedBytes  int64
	diskHasRoom   bool
	uploadedBytes int64
}

func newQueue(memory int64) *queue {
	return &queue{
		memory: memory, room: line{clients: shares{}}, turns: line{clients: shares{}},
		running: map[*job]bool{}, evictable: map[*Pass]bool{},
	}
}

// limit is the most bytes that may be uploading.
func (q *queue) limit(now time.Time) int64 {
	return min(q.limiter.size(now), max(widest, q.memory/2), q.memory)
}

// grant returns the passes whose wait is over.
func (q *queue) grant(now time.Time) []*Pass {
	q.boostStarved(now)
	// A turn makes a job one that has begun, which may get its other parts memory.
	return slices.Concat(q.grantRoom(now), q.grantTurns(now), q.grantRoom(now))
}

func (q *queue) grantTurns(now time.Time) (granted []*Pass) {
	limit := q.limit(now)
	strained := q.limiter.strained(now)
	deadlocked := q.deadlocked()
	eligible := func(p *Pass) bool {
		if p.waitedLong && q.limiter.keepingUp(now) {
			return true
		}
		reserved := q.reservedAhead(p, strained)
		// Other clients would take what it left free, so near its own share it may go on. It may
		// plan for more than that share, since reservations lie idle for part of the time.
		own := q.turns.clients[p.writer.job.user.Name]
		share := limit / int64(max(1, len(q.turns.clients)))
		fits := q.turns.used+reserved+p.size <= limit || own+reserved+p.size <= (share+limit)/2
		return reserved == 0 || fits || deadlocked && q.turns.used == 0
	}
	sendable := q.limiter.forNow(now, limit)
	for {
		p := q.choose(now, &q.turns, eligible)
		if p == nil || q.turns.used > 0 && q.turns.used+p.size > sendable && !q.turns.mayOverdraw(p, limit) {
			return granted
		}
		q.turns.withdraw(p)
		q.turns.use(p, p.size)
		q.limiter.start(now, p.size)
		q.hold(p, p.size, false)
		p.began = now
		p.writer.job.begun = true
		q.expect(p.writer, -p.size)
		granted = append(granted, p)
	}
}

// reservedAhead is the turns that a pass must leave to its client's older jobs.
// While the bucket keeps up, reservations only guard against its slowing down at any
// moment: they last for a job's first upload, and hold back only jobs of several turns.
func (q *queue) reservedAhead(p *Pass, strained bool) (reserved int64) {
	j := p.writer.job
	if !strained && (j.begun || j.left == p.size) {
		return 0
	}
	for other := range q.running {
		if other.user.Name == j.user.Name && other.compare(j) < 0 && (strained || !other.finishedOne) {
			reserved += min(other.left, other.readyBytes)
		}
	}
	return reserved
}

// deadlocked reports whether a reservation may be waiting for memory that will never
// come, because all of it waits for a turn.
func (q *queue) deadlocked() bool {
	var inLine int64
	for _, p := range q.turns.waiting {
		inLine += p.size
	}
	return inLine == q.room.used && slices.ContainsFunc(q.room.waiting, func(p *Pass) bool { return p.writer.job.begun })
}

func (q *queue) grantRoom(now time.Time) (granted []*Pass) {
	open := q.memory - max(q.memory/4, minBegunMemory)
	ration := q.memory
	if q.backedUp(now) { // more would be received only to be refused
		ration = 2 * q.limit(now)
	}
	eligible := func(p *Pass) bool {
		j := p.writer.job
		return j.begun || q.room.clients[j.user.Name] < ration && (q.unbegun == 0 || q.unbegun+p.size <= open || q.room.mayOverdraw(p, q.memory))
	}
	for {
		p := q.choose(now, &q.room, eligible)
		if p == nil || q.room.used > 0 && q.room.used+p.size > q.memory && !q.room.mayOverdraw(p, q.memory) {
			return granted
		}
		q.room.withdraw(p)
		q.hold(p, p.size, !p.writer.job.begun)
		granted = append(granted, p)
	}
}

// farBack reports whether the client has so much older work waiting for memory
// that a pass cannot hope to be served soon.
func (q *queue) farBack(now time.Time, p *Pass) bool {
	j := p.writer.job
	ahead := int64(0)
	for _, other := range q.room.waiting {
		if o := other.writer.job; o.user.Name == j.user.Name && o.compare(j) < 0 {
			ahead += other.writer.left
		}
	}
	return ahead > 2*q.limit(now)
}

// modestUsers returns those who want under half of their share of all the memory that is held or wanted. If they
// wait, that is the others' doing.
func (q *queue) modestUsers() map[string]bool {
	wanted, total := maps.Clone(q.room.clients), q.room.used
	for _, p := range q.room.waiting {
		wanted[p.writer.job.user.Name] += p.size
		total += p.size
	}
	users := map[string]fair.User{} // the weight of one who is not in line counts as 1
	for _, p := range slices.Concat(q.room.waiting, q.turns.waiting) {
		users[p.writer.job.user.Name] = p.writer.job.user
	}
	weights := 0.0
	for name := range wanted {
		weights += cmp.Or(users[name].Weight, 1)
	}
	modest := map[string]bool{}
	for name, u := range users {
		modest[name] = u.Charge(wanted[name]) < float64(total)/weights/2
	}
	return modest
}

// expect changes the bytes that a write will yet ask turns for.
func (q *queue) expect(w *Writer, bytes int64) {
	w.left += bytes
	w.job.left += bytes
	q.reserve(w.job, w.job.readyBytes)
}

// reserve sets how many bytes a job could be ready to upload soon.
func (q *queue) reserve(j *job, readyBytes int64) {
	j.readyBytes = readyBytes
	if j.begun && j.left > 0 && readyBytes > 0 {
		q.running[j] = true
	} else {
		delete(q.running, j)
	}
}

// hold sets the memory that a pass is charged for.
func (q *queue) hold(p *Pass, bytes int64, unbegun bool) {
	q.room.use(p, bytes-p.held)
	p.held = bytes
	q.unbegun -= p.unbegun
	p.unbegun = 0
	if unbegun {
		p.unbegun = bytes
	}
	q.unbegun += p.unbegun
}

// uploaded ends a turn.
func (q *queue) uploaded(now time.Time, p *Pass, taken bool) {
	q.turns.use(p, -p.size)
	q.uploadedBytes += p.size
	q.endBoost(p)
	q.limiter.end(now, upload{p.began, p.size}, taken)
	p.writer.job.finishedOne = true
}

// remove takes the chosen passes out of both lines, and returns them.
func (q *queue) remove(chosen func(*Pass) bool) (removed []*Pass) {
	for _, l := range []*line{&q.room, &q.turns} {
		l.waiting = slices.DeleteFunc(l.waiting, func(p *Pass) bool {
			if !chosen(p) {
				return false
			}
			removed = append(removed, p)
			return true
		})
	}
	return removed
}
