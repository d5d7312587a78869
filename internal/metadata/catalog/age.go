package catalog

// A version is dated by the bucket's clock. If that is behind its writer's, either may be the wrong one, and a lifecycle
// rule must not take the version early once it is put right. So its age then counts from its writer's time, which it keeps
// in Attributes.Born.

import (
	"maps"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// AgeFrom has the version that the command makes, if any, count its age from a later time than it was dated with.
func (c *Command) AgeFrom(later time.Time) {
	switch op := c.Op.(type) {
	case Put:
		op.Version.Born = later
		c.Op = op
	case Copy:
		op.Source.Attributes.Born = later
		c.Op = op
	case Complete:
		op.Version.Born = later
		c.Op = op
	case Rename: // which brings no attributes
		c.Op = op.dated(later)
	}
}

// bornHeader keeps Born among the stored headers, where release 62376a93 can read it and pass it on. No client can set it.
const bornHeader = "Mayfly-Born"

func codeHeaders(c *codec.Coder, a *object.Attributes) {
	if !c.Reading() && !a.Born.IsZero() {
		headers := map[string]string{bornHeader: a.Born.UTC().Format(time.RFC3339Nano)}
		maps.Copy(headers, a.Headers)
		c.Table(&headers)
		return
	}
	c.Table(&a.Headers)
	if text, found := a.Headers[bornHeader]; found && c.Reading() {
		delete(a.Headers, bornHeader)
		var err error
		if a.Born, err = time.Parse(time.RFC3339Nano, text); err != nil {
			c.Fail()
		}
	}
}
