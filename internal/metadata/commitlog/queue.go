package commitlog

import (
	"context"
	"slices"
	"sync"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

const (
	maxQueued      = 20_000
	maxQueuedBytes = 64 << 20
	maxBatchBytes  = 256 << 10 // passed by one command at most
)

// request is a command and the caller who waits for it.
type request struct {
	catalog.Command
	size   int
	need   need
	caller context.Context
	result chan catalog.Result
	entry  *uint64 // may be set before the result is sent
}

func newRequest(caller context.Context, c catalog.Command, entry *uint64) request {
	r := request{Command: c, size: c.Size(), need: urgent, caller: caller, result: make(chan catalog.Result, 1), entry: entry}
	if c.Stage && catalog.BroughtBytes(c.Op) >= patientBytes {
		r.need = patient
	}
	return r
}

// queue holds the requests that are in no entry on its way.
type queue struct {
	wake chan struct{}

	mu       sync.Mutex
	requests []request
	size     int
	losers   losers
}

// submit queues commands and waits for all their results. Of the outcome it fills in only Results and Entries.
func (q *queue) submit(ctx context.Context, commands []catalog.Command) (catalog.Outcome, error) {
	requests := make([]request, len(commands))
	entries := make([]uint64, len(commands))
	for i, c := range commands {
		requests[i] = newRequest(ctx, c, &entries[i])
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
			return catalog.Outcome{}, ctx.Err()
		}
	}
	return catalog.Outcome{Results: results, Entries: entries}, nil
}

// need returns how urgently the queue needs an entry. Requests that must wait for a loser do not count.
func (q *queue) need() need {
	q.mu.Lock()
	defer q.mu.Unlock()
	most := noNeed
	for i := 0; i < len(q.requests) && most < urgent; i++ {
		if r := &q.requests[i]; !q.losers.holdBack(r.Command) {
			most = r.need
		}
	}
	if most != noNeed && (len(q.requests) >= history.MaxCommands || q.size >= maxBatchBytes) {
		return overfull
	}
	return most
}

func (q *queue) add(requests []request) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.requests) >= maxQueued || q.size >= maxQueuedBytes {
		return false
	}
	q.requests = append(q.requests, requests...)
	q.size += sizeOf(requests)
	return true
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
	q.requests = slices.DeleteFunc(slices.Concat(requests, q.requests), func(r request) bool { return r.caller.Err() != nil })
	q.size = sizeOf(q.requests)
}

// take removes the oldest requests that are still wanted and need not wait for a loser, up to the limits.
func (q *queue) take(count, size int) []request {
	q.mu.Lock()
	defer q.mu.Unlock()
	var taken, held []request
	for len(q.requests) > 0 && len(taken) < count && size > 0 {
		r := q.requests[0]
		q.requests[0] = request{}
		q.requests = q.requests[1:]
		switch {
		case r.caller.Err() != nil:
			q.size -= r.size
		case q.losers.holdBack(r.Command):
			held = append(held, r)
		default:
			q.losers.noteRetry(r.Command)
			taken = append(taken, r)
			q.size -= r.size
			size -= r.size
		}
	}
	if len(held) > 0 {
		q.requests = append(held, q.requests...)
	}
	return taken
}

func commandsIn(requests []request) []catalog.Command {
	commands := make([]catalog.Command, len(requests))
	for i, r := range requests {
		commands[i] = r.Command
	}
	return commands
}

func sizeOf(requests []request) (size int) {
	for _, r := range requests {
		size += r.size
	}
	return size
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
