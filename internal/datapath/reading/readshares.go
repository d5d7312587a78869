package reading

// This file shares the memory for reads between users.
//
// A fair line for memory is not enough. A stream waits in line only for its next stripe, and reads
// ahead only into memory that is free. Beside a flood there is none, so a quiet user's large read would
// crawl. So while several users read, the last quarter of the memory is for those who hold little of
// their share, and each user's streams divide only that user's share of the read-ahead.
// A user who reads alone is limited by nothing here.

import (
	"cmp"
	"maps"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/limits"
)

const (
	// readerMemory is how long a user who has stopped reading still counts as a reader.
	readerMemory = 10 * time.Second
	// heavySlack is added to the due time that instances are told for a heavy reader. They know nothing of users, so
	// this is how others get to pass it there.
	heavySlack = time.Second
	// unhurriedShare is the share of the link for fetches that are not due yet. Their holders wake at random times, so
	// at the full rate a queue would form in front of the link, and instances are billed while they wait in it. See
	// journal/instances-bill.md.
	unhurriedShare = 0.8
	// coreRate is a little more than the bytes a second that one core can fetch and send on.
	coreRate = 1.25e9
)

// account is one user's part in the memory for reads. The table's lock guards it.
type account struct {
	user    fair.User
	held    int64
	streams [classes]int64 // those that are keeping up
	// underWay is the length of those streams, up to a stripe of each.
	underWay int64
	prompt   int64 // the part of that which has no slack
	seen     time.Time
}

// standing is how a reader compares with the others.
type standing int

const (
	alone standing = iota // or it is the gateway's own work
	light                 // it holds under half of its share
	heavy
)

// accountOf returns a user's record, and now and then forgets the users who have stopped reading. The caller holds the
// table's lock.
func (pt *pieceTable) accountOf(u fair.User) *account {
	now := time.Now()
	if now.Sub(pt.pruned) > time.Second {
		pt.pruned = now
		maps.DeleteFunc(pt.readers, func(_ string, a *account) bool {
			return a.held == 0 && a.streams == [classes]int64{} && now.Sub(a.seen) > readerMemory
		})
	}
	a := pt.readers[u.Name]
	if a == nil {
		a = &account{}
		pt.readers[u.Name] = a
	}
	a.user = u
	a.seen = now
	return a
}

// shareOf returns a reader's share of the budget, by its weight, and its standing. The caller holds the table's lock.
func (pt *pieceTable) shareOf(a *account) (bytes int64, _ standing) {
	own, others := cmp.Or(a.user.Weight, 1), 0.0
	for _, other := range pt.readers {
		if other != a {
			others += other.user.Weight // which is 0 for the gateway's own work
		}
	}
	if others == 0 || a.user.Name == "" {
		return pt.budget.Load(), alone
	}
	bytes = int64(float64(pt.budget.Load()) * own / (own + others))
	if a.held < bytes/2 {
		return bytes, light
	}
	return bytes, heavy
}

// limitInLine is how much of the budget may be in use once a request that has waited is granted.
func (pt *pieceTable) limitInLine(s standing) int64 {
	if s == heavy {
		return pt.aheadLimit()
	}
	return pt.budget.Load()
}

// limitAtOnce is limitInLine for a request that has just arrived. A limit of 0 still lets it share pieces that are in
// the table.
func (pt *pieceTable) limitAtOnce(c *pieceRequest) int64 {
	_, s := pt.shareOf(pt.accountOf(c.user))
	_, inLine := pt.waiting.Head(c.user)
	switch {
	case s == light && !inLine:
		return pt.budget.Load()
	case pt.waiting.Len() > 0:
		return 0
	case c.wait:
		return pt.limitInLine(s)
	}
	return pt.aheadLimit()
}

// charge counts a piece against the budget, and against its user's share.
func (pt *pieceTable) charge(p *piece) {
	p.charge = int64(p.span.Size())
	pt.used += p.charge
	pt.accountOf(p.user).held += p.charge
}

// chargeIfUncounted keeps the rule that a piece which is in use counts somewhere: against the cache, against the young
// generation, or else against the readers' budget. That may overdraw the budget, and slow streams then give their pieces back.
func (pt *pieceTable) chargeIfUncounted(p *piece) {
	if p.charge == 0 && !p.cached && !p.young && p.err == nil {
		pt.charge(p)
	}
}

func (pt *pieceTable) refund(p *piece) {
	if p.charge > 0 {
		pt.used -= p.charge
		pt.accountOf(p.user).held -= p.charge
		p.charge = 0
	}
}

// count adds the stream to those that are open, or takes it away.
func (s *Stream) count(change int64) {
	s.reader.shared.Streams.Add(change)
	if s.slow {
		s.reader.slowStreams.Add(change)
		return
	}
	pt := s.reader.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	a := pt.accountOf(s.user)
	a.streams[s.class] += change
	a.underWay += change * s.counted
	if s.requestSlack == 0 {
		a.prompt += change * s.counted
	}
}

// readAheadShare is the stream's part of the memory for reading ahead.
func (s *Stream) readAheadShare() int64 {
	pt := s.reader.pieces
	pt.mu.Lock()
	defer pt.mu.Unlock()
	a := pt.accountOf(s.user)
	share, _ := pt.shareOf(a)
	return share / 2 / max(1, a.streams[s.class])
}

// dueAtHolders is the due time that instances are told for a job.
func (j *job) dueAtHolders(due time.Time) time.Time {
	if j.standing != heavy {
		return due
	}
	return time.Now().Add(max(0, time.Until(due)) + heavySlack)
}

// inboundCost is how many bytes a job is charged on the inbound link.
//
// A job that is not due yet is charged extra (unhurriedShare). So is any job while several users read, if the link is
// faster than the cores. Replies would otherwise pile up in the instances' sockets, where no user can pass another.
func (r *Reader) inboundCost(j *job, due time.Time) int64 {
	factor := 1.0
	if time.Until(due) > limits.FetchBurst {
		factor = 1 / unhurriedShare
	}
	if j.standing != alone && r.shared.Cores != nil {
		factor = max(factor, r.shared.LinkRate/(coreRate*float64(r.shared.Cores.Capacity())))
	}
	return int64(float64(sizeOf(j.pieces)) * factor)
}
