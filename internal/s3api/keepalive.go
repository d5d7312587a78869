package s3api

import (
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"

	"mayfly/internal/protocol"
)

// keepAlive covers a long copy, in which the client has nothing to send or to
// receive. As S3 does, it answers 200 once a third of the stall limit has passed
// since the given time, and then sends spaces. The result, or the error, follows in the body.
// An agent does that for its client itself, so that it can repeat the copy on another gateway.
//
// Until stop has returned, nothing but sendQuestion may touch the answer.
func (c *exchange) keepAlive(since time.Time) (stop func()) {
	stopped := make(chan struct{})
	var running sync.WaitGroup
	period := c.stallLimit / 3
	first := period - time.Since(since)
	running.Go(func() {
		beat := time.NewTimer(first)
		defer beat.Stop()
		for {
			select {
			case <-beat.C:
				beat.Reset(period)
				c.sendKeepAlive()
			case <-stopped:
				return
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}

// sendKeepAlive ignores errors: a client that has left cancels the call.
func (c *exchange) sendKeepAlive() {
	c.interim.Lock()
	defer c.interim.Unlock()
	if c.header(protocol.WorkingHeader) != "" {
		c.sendInterim(protocol.StatusWorking, c.w.Header().Clone())
		return
	}
	filler := " "
	if !c.keptAlive {
		c.set("Content-Type", "application/xml")
		c.begin(http.StatusOK)
		c.keptAlive = true
		filler = xml.Header // no space may come before the declaration
	}
	n, _ := io.WriteString(c.w, filler)
	c.served.BytesOut += int64(n)
	_ = c.body.Control.Flush()
}

// conclude ends an answer that was kept alive. It is reported with the status
// that it would have had, so that a late failure counts as one.
func (c *exchange) conclude(status int, document []byte) {
	n, _ := c.w.Write(protocol.LateDocument(status, document))
	c.served.Status = status
	c.served.BytesOut += int64(n)
}
