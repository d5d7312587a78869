package sandbox

// This file is the card of an instance that `mayfly host` runs. It has no cap of its own, and shares its host's link.
// The border between zones needs no help from it, since the instance inherits its host's.

import (
	"sync"
	"sync/atomic"
	"time"

	"mayfly/lab/fakelambda/ledger"
)

// NewHosted returns a card on a host's link of so many bytes a second each way, or without a limit if that is 0.
func NewHosted(row *ledger.Row, totals *ledger.Totals, bandwidth int64, in, out *atomic.Int64) *Card {
	card := &Card{row: row, totals: totals}
	if bandwidth > 0 {
		card.in = &sharedLink{limit: vpc{float64(bandwidth), in}, sleep: newSleep()}
		card.out = &sharedLink{limit: vpc{float64(bandwidth), out}, sleep: newSleep()}
	}
	return card
}

// sharedLink is one direction of a host's link.
type sharedLink struct {
	limit vpc
	turn  sync.Mutex
	sleep func(time.Duration)
}

func (l *sharedLink) take(n int) {
	l.turn.Lock()
	defer l.turn.Unlock()
	if wait := l.limit.reserve(time.Now(), n); wait > 0 {
		l.sleep(wait)
	}
}
