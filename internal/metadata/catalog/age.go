package catalog

// A version is dated by the bucket's clock. If that is far behind its writer's, either may be the wrong one, and a lifecycle
// rule must not take the version early once it is put right. So its age then counts from its writer's time, which it keeps
// in Completed.

import (
	"time"

	"mayfly/internal/metadata/catalog/codec"
)

// AgeFrom has the version that the command makes, if any, count its age from a later time than it was dated with.
func (c *Command) AgeFrom(later time.Time) {
	switch op := c.Op.(type) {
	case Put:
		op.Version.Completed = later
		c.Op = op
	case Copy:
		op.completed = later
		c.Op = agedCopy{op}
	case Complete:
		c.Op = op.dated(later)
	case Rename:
		c.Op = op.dated(later)
	}
}

// agedCopy is a kind of its own on the wire, so that every other Copy is one that release 62376a93 can read.
type agedCopy struct{ Copy }

func (o agedCopy) code(c *codec.Coder) Op {
	o.Copy = o.Copy.code(c).(Copy)
	c.Time(&o.completed)
	return o
}
