package clientconn

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// holds are how long the first attempts at a call wait for their refusals, while each is in step with the one before.
// A client that gives its attempts up, unanswered, signs them its timeout and its backoff apart. No SDK's second backoff
// is as long as the difference between the last two holds, so such a client cannot keep this pace.
var holds = [...]time.Duration{ProvingTime, 4 * ProvingTime, 0}

const (
	// longestBackoff is how soon after a refusal the next attempt must arrive to be in step.
	longestBackoff = time.Second
	refusedCalls   = 10_000
)

// Attempt is one of the numbered tries that an SDK makes at a call.
type Attempt struct {
	Call    uint64 // zero if its client does not name its calls
	Number  uint64
	Signed  int64 // its date, in Unix seconds
	Arrived time.Time

	steps int // Number-1 if every attempt up to this one was in step, and otherwise 0
}

// Hold is how long after its arrival the attempt is to be refused, if it looks late.
func (a Attempt) Hold() time.Duration { return holds[a.steps%len(holds)] }

// IsClockSkew reports whether the call's client has shown that it hears our answers, so that only its clock can be late.
func (a Attempt) IsClockSkew() bool { return a.steps >= len(holds) }

func (a Attempt) lag() int64 { return a.Arrived.Unix() - a.Signed }

// Refusals does for a call what Lag does for a connection, since some clients open a new one after each 503.
// See journal/slow-clocks.md.
type Refusals struct{ last *lru.Cache[uint64, refusal] }

type refusal struct {
	of Attempt
	at time.Time
}

// NewRefusals remembers the latest calls that were refused as late.
func NewRefusals() Refusals {
	last, _ := lru.New[uint64, refusal](refusedCalls) // fails only for a size of 0
	return Refusals{last}
}

// Add notes when an attempt was refused.
func (r Refusals) Add(a Attempt, at time.Time) {
	if a.Call != 0 {
		r.last.Add(a.Call, refusal{a, at})
	}
}

// Follow compares an attempt with its call's last refusal. It is in step if it has the next number, arrived just after
// that refusal, and was signed then too, by its client's clock. A call has one chance, since the long, random backoffs
// of later attempts could match any pace.
func (r Refusals) Follow(a Attempt) Attempt {
	last, known := r.last.Peek(a.Call)
	isNext := known && a.Number == last.of.Number+1 && last.of.Number == uint64(last.of.steps)+1
	backoff := a.Arrived.Sub(last.at)
	waited := time.Duration(a.Signed-last.of.Signed) * time.Second
	signedThen := waited >= last.of.Hold() && a.lag() >= last.of.lag()-1
	if isNext && backoff >= 0 && backoff <= longestBackoff && signedThen {
		a.steps = last.of.steps + 1
	}
	return a
}
