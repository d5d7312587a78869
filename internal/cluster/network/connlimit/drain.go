package connlimit

// This file ends a server without failing a request.
//
// http.Server.Shutdown closes a connection as soon as it is idle. A busy client has its next request
// on the way just then, and cannot tell whether that was carried out. So here a client is told to leave
// with its next answer, and connections are closed only once none has been used for a while.

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	// lastCall is how long a connection must have been idle for its client to count as resting.
	lastCall   = 500 * time.Millisecond
	drainCheck = 10 * time.Millisecond
)

// Run is Serve until ctx ends. It then closes the listener, lets requests finish for up to
// drainLimit, and closes the server. It reports whether any request was cut off.
func Run(ctx context.Context, server *http.Server, inner net.Listener, limit int, drainLimit time.Duration) (cutOff bool, err error) {
	defer server.Close()
	l := prepare(server, inner, limit)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return false, err
	case <-ctx.Done():
	}
	l.draining.Store(true)
	l.Close()
	<-failed // no connection is added from here on
	for deadline := time.Now().Add(drainLimit); l.inUse(); time.Sleep(drainCheck) {
		if time.Now().After(deadline) {
			return true, nil
		}
	}
	return false, nil
}

// Watch says that a request only keeps in touch with the server. Its connection stays open
// to the end of a drain, and does not prolong it. Call it before the answer begins.
func Watch(w http.ResponseWriter, r *http.Request) {
	c := connOf(r)
	c.watching.Store(true)
	if c.listener.draining.Load() {
		w.Header().Del("Connection")
	}
}

// inUse reports whether a request is under way, or is likely to be on its way.
func (l *listener) inUse() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.open {
		resting := c.line == &l.waiting && time.Since(c.joined) >= lastCall
		if !resting && !c.watching.Load() {
			return true
		}
	}
	return false
}
