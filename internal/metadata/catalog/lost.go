package catalog

// A catalog may serve although a part of its checkpoint is lost. A command that needs one of those records cannot be
// judged, and must not keep the others in its entry from being so.

import (
	"errors"
	"fmt"
)

// ErrUnreadable is a KV's error for records that it will not be able to read soon. It fails at once when asked again.
var ErrUnreadable = errors.New("some records cannot be read")

// UnjudgedError is Decide's error if a command turns out to need such records only when it has begun to change others.
type UnjudgedError struct {
	Verdict // is its answer, and is in no entry
	cause   error
}

func (e UnjudgedError) Error() string { return fmt.Sprint("a command cannot be judged: ", e.cause) }

// unjudged is the result of such a command. It may have taken effect before, since its receipt may be among the lost.
func (s *state) unjudged() Result { return Result{Expired: true, Entry: s.head.Number + 1} }

// fetchReadable is fetchFor, but marks the commands whose records are lost, and reads for the others.
func (s *state) fetchReadable(commands []preparedCommand) {
	if s.fetchFor(commands); !errors.Is(s.err, ErrUnreadable) {
		return
	}
	s.err = nil
	clear(s.stored) // in which the keys that were not read count as absent
	if len(commands) == 1 {
		commands[0].unreadable = true
		return
	}
	s.fetchReadable(commands[:len(commands)/2])
	s.fetchReadable(commands[len(commands)/2:])
}

// judgeReadable is judge, for a command that fetchReadable has seen.
func (s *state) judgeReadable(h preparedCommand) Result {
	if h.unreadable {
		return s.unjudged()
	}
	result := s.judge(h)
	if errors.Is(s.err, ErrUnreadable) {
		s.err = UnjudgedError{Verdict{h.ID, s.unjudged()}, s.err}
	}
	return result
}
