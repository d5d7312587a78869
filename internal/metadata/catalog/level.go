package catalog

// How the catalog changes without a new format, and so without stopping the store.
//
// A change to what an op means needs nothing: whichever build leads judges by its own rules, and all
// others apply the outcome. But a new op, a new layout of a record or a new format of the tables
// would meet nodes that cannot read it. So a build that brings one raises Level, and uses it only where the
// head's Level has got as far. The leader raises that once every node runs such a build (member/level.go).
// It never goes back, and a node of a lower level refuses the store from then on.
//
// No level may change the layout of an entry, a head or a manifest, since those carry the level.

import (
	"fmt"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Level is the highest that this build can serve. From level 1 on, no nameless judge can lead (nameless.go).
const Level = 1

// ErrLaterLevel is the answer of a catalog whose level is above Level.
var ErrLaterLevel = fmt.Errorf("%w: the store has been upgraded, and needs a later version of Mayfly than this one", object.ErrUnavailable)

// CheckLevel fails if this build cannot read the records of a level.
func CheckLevel(level uint64) error {
	if level > Level {
		return fmt.Errorf("%w: it has level %d, and this version knows level %d", ErrLaterLevel, level, Level)
	}
	return nil
}

// RaiseLevel sets the store's level, unless that is higher already.
type RaiseLevel struct{ To uint64 }

func (o RaiseLevel) code(c *codec.Coder) Op { codec.Number(c, &o.To); return o }
func (RaiseLevel) scope() scope             { return scope{} }

func (o RaiseLevel) apply(s *state) error {
	if o.To > Level {
		return object.ErrPreconditionFailed
	}
	s.head.Level = max(s.head.Level, o.To)
	return nil
}
