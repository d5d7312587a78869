// Package trace accounts for where one read's time goes.
//
// A read has many fetches under way at once, so adding up their durations would say
// nothing about the client's wait. A trace counts only the time in which the read
// itself stood still, and charges it to whatever the bytes that it needed next were
// waiting for. The phases of a trace therefore add up to no more than the request took.
//
// It only observes: nothing in the store depends on it.
package trace

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// Phase is something that a read can wait for.
type Phase int

const (
	// Lookup is the catalog read that resolves the key.
	Lookup Phase = iota
	// Queue is the wait for memory or for a turn in the gateway.
	Queue
	// Locate is the call that asks a shard's owner who holds a stripe.
	Locate
	// Peer is another gateway passing on what it has, or is fetching.
	Peer
	// Wake lasts until enough of a stripe's holders are awake.
	Wake
	// Transfer is the holders sending, and the gateway checking and decoding.
	Transfer
	// Bucket begins when a fetch first asks the bucket.
	Bucket
	// Link is the wait for a turn at the gateway's outgoing link.
	Link
	// Send is the client taking the bytes.
	Send
	// Phases is the number of phases.
	Phases
)

func (p Phase) String() string {
	return [Phases]string{"lookup", "queue", "locate", "peer", "wake", "transfer", "bucket", "link", "send"}[p]
}

// Trace is the time that one request has waited in each phase.
type Trace [Phases]time.Duration

// Source is where a gateway got some bytes.
type Source int

const (
	// FromGateway is its own memory or another gateway's: the cache, new data, or a fetch that another read had begun.
	FromGateway Source = iota
	FromInstances
	FromBucket
)

// Sources are bytes by Source.
type Sources [FromBucket + 1]int64

// Total is their sum.
func (s Sources) Total() int64 { return s[FromGateway] + s[FromInstances] + s[FromBucket] }

// Read is the account of one request. It is for one goroutine. A nil Read records nothing.
type Read struct {
	Waits Trace
	Sent  Sources
}

type contextKey struct{}

// NewContext returns a context that carries t.
func NewContext(ctx context.Context, t *Read) context.Context {
	return context.WithValue(ctx, contextKey{}, t)
}

// FromContext returns the trace of the request that ctx belongs to, or nil.
func FromContext(ctx context.Context) *Read {
	t, _ := ctx.Value(contextKey{}).(*Read)
	return t
}

// Since charges the time from began until now to a phase.
func (t *Read) Since(began time.Time, p Phase) {
	if t != nil {
		t.Waits[p] += time.Since(began)
	}
}

// Send counts bytes that the request has sent.
func (t *Read) Send(from Sources) {
	if t != nil {
		for source, bytes := range from {
			t.Sent[source] += bytes
		}
	}
}

// Waited charges the time between from and to, in which the request waited for a
// fetch, to the phases that the fetch was in.
func (t *Read) Waited(fetch *Timeline, from, to time.Time) {
	if t == nil {
		return
	}
	fetch.mu.Lock()
	defer fetch.mu.Unlock()
	for p := Bucket; p > Queue && to.After(from); p-- {
		began := fetch.began[p]
		if began.IsZero() || began.After(to) {
			continue
		}
		if began.Before(from) {
			began = from
		}
		t.Waits[p] += to.Sub(began)
		to = began
	}
	t.Waits[Queue] += to.Sub(from)
}

// LogValue lists the phases by name.
func (t Trace) LogValue() slog.Value {
	var phases []slog.Attr
	for p, waited := range t {
		phases = append(phases, slog.Duration(Phase(p).String(), waited.Round(100*time.Microsecond)))
	}
	return slog.GroupValue(phases...)
}

// Timeline records when one fetch, which several reads may share, entered each
// phase. The zero value is a fetch that is still in the queue.
type Timeline struct {
	mu    sync.Mutex
	began [Phases]time.Time
}

// Enter notes the start of a phase, unless it has been entered before.
func (l *Timeline) Enter(p Phase, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.began[p].IsZero() {
		l.began[p] = now
	}
}
