package link

import (
	"errors"
	"slices"

	"mayfly/internal/fleet/wire"
)

// A caller names a function, and the platform picks the copy. When another copy than
// ours takes an invocation, there are two explanations, and that one answer does not
// tell them apart:
//
//   - Our instance is dead, and the platform has started an empty successor.
//   - Our instance lives beside a duplicate, and calls land on either at random.
//
// Nothing that a copy does can remove it. If it exits, Lambda resets it and goes on
// calling it. So the other copy only says who it is, and we invoke again. Beside one
// duplicate, "other, other, ours" is a usual run, and proves that there are two copies.
// A long run of others means death. So does one other after our instance has closed its
// socket, which is how about half of all deaths are found.

// A run is long once it has missesPerCopy invocations for each other copy in it. However
// many duplicates a live instance has, such a run comes at most once in 4,096 times. A false
// death costs a refill, never an answer. See journal/platform-as-documented.md.
const missesPerCopy = 12

// errOtherCopy means that an invocation missed the instance, which may still be alive.
var errOtherCopy = errors.New("another copy took the invocation")

// invocationHistory is the record of where one instance's invocations have landed. It spans the
// visits of many readers, because each of them leaves as soon as parity will do.
type invocationHistory struct {
	misses     int         // in a row
	others     []wire.Boot // the copies that took them
	duplicated bool        // the instance has answered after another copy did
	// uncounted is how many of the others no gateway had met before. They count as wrong
	// copies only if the instance answers again, since otherwise they are its successors.
	uncounted int64
}

// onOther returns errOtherCopy, or ErrGone once the instance must be taken for dead.
func (l *invocationHistory) onOther(other wire.Boot, hungUp bool) error {
	l.misses++
	if !slices.Contains(l.others, other) {
		l.others = append(l.others, other)
	}
	if l.misses < missesPerCopy*len(l.others) && !hungUp {
		return errOtherCopy
	}
	// The probe that follows a reader's report must gather evidence of its own.
	*l = invocationHistory{duplicated: l.duplicated}
	return ErrGone
}

// onOurs notes a sign of life from the instance itself, and returns how many new duplicates that proves.
func (l *invocationHistory) onOurs() (duplicates int64) {
	duplicates = l.uncounted
	*l = invocationHistory{duplicated: l.duplicated || l.misses > 0}
	return duplicates
}
