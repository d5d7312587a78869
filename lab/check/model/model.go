// Package model says what one key may do, and has Porcupine search for an
// order of a history's operations that agrees with it and with real time.
//
// A write of unknown fate may land at any later time, or never. Giving it an
// endless interval would double the search with each such write, and an outage
// leaves dozens on a key. Instead its call only makes it pending, and pending
// writes land just before an operation whose answer cannot be explained without
// them. That loses no history: a landing which nothing sees before the next
// write might as well not have happened.
package model

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/anishathalye/porcupine"

	"mayfly/lab/check/history"
)

// test is something that an answer, or a condition, says of the key's version.
type test struct {
	is      relation
	version history.Version
	offset  int64
}

type relation string

const (
	anything        relation = ""
	exactly         relation = "is"
	holding         relation = "holds"
	notHolding      relation = "does not hold"
	holdingOrAbsent relation = "is absent or holds"
	present         relation = "exists"
	endingBy        relation = "ends by"
)

func (t test) passes(v history.Version) bool {
	switch t.is {
	case exactly:
		return v == t.version
	case holding:
		return v.Content == t.version.Content
	case notHolding:
		return v.Content != t.version.Content
	case holdingOrAbsent:
		return v.Content == t.version.Content || !v.Exists()
	case present:
		return v.Exists()
	case endingBy:
		return v.Exists() && v.Content.Size() <= t.offset
	}
	return true
}

// wantsAbsence reports whether only a key that is absent passes.
func (t test) wantsAbsence() bool {
	return (t.is == exactly || t.is == holding) && t.version == history.Version{}
}

func (t test) String() string {
	switch t.is {
	case anything, present:
		return string(t.is)
	case exactly:
		return fmt.Sprint(t.is, " ", t.version)
	case endingBy:
		return fmt.Sprint(t.is, " ", t.offset)
	}
	return fmt.Sprint(t.is, " ", t.version.Content)
}

// step is one operation as one key sees it: atomically, test passes and then,
// if it writes, the key holds next.
type step struct {
	test   test
	writes bool
	next   history.Version
}

// event is a step in the history. If doubtful, it only becomes pending, as
// number index among the key's doubtful steps.
type event struct {
	step
	doubtful bool
	index    int
	op       *history.Op
}

func (e event) String() string {
	text := fmt.Sprintf("%s %v", e.op.Kind, e.test)
	if e.writes {
		text += fmt.Sprintf(" → %v", e.next)
	}
	if e.doubtful {
		text += " (fate unknown)"
	}
	return text
}

// state is comparable, so that Porcupine can tell where it has been.
type state struct {
	version history.Version
	pending string // a set of indexes, as the bytes of a big.Int
}

func (s state) withPending(index int, bit uint) state {
	set := new(big.Int).SetBytes([]byte(s.pending))
	s.pending = string(set.SetBit(set, index, bit).Bytes())
	return s
}

// register is the model of one key, given its writes of unknown fate.
type register struct{ doubtful []step }

func (r register) model() porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init:              func() []any { return []any{state{}} },
		Step:              func(s, input, _ any) []any { return r.apply(s.(state), input.(event)) },
		DescribeOperation: func(input, _ any) string { return input.(event).String() },
		DescribeState:     func(s any) string { return s.(state).version.String() },
	}
	return model.ToModel()
}

// apply returns every state that can follow s when e happens.
func (r register) apply(s state, e event) []any {
	if e.doubtful {
		return []any{s.withPending(e.index, 1)}
	}
	var after []any
	for _, before := range r.explain(s, e.test, nil) {
		if e.writes {
			before.version = e.next
		}
		after = append(after, before)
	}
	return after
}

// explain returns the states that pass t and that s reaches by landing as few
// pending writes as it must. It has come through the versions in path.
func (r register) explain(s state, t test, path []history.Version) []state {
	if t.passes(s.version) {
		return []state{s}
	}
	if expired, found := r.expire(s); found && t.wantsAbsence() {
		return []state{expired}
	}
	var found []state
	var tried []step
	pending, further := new(big.Int).SetBytes([]byte(s.pending)), append(path, s.version)
	for i, write := range r.doubtful {
		if pending.Bit(i) == 0 || !write.test.passes(s.version) || slices.Contains(tried, write) {
			continue
		}
		// A write that could have landed earlier, or that leads back, makes a detour.
		if slices.ContainsFunc(path, write.test.passes) || slices.Contains(further, write.next) {
			continue
		}
		tried = append(tried, write)
		landed := s.withPending(i, 0)
		landed.version = write.next
		found = append(found, r.explain(landed, t, further)...)
	}
	return found
}

// expire lands the expiry of the version that s holds, if that is pending.
//
// Where an answer says that the key is absent, no other way there need be tried. An expiry names
// one version, which never returns, so it is of no use later. Every other way ends at the same
// absence, and only uses up more pending writes. Trying each failed PUT and its expiry as well
// would multiply the states by their number at every such answer.
func (r register) expire(s state) (expired state, found bool) {
	if !s.version.Exists() {
		return s, false
	}
	pending := new(big.Int).SetBytes([]byte(s.pending))
	for i, write := range r.doubtful {
		if write == expiryOf(s.version) && pending.Bit(i) == 1 {
			return state{pending: s.withPending(i, 0).pending}, true
		}
	}
	return s, false
}

func expiryOf(v history.Version) step {
	return step{test: test{is: exactly, version: v}, writes: true}
}
