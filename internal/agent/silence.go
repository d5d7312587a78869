package agent

// This file bounds the wait for a write's answer. Probes use other connections, and TCP finds only a dead one,
// so neither notices a proxy that holds an answer back, or stops taking a body.

import (
	"io"
	"time"
)

// silenceLimit is just under the 30 s for which no request may hang. A gateway gives up, or shows life, sooner.
const silenceLimit = 28 * time.Second

// limitSilence fails the reading of an answer unless the gateway sends something in time.
func (c *conn) limitSilence() {
	_ = c.SetReadDeadline(time.Now().Add(silenceLimit)) // a dead connection fails the read
}

func (c *conn) allowSilence() { _ = c.SetReadDeadline(time.Time{}) } // likewise

// promptBody is an answer's body, each read of which has the limit.
type promptBody struct {
	conn *conn
	body io.Reader
}

func (b promptBody) Read(p []byte) (int, error) {
	b.conn.limitSilence()
	return b.body.Read(p)
}

// promptWriter sends a request's body. Each write has the limit.
type promptWriter struct{ conn *conn }

func (w promptWriter) Write(p []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(time.Now().Add(silenceLimit)) // a dead connection fails the write
	defer w.conn.SetWriteDeadline(time.Time{})
	return w.conn.Write(p)
}
