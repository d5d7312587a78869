package commitlog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

const (
	// The queue is full at maxQueued places (see loadOf), or at maxQueuedBytes. Users within their shares may fill it to twice that.
	maxQueued      = 20_000
	maxQueuedBytes = 64 << 20
	maxQueuedBatch = 16_000    // of maxQueued, so that batches leave room for single writes
	maxBatchBytes  = 256 << 10 // passed by one command at most
	// A full queue is swept once one in sweepShare of its requests may have been given up, so that refusals stay cheap.
	sweepShare = 32
)

// request is a command and the caller who waits for it.
type request struct {
	catalog.Command
	load
	need   need
	lane   lane
	queued time.Time
	caller context.Context
	result chan catalog.Result
	entry  *uint64 // may be set before the result is sent
}

func (r *request) isWanted() bool { return r.caller.Err() == nil }

func newRequest(caller context.Context, c catalog.Command, in lane, entry *uint64) request {
	r := request{Command: c, load: loadOf(c), need: urgent, lane: in, queued: time.Now(), caller: caller, result: make(chan catalog.Result, 1), entry: entry}
	if !isUrgent(c) {
		r.need = patient
	}
	return r
}

// queue holds the requests that are in no entry on its way.
type queue struct {
	wake chan struct{}
	// abandoned counts the requests that callers have given up since the last sweep. Some may have left the queue anyway.
	abandoned atomic.Int64

	mu       sync.Mutex
	requests []request
	held     holdings
	losers   losers
	turns    turns
	// lastSingle is when a client last sent a write that was not of a batch. See shares.go.
	lastSingle time.Time
}

// submit queues commands and waits for all their results. Of the outcome it fills in only Results and Entries.
func (q *queue) submit(ctx context.Context, commands []catalog.Command) (catalog.Outcome, error) {
	requests := make([]request, len(commands))
	entries := make([]uint64, len(commands))
	for i, c := range commands {
		requests[i] = newRequest(ctx, c, laneOf(c, len(commands)), &entries[i])
	}
	if len(requests) > 0 {
		added := q.add(requests)
		if !added {
			return catalog.Outcome{}, object.ErrBusy
		}
	}
	signal(q.wake)
	results := make([]catalog.Result, len(requests))
	for i, r := range requests {
		select {
		case results[i] = <-r.result:
		case <-ctx.Done():
			q.abandoned.Add(int64(len(requests) - i))
			return catalog.Outcome{}, ctx.Err()
		}
	}
	return catalog.Outcome{Results: results, Entries: entries}, nil
}

// need returns how urgently the queue needs an entry. Requests that must wait for a loser, or for earlier batches, do not count.
func (q *queue) need(batchedBefore int) need {
	q.mu.Lock()
	defer q.mu.Unlock()
	most, singles := noNeed, 0
	room := q.roomForBatches(batchedBefore)
	for i := 0; i < len(q.requests) && singles < crowd; i++ {
		r := &q.requests[i]
		if r.lane.batch && (room <= 0 || most == urgent) || q.losers.holdBack(r.Command) {
			continue
		}
		most = max(most, r.need)
		if r.need == urgent && !r.lane.batch {
			singles++
		}
	}
	full := q.held.records >= history.MaxCommands || q.held.size >= maxBatchBytes
	if singles == crowd || most != noNeed && full && (room == history.MaxCommands || q.held.records-batchedIn(q.requests) >= history.MaxCommands) {
		return crowded
	}
	return most
}

func (q *queue) add(requests []request) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	first := &requests[0]
	if !q.held.admits(first.lane) && q.abandoned.Load()*sweepShare >= int64(len(q.requests)) {
		q.sweep() // nothing else removes them while the log is stuck
	}
	if !q.held.admits(first.lane) {
		return false
	}
	if !first.lane.batch && first.Fence != nil {
		q.lastSingle = first.queued
	}
	q.requests = append(q.requests, requests...)
	q.held.add(requests...)
	return true
}

// sweep drops the requests that nobody waits for. The caller holds mu.
func (q *queue) sweep() {
	q.abandoned.Store(0)
	q.requests = slices.DeleteFunc(q.requests, func(r request) bool { return !r.isWanted() })
	q.held = holdings{}
	q.held.add(q.requests...)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// putBack returns requests to the front. It also drops those that nobody waits for.
func (q *queue) putBack(requests []request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.requests = slices.Concat(requests, q.requests)
	q.turns.contested = q.turns.contested || len(requests) > 0
	q.sweep()
}

// takeAll removes the requests that may go into an entry.
func (q *queue) takeAll() []request {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.takeInOrder()
}

// takeInOrder is takeAll for a caller that holds mu. A loser's next try frees the requests that wait behind it.
func (q *queue) takeInOrder() []request {
	var places []int
	for i := range q.requests {
		if r := &q.requests[i]; q.isReady(r) {
			q.losers.noteRetry(r.Command)
			places = append(places, i)
		}
	}
	return q.takeAt(places)
}

func (q *queue) isReady(r *request) bool { return r.isWanted() && !q.losers.holdBack(r.Command) }

// takeAt removes and returns the requests at some places. It also drops those that nobody waits for. The caller holds mu.
func (q *queue) takeAt(places []int) (taken []request) {
	gone := make([]bool, len(q.requests))
	for _, i := range places {
		gone[i] = true
		taken = append(taken, q.requests[i])
	}
	left := 0
	for i := range q.requests {
		if r := &q.requests[i]; gone[i] || !r.isWanted() {
			q.held.remove(r)
		} else {
			q.requests[left] = *r
			left++
		}
	}
	q.requests = slices.Delete(q.requests, left, len(q.requests))
	return taken
}

func commandsIn(requests []request) []catalog.Command {
	commands := make([]catalog.Command, len(requests))
	for i, r := range requests {
		commands[i] = r.Command
	}
	return commands
}

// settle gives requests their results, and returns those that have none.
func settle(requests []request, results map[catalog.CommandID]catalog.Result) []request {
	return slices.DeleteFunc(requests, func(r request) bool {
		result, known := results[r.ID]
		if known {
			r.result <- result
		}
		return known
	})
}

// queuePromised queues the commands that a leader of 62376a93 has left in raft (catalog/promised.go). No caller waits for them.
func (q *queue) queuePromised(commands []catalog.Command) {
	if len(commands) == 0 {
		return
	}
	q.mu.Lock()
	queued := make(map[catalog.CommandID]bool, len(q.requests)) // as by an earlier judge
	for _, r := range q.requests {
		queued[r.ID] = true
	}
	q.mu.Unlock()
	var requests []request
	for _, c := range commands {
		if !queued[c.ID] {
			r := newRequest(context.Background(), c, laneOf(c, 1), new(uint64))
			r.need = patient
			requests = append(requests, r)
		}
	}
	q.putBack(requests)
}
