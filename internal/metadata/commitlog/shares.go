package commitlog

// How the leader shares its queue and its entries between users, and each user's share between buckets.
//
// A request is charged for the records that it writes and for its bytes, so one that borrows 256 parts counts as 256 writes.
// A full queue refuses only those users who hold their share of it. If more waits than an entry holds, users take turns to
// fill that entry. But entries are applied in order, so a write also waits for all that is on its way already. A few bulk
// deletes would fill the pipeline with thousands of records. So while clients send single writes, only a few hundred
// records of batches are on their way at a time. One batch by itself fills no pipeline, and goes in one entry.
//
// This is only an order among concurrent commands, and no answer depends on it. See journal/leaders-queue.md.

import (
	"cmp"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

const (
	// leastBatch is the fewest records that count as a batch if they are sent together.
	leastBatch = 17
	// recordsPerPlace lets a burst of 250 commands of the most parts into the queue, which is about what the leader can log in time.
	recordsPerPlace = 4
	// Batches yield for yieldFor after a client's single write. They then get batchedPerEntry records of an entry, and
	// batchedOnTheirWay of all the entries that are not applied yet.
	yieldFor          = 2 * time.Second
	batchedPerEntry   = 200
	batchedOnTheirWay = 800
	// longestYield is how long a batch waits before it stops yielding, as it must if the bucket is slow. It leaves half of commitLimit.
	longestYield = commitLimit / 2
)

// lane is the requests that wait in the order of their arrival.
type lane struct {
	signer uint64 // see catalog.Origin
	bucket string
	batch  bool
}

func laneOf(c catalog.Command, sentWith int) lane {
	l := lane{bucket: catalog.BucketOf(c.Op), batch: sentWith*catalog.RecordsOf(c.Op) >= leastBatch}
	if c.Fence != nil {
		l.signer = c.Fence.Origin.Signer
	}
	return l
}

// load is what requests cost the leader.
type load struct{ records, size, places int }

// loadOf gives a command a place in the queue for every recordsPerPlace that it writes.
func loadOf(c catalog.Command) load {
	records := catalog.RecordsOf(c.Op)
	return load{records, c.Size(), (records + recordsPerPlace - 1) / recordsPerPlace}
}

// weight is the part of an entry that they take, in which history.MaxCommands is the whole.
func (l load) weight() int { return max(l.records, l.size*history.MaxCommands/maxBatchBytes) }

// holdings is the load of the queue, in all and by signer.
type holdings struct {
	load
	bySigner map[uint64]load
}

func (h *holdings) add(requests ...request) {
	for i := range requests {
		h.change(&requests[i], +1)
	}
}

func (h *holdings) remove(r *request) { h.change(r, -1) }

func (h *holdings) change(r *request, sign int) {
	changed := func(l load) load {
		return load{l.records + sign*r.records, l.size + sign*r.size, l.places + sign*r.places}
	}
	if h.bySigner == nil {
		h.bySigner = map[uint64]load{}
	}
	h.load = changed(h.load)
	h.bySigner[r.lane.signer] = changed(h.bySigner[r.lane.signer])
	if h.bySigner[r.lane.signer].records == 0 {
		delete(h.bySigner, r.lane.signer)
	}
}

// admits reports whether the queue takes another request in a lane.
func (h *holdings) admits(in lane) bool {
	most := load{places: maxQueued, size: maxQueuedBytes}
	if in.batch {
		most.places = maxQueuedBatch
	}
	isBelow := func(l load, times, parts int) bool {
		return l.places*parts < most.places*times && l.size*parts < most.size*times
	}
	return isBelow(h.load, 1, 1) || isBelow(h.load, 2, 1) && isBelow(h.bySigner[in.signer], 1, len(h.bySigner))
}

// roomForBatches returns how many records of batches the next entry may have, if so many are on their way. The caller holds mu.
func (q *queue) roomForBatches(onTheirWay int) int {
	oldest := slices.IndexFunc(q.requests, func(r request) bool { return r.lane.batch })
	alone := onTheirWay == 0 && batchedIn(q.requests) <= history.MaxCommands
	if oldest < 0 || alone || time.Since(q.lastSingle) > yieldFor || time.Since(q.requests[oldest].queued) > longestYield {
		return history.MaxCommands
	}
	return max(0, min(batchedPerEntry, batchedOnTheirWay-onTheirWay))
}

// takeShares removes the requests for the next entry.
func (q *queue) takeShares(batchedBefore int) []request {
	q.mu.Lock()
	defer q.mu.Unlock()
	room := q.roomForBatches(batchedBefore)
	if !q.turns.contested && q.held.records <= room && q.held.size <= maxBatchBytes {
		return q.takeInOrder()
	}
	places := q.turns.choose(q.requests, q.isReady, room)
	for _, i := range places {
		q.losers.noteRetry(q.requests[i].Command)
	}
	return q.takeAt(places)
}

// turns decides whose requests go into an entry, and in which order.
type turns struct {
	// contested says that requests have been put back. A small command can rewrite a large record, so the judge may find
	// an entry full after a few commands. Then the order within the entry matters, however little waits.
	contested bool
	count     uint64
	// lastOf has the last turn of each lane that was waiting when the last entry was filled.
	lastOf map[lane]uint64
}

// contender is a user or one of its lanes, while an entry is filled.
type contender struct {
	taken    int // the weight that it has in the entry
	lastTurn uint64
	lanes    []*contender // of a user
	lane     lane
	places   []int // of a lane's requests that are left
}

// choose returns the places of the requests that fill an entry. Each turn goes to the user who has least in that entry, and then to
// that user's lane which has least. Of equals, it goes to the one whose last turn is longest ago.
func (t *turns) choose(requests []request, isReady func(*request) bool, roomForBatches int) (chosen []int) {
	users := t.contenders(requests, isReady)
	t.contested = false
	mayTake := func(l *contender) bool { return len(l.places) > 0 && (!l.lane.batch || roomForBatches > 0) }
	for entry := (load{}); entry.records < history.MaxCommands && entry.size < maxBatchBytes; {
		user := nextOf(users, func(u *contender) bool { return slices.ContainsFunc(u.lanes, mayTake) })
		if user == nil {
			break
		}
		l := nextOf(user.lanes, mayTake)
		r := &requests[l.places[0]]
		chosen = append(chosen, l.places[0])
		l.places = l.places[1:]
		t.count++
		t.lastOf[l.lane] = t.count
		for _, c := range []*contender{user, l} {
			c.taken += r.weight()
			c.lastTurn = t.count
		}
		entry = load{records: entry.records + r.records, size: entry.size + r.size}
		if l.lane.batch {
			roomForBatches -= r.records
		}
	}
	return chosen
}

// contenders returns the users who wait, and forgets the turns of all others.
func (t *turns) contenders(requests []request, isReady func(*request) bool) (users []*contender) {
	bySigner, byLane, lastOf := map[uint64]*contender{}, map[lane]*contender{}, map[lane]uint64{}
	for i := range requests {
		if !isReady(&requests[i]) {
			continue
		}
		in := requests[i].lane
		if bySigner[in.signer] == nil {
			bySigner[in.signer] = &contender{}
			users = append(users, bySigner[in.signer])
		}
		if user := bySigner[in.signer]; byLane[in] == nil {
			lastOf[in] = t.lastOf[in]
			byLane[in] = &contender{lane: in, lastTurn: lastOf[in]}
			user.lanes = append(user.lanes, byLane[in])
			user.lastTurn = max(user.lastTurn, lastOf[in])
		}
		byLane[in].places = append(byLane[in].places, i)
	}
	t.lastOf = lastOf
	return users
}

func nextOf(all []*contender, mayTake func(*contender) bool) (next *contender) {
	for _, c := range all {
		if (next == nil || cmp.Or(cmp.Compare(c.taken, next.taken), cmp.Compare(c.lastTurn, next.lastTurn)) < 0) && mayTake(c) {
			next = c
		}
	}
	return next
}

// batchedIn counts the records of batches.
func batchedIn(requests []request) (count int) {
	for i := range requests {
		if requests[i].lane.batch {
			count += requests[i].records
		}
	}
	return count
}

// batched counts the records of batches that are on their way.
func (p *pipeline) batched() (count int) {
	for _, f := range p.flights {
		count += f.batched
	}
	return count
}
