package s3api

// This file serves a write that an agent sends again, after another gateway has failed it. See store/repeat.go.

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// repeated returns how long ago the agent got the request, and the id of an earlier try. Both are zero for a first one.
func (c *call) repeated() (held time.Duration, id string) {
	text, id, _ := strings.Cut(c.header(protocol.RepeatHeader), " ")
	milliseconds, _ := strconv.ParseUint(text, 10, 32) // a malformed number counts as 0
	return time.Duration(milliseconds) * time.Millisecond, id
}

// recallEarlierTry comes before anything of a change is judged.
func (c *call) recallEarlierTry() error {
	if c.link != nil && c.header(protocol.RepeatHeader) != "" {
		return fmt.Errorf("%w: a change of a linked bucket cannot be repeated safely", object.ErrUnavailable)
	}
	_, text := c.repeated()
	if text == "" {
		return nil
	}
	id, ok := catalog.ParseCommandID(text)
	if !ok {
		return errInvalidArgument(protocol.RepeatHeader, text, "That is not the id of a write.")
	}
	tookEffect, err := c.change.Repeat(c.ctx, id)
	if err == nil && !tookEffect && c.served.Operation != "DeleteObjects" { // whose other keys may have been deleted
		c.set(protocol.UnmadeHeader, "1")
	}
	return err
}
