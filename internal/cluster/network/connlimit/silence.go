package connlimit

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// leastSilence is how long a client must have kept a request waiting before it loses its place.
	leastSilence = 2 * time.Second
	// stalledAfter is the same for DropStalled, which looks at every connection, and so rests after a search in vain.
	stalledAfter = 10 * time.Second
	searchRest   = 100 * time.Millisecond
	// leastProgress ends a sender's silence. A trickle does not.
	leastProgress = 4 << 10
)

// Silence measures how long a client has kept one direction of its connection waiting.
// The zero value is ready for use.
type Silence struct {
	since atomic.Int64 // in Unix nanoseconds, or 0 while nothing waits
}

// Begin is called before a wait for the client.
func (s *Silence) Begin() { s.resume(0) }

// End is called after it, and returns how long the silence has lasted.
func (s *Silence) End() time.Duration { return lasted(s.since.Swap(0), time.Now()) }

func (s *Silence) resume(earlier time.Duration) { s.since.Store(time.Now().Add(-earlier).UnixNano()) }

func lasted(since int64, now time.Time) time.Duration {
	return time.Duration(now.UnixNano() - cmp.Or(since, now.UnixNano()))
}

// writesItself is a socket whose bodies do not pass through Write, so that it must measure its own silence.
type writesItself interface{ Writing() *Silence }

// readBody reads during a request. Time in which the server was not reading is no silence of the client's.
func (c *conn) readBody(p []byte) (int, error) {
	if len(p) == 1 { // net/http always has such a read waiting, to notice a hang-up
		return c.Conn.Read(p)
	}
	c.reading.resume(c.waited)
	n, err := c.Conn.Read(p)
	c.waited = c.reading.End()
	c.progress += n
	if c.progress >= leastProgress {
		c.progress = 0
		c.waited = 0
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Begin()
	defer c.writing.End()
	return c.Conn.Write(p)
}

// longestSilent returns the request that has waited longest for its client, if that is longer than least.
func (l *listener) longestSilent(least time.Duration) (found *conn) {
	now := time.Now()
	longest := least
	for c := range l.open {
		silence := max(lasted(c.reading.since.Load(), now), lasted(c.writing.since.Load(), now))
		if silence > longest {
			found = c
			longest = silence
		}
	}
	return found
}

// DropStalled closes the connection of one request whose client has stalled, if r's server has any. It is for a server
// that has room for r's connection, but not for r.
func DropStalled(r *http.Request) {
	if loser := connOf(r).listener.forgetStalled(); loser != nil {
		loser.socket().Close()
	}
}

func (l *listener) forgetStalled() (loser *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.searched) < searchRest {
		return nil
	}
	loser = l.longestSilent(stalledAfter)
	if loser == nil {
		l.searched = time.Now()
		return nil
	}
	l.forget(loser)
	return loser
}
