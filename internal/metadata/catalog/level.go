package catalog

// The level says which builds can read a catalog's records. Every entry, head and manifest carries it, so it also marks
// a backup, which has no epoch record to give its format. It never goes back, and a build that knows only a lower
// level refuses the store. No level may change the layout of an entry or a manifest, or that refusal could not read it.
//
//	0  format 7, whose judges may have had no names (nameless.go)
//	1  format 7
//	2  format 8
//
// A leader's judge puts its own level into its first entry. The rebuild before that has mended what level 0 may have left.

import (
	"fmt"

	"mayfly/internal/object"
)

// Level is the one that this build writes, and the highest that it can serve.
const Level = 2

// ErrLaterLevel is the answer of a catalog whose level is above Level.
var ErrLaterLevel = fmt.Errorf("%w: the store has been upgraded, and needs a later version of Mayfly than this one", object.ErrUnavailable)

// CheckLevel fails if this build cannot read the records of a level.
func CheckLevel(level uint64) error {
	if level > Level {
		return fmt.Errorf("%w: it has level %d, and this version knows level %d", ErrLaterLevel, level, Level)
	}
	return nil
}
