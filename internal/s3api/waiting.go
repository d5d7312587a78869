package s3api

// This file finds out whether a write's client is still waiting for its answer, which the store
// asks before each commit (store.Client).
//
// An agent is asked, on the request's own connection, and only its reply counts. A client that
// comes directly is asked through its TCP (network.HeadStart). Where a proxy or a forked child
// answers in its place, the request itself may still tell: see origin.go.

import (
	"errors"
	"io"
	"net/http"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
)

var (
	errUnfinished = errors.New("it has not sent its whole request")
	errNoReply    = errors.New("its agent did not reply")
)

// askClient returns nil if the client is still waiting. It reads what is left of the request's body, so call it only
// once that is no longer needed. An agent is sent the header with the question.
func (c *exchange) askClient(header http.Header) error {
	if c.header(protocol.AskHeader) != "" {
		return c.askAgent(header)
	}
	if err := c.sendProbe(); err != nil {
		return err
	}
	return network.AwaitAcknowledgement(c.conn.Socket(), c.stallLimit/3)
}

// sendProbe sends something for the client's TCP to acknowledge.
func (c *exchange) sendProbe() error {
	c.interim.Lock()
	defer c.interim.Unlock()
	if c.keptAlive {
		if _, err := io.WriteString(c.w, " "); err != nil {
			return err
		}
		return c.body.Control.Flush()
	}
	if err := c.finishBody(); err != nil {
		return err
	}
	return c.conn.SendAhead(c.r)
}

// finishBody reads the rest of the request's body, which must be done before its client is asked. Some handlers, such
// as a DELETE's, never read it.
func (c *exchange) finishBody() error {
	c.body.Discard(time.Now().Add(c.stallLimit))
	if c.body.Err() != io.EOF {
		return errors.Join(errUnfinished, c.body.Err())
	}
	return nil
}

// askAgent must not be called again for a request once it has failed, or the late reply to one
// question could pass for the reply to the next. The store ends a write at that error.
func (c *exchange) askAgent(header http.Header) error {
	replied, err := c.sendQuestion(header)
	if err != nil {
		return err
	}
	select {
	case <-replied:
		return nil
	case <-c.ctx.Done():
		return network.ErrHungUp
	case <-time.After(c.stallLimit / 3):
		return errNoReply
	}
}

func (c *exchange) sendQuestion(header http.Header) (replied <-chan struct{}, err error) {
	c.interim.Lock()
	defer c.interim.Unlock()
	if c.keptAlive {
		replied = c.conn.ExpectReply()
		if _, err := c.w.Write([]byte{protocol.Waiting}); err != nil {
			return nil, err
		}
		return replied, c.body.Control.Flush()
	}
	if err := c.finishBody(); err != nil {
		return nil, err
	}
	replied = c.conn.ExpectReply()
	c.sendInterim(http.StatusProcessing, header)
	return replied, nil
}
