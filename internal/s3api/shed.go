package s3api

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/datapath/overload"
	"mayfly/internal/protocol"
)

// leastShed is the shortest transfer that a full gateway refuses. A shorter one costs little more than its refusal.
const leastShed = 256 << 10

// errShed is a full gateway's refusal. A flood gets thousands a second, so only the access log records them.
var errShed = fmt.Errorf("the gateway is full: %w", s3err.GetAPIError(s3err.ErrSlowDown))

// shedTemplate is the XML of errShed, with shedMark in place of the request's id.
var shedTemplate = errorDocument(s3err.GetAPIError(s3err.ErrSlowDown), shedMark)

const shedMark = "@"

// shedDocument spares a flood the encoder, which allocates a sixth of all that a refusal does.
func shedDocument(requestID string) []byte {
	return bytes.Replace(shedTemplate, []byte(shedMark), []byte(requestID), 1)
}

// enter waits for the request's turn, or answers SlowDown at once.
func (c *call) enter() error {
	if c.isAgentCall {
		if c.r.URL.Path != protocol.ResumePath {
			return nil // an agent must stay in touch with a full gateway
		}
		return c.takeMemory(true)
	}
	begun := c.continuesWork()
	if err := c.takeMemory(begun); err != nil {
		return err
	}
	if c.config.Enter != nil {
		if c.leavePlace = c.config.Enter(c.ctx, !c.isRead(), begun); c.leavePlace == nil {
			return errShed
		}
	}
	return nil
}

// givePlaceUp lets another request enter. What is left of this one is a transfer, which takes turns at the cores.
func (c *exchange) givePlaceUp() {
	if c.leavePlace != nil {
		c.leavePlace()
	}
}

// continuesWork reports whether a client's request is a part of work that has begun.
func (c *exchange) continuesWork() bool {
	return c.query.Has("uploadId") || c.header(protocol.RepeatHeader) != ""
}

// takeMemory counts the request against the memory limit until leave, or answers SlowDown.
func (c *exchange) takeMemory(begun bool) error {
	memory := c.memory
	if memory == nil {
		return nil
	}
	user := fair.UserOf(c.ctx)
	if admitted := memory.Enter(user, begun); !admitted {
		return c.refuseForMemory()
	}
	c.counted = &user
	return nil
}

// countTwice doubles the price of a client's request until it ends, or answers SlowDown.
func (c *exchange) countTwice() error {
	if c.counted == nil || c.isAgentCall { // a resumed read long outlasts its ticket's bytes
		return nil
	}
	memory, user := c.memory, *c.counted
	if admitted := memory.Enter(user, c.continuesWork()); !admitted {
		return c.refuseForMemory()
	}
	context.AfterFunc(c.r.Context(), func() { memory.Leave(user) })
	return nil
}

func (c *exchange) refuseForMemory() error {
	connlimit.DropStalled(c.r)   // so that the retry finds room
	c.set("Connection", "close") // which takes memory too
	return errShed
}

func (c *exchange) leave() {
	c.givePlaceUp()
	if c.counted != nil {
		c.memory.Leave(*c.counted)
	}
}

// shed waits until the gateway has credit for the caller's transfer, or answers SlowDown, before any byte has moved.
func (c *call) shed(t overload.Transfer) error {
	if t.Bytes < leastShed {
		return nil
	}
	c.givePlaceUp()
	if c.config.Sheds != nil && c.config.Sheds(c.ctx, t) {
		return errShed
	}
	return nil
}

// shedRead is shed for a read. A range that does not start at the object's first byte counts as part of a download that
// has begun. Refusing a first range wastes little, whereas refusing a later one may waste all that the client has got.
// A read that can go to the bucket is never refused.
func (c *call) shedRead(part span) error {
	if c.maySpill(part.length) && c.ticketHolder() != "" {
		return nil
	}
	return c.shed(overload.Transfer{Bytes: part.length, Begun: part.offset > 0})
}

// shedWrite is shed for a write. An upload in parts is refused when it is created, rather than half way.
func (c *call) shedWrite() error {
	t := overload.Transfer{Write: true, Begun: c.served.Operation == "UploadPart", InAgent: c.header(protocol.AskHeader) != ""}
	switch c.served.Operation {
	case "CreateMultipartUpload":
		t.Bytes = leastShed
	case "PutObject", "UploadPart":
		promise, _ := c.promise() // whoever reads the body refuses a bad one
		t.Bytes = promise.Size
	}
	return c.shed(t)
}

// mayAwaitDrain is for a write that has been sent errShed. It reports whether the rest of its body must be read, so
// that a client which sends everything before it listens gets that answer. Reading every such body took half of a full gateway's time.
func (c *call) mayAwaitDrain() bool {
	if c.header(protocol.AskHeader) != "" {
		return false // an agent listens while it sends
	}
	// A client that listens, as Go's SDK does, soon closes its socket, but its kernel goes on sending the megabytes that
	// it holds. A closed socket answers any further byte with a reset, and other clients ignore what follows the answer.
	time.Sleep(protocol.HangUpTime)
	_, err := c.conn.Write([]byte("\r\n"))
	return err == nil
}
