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
	// briefRequest is how long a request may have run, and still be expected to end within lastDrain.
	briefRequest = time.Second
	// lastDrain is the least time that a server which is alone gives its last requests. SDKs retry for longer.
	lastDrain = 2 * time.Second
	// unwindLimit is how long handlers get to notice that they have been cut off, and to log that.
	unwindLimit = 2 * time.Second
)

// Run is Serve until ctx ends. It then closes the listener, lets requests finish for up to
// drainLimit, and closes the server. It reports whether any request was cut off.
func Run(ctx context.Context, server *http.Server, inner net.Listener, limit int, drainLimit time.Duration) (cutOff bool, err error) {
	return run(ctx, server, prepare(server, inner, limit), 0, drainLimit)
}

// RunAlone is Run for a server whose clients may have no other, since its successor may start only when it has ended. It
// goes on taking connections while it waits for the requests that were under way, and for any later long one.
func RunAlone(ctx context.Context, server *http.Server, inner net.Listener, limit int, drainLimit time.Duration) (cutOff bool, err error) {
	return run(ctx, server, prepare(server, inner, limit), drainLimit, lastDrain)
}

// run drains for up to whileOpen before it closes the listener, and then for the rest of that time, or whileClosed if that is longer.
func run(ctx context.Context, server *http.Server, l *listener, whileOpen, whileClosed time.Duration) (cutOff bool, err error) {
	defer func() {
		l.cut.Store(true)
		server.Close()
		waitWhile(unwindLimit, func() bool { return l.handlers.Load() > 0 })
	}()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return false, err
	case <-ctx.Done():
	}
	l.draining.Store(true) // clients connect anew, and so find a successor if there is one
	stopped := time.Now()
	waitWhile(whileOpen, func() bool { return l.hasLongRequest(stopped) })
	l.Close()
	<-failed // no connection is added from here on
	return waitWhile(max(whileClosed, whileOpen-time.Since(stopped)), l.inUse), nil
}

func waitWhile(limit time.Duration, holds func() bool) (timedOut bool) {
	for deadline := time.Now().Add(limit); holds(); time.Sleep(drainCheck) {
		if !time.Now().Before(deadline) {
			return true
		}
	}
	return false
}

// hasLongRequest reports whether a request is under way that began before the stop, or is not brief.
func (l *listener) hasLongRequest(stopped time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.open {
		if c.line == nil && (c.began.Load().Before(stopped) || time.Since(*c.began.Load()) > briefRequest) {
			return true
		}
	}
	return false
}

// CutOff reports whether a request has outlasted its server's drain.
func CutOff(r *http.Request) bool { return connOf(r).listener.cut.Load() }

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
