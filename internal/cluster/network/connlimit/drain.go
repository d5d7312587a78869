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
	// holdLimit is how long TooLate keeps a request waiting for the server's end. An SDK's three tries then span a drain.
	holdLimit = 15 * time.Second
	// unwindLimit is how long handlers get to notice that they have been cut off, and to log that.
	unwindLimit = 2 * time.Second
)

// Run is Serve until ctx ends. It then closes the listener, lets requests finish for up to
// drainLimit, and closes the server. It reports whether any request was cut off.
// If memory is bounded, the server must have a ReadHeaderTimeout and an IdleTimeout.
func Run(ctx context.Context, server *http.Server, inner net.Listener, limit int, memory Memory, drainLimit time.Duration) (cutOff bool, err error) {
	l := prepare(server, inner, limit)
	l.memory = memory
	if memory.Room > 0 {
		l.startParking(server)
	}
	return l.run(ctx, server, func() {
		l.closePort()
		waitWhile(drainLimit, func() bool { return l.has((*conn).inUse) })
	})
}

// RunAlone is Run for a server whose clients have no other, and whose successor may start only once it has ended. So it
// keeps its port open for as long as it has requests to wait for, unless a successor asks for that (YieldPort).
//
//  1. While requests from before the stop are under way, it serves as usual.
//  2. While it waits for those that it took meanwhile, and for the last request of each connection from before the
//     stop, it begins no long transfer on a later connection (TooLate), or it might never end.
//  3. While it finishes the rest, it begins nothing (Ending). If one of those is slow, it goes back to step 2 for it, once.
//  4. It closes its port.
//
// Each request has drainLimit, from the stop or from its own start. The whole takes twice that at most.
func RunAlone(ctx context.Context, server *http.Server, inner net.Listener, limit int, drainLimit time.Duration) (cutOff bool, err error) {
	l := prepare(server, inner, limit)
	return l.run(ctx, server, func() {
		stopped := time.Now()
		await := func(which func(*conn) bool) {
			waitWhile(2*drainLimit-time.Since(stopped), func() bool {
				return l.has(func(c *conn) bool {
					overdue := time.Since(stopped) >= drainLimit && c.servesSince(time.Now().Add(-drainLimit))
					return which(c) && !overdue
				})
			})
		}
		await(func(c *conn) bool { return c.servesSince(stopped) })
		l.finishing.Store(true)
		finishing := time.Now()
		await(func(c *conn) bool { return c.servesSince(finishing) || !c.late && c.inUse() })
		l.ending.Store(true)
		slow := waitWhile(lastCall, func() bool { return l.has((*conn).working) })
		if again := time.Now(); slow && again.Sub(stopped) < drainLimit {
			l.ending.Store(false)
			await(func(c *conn) bool { return c.working() && c.servesSince(again) })
			l.ending.Store(true)
		}
		await((*conn).working)
		l.closePort()
		await((*conn).inUse)
	})
}

// run serves until ctx ends, calls drain, and cuts off what is left.
func (l *listener) run(ctx context.Context, server *http.Server, drain func()) (cutOff bool, err error) {
	defer func() {
		l.cut.Store(true)
		server.Close()
		waitWhile(unwindLimit, func() bool { return l.handlers.Load() > 0 })
	}()
	var failure error
	go func() {
		defer close(l.portClosed)
		failure = server.Serve(l)
	}()
	select {
	case <-l.portClosed:
		return false, failure
	case <-ctx.Done():
	}
	l.draining.Store(true) // clients connect anew, and so find a successor if there is one
	drain()
	return l.has((*conn).inUse), nil
}

// closePort returns once no more connections are added.
func (l *listener) closePort() {
	l.Close()
	<-l.portClosed
}

// YieldPort closes the port of r's server if that is stopping, and reports whether it is.
func YieldPort(r *http.Request) bool {
	l := connOf(r).listener
	if !l.draining.Load() {
		return false
	}
	l.yielded.Store(true)
	l.closePort()
	return true
}

// TooLate reports whether a long transfer must be left to the server's successor. If so it first waits for
// the server's end, or for holdLimit, so that the client does not use up its tries in vain.
func TooLate(r *http.Request) bool {
	c := connOf(r)
	return c.putOff(r.Context(), func() bool { return c.late && c.beganInFinish.Load() || c.listener.ending.Load() })
}

// Ending is TooLate for any other request.
func Ending(r *http.Request) bool {
	c := connOf(r)
	return c.putOff(r.Context(), c.listener.ending.Load)
}

// putOff holds a request for as long as it must wait, and reports whether it must be refused.
func (c *conn) putOff(ctx context.Context, mustWait func() bool) bool {
	for began := time.Now(); ; {
		c.held.Store(false)                           // first, so that a drain waits for a request that goes on
		if !mustWait() || c.listener.yielded.Load() { // then nobody waits for this server to end
			return false
		}
		c.held.Store(true)
		select {
		case <-c.listener.portClosed:
			return !c.listener.yielded.Load()
		case <-time.After(drainCheck):
		}
		if ctx.Err() != nil || time.Since(began) >= holdLimit {
			return true
		}
	}
}

func waitWhile(limit time.Duration, holds func() bool) (timedOut bool) {
	for deadline := time.Now().Add(limit); holds(); time.Sleep(drainCheck) {
		if !time.Now().Before(deadline) {
			return true
		}
	}
	return false
}

// has reports whether an open connection matches.
func (l *listener) has(matches func(*conn) bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for c := range l.open {
		if matches(c) {
			return true
		}
	}
	return false
}

// servesSince reports whether a request is under way that began before then.
func (c *conn) servesSince(then time.Time) bool {
	return c.serving.Load() && c.began.Load().Before(then)
}

// working reports whether a request is under way that has not been put off.
func (c *conn) working() bool { return c.serving.Load() && !c.held.Load() }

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

// inUse reports whether a request is under way, or is likely to be on its way. The caller holds the listener's lock.
func (c *conn) inUse() bool {
	idle := c.line == &c.listener.waiting || c.line == &c.listener.parked
	resting := idle && time.Since(c.joined) >= lastCall
	return !resting && !c.watching.Load()
}
