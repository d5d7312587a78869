package border

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/cluster/zones"
)

// poll is how often a flow that is cut off looks whether it still is.
const poll = 20 * time.Millisecond

// flow is one connection from a client in one zone to a server in another.
type flow struct {
	zones    *zones.Map
	from, to zones.Zone

	dialled chan struct{} // closed once one of the next two is set
	server  *net.TCPConn
	dialErr error
}

func (f *flow) severed() bool { return f.zones.Severs(f.from, f.to) }

// awaitOpen blocks while the flow is cut off. It is false if ctx ends first.
func (f *flow) awaitOpen(ctx context.Context) bool {
	for f.severed() && ctx.Err() == nil {
		sleep.For(ctx, poll)
	}
	return ctx.Err() == nil
}

func (f *flow) dialEndsWithin(limit time.Duration) bool {
	select {
	case <-f.dialled:
		return true
	case <-time.After(limit):
		return false
	}
}

func (f *flow) refusedWithin(limit time.Duration) bool {
	return f.dialEndsWithin(limit) && errors.Is(f.dialErr, unix.ECONNREFUSED)
}

func (f *flow) closeServer() {
	<-f.dialled
	if f.server != nil {
		f.server.Close()
	}
}

// carry relays both ways, until both have ended.
func (f *flow) carry(ctx context.Context, client *net.TCPConn) {
	defer client.Close()
	for !f.dialEndsWithin(poll) {
		if network.HungUp(client) {
			return // on a real network it would never have connected, so nothing of it may arrive
		}
	}
	if f.dialErr != nil {
		reset(client)
		return
	}
	defer context.AfterFunc(ctx, func() { client.Close(); f.server.Close() })()
	hold(zones.RoundTrip) // for the handshake
	var directions sync.WaitGroup
	directions.Go(func() { f.pump(ctx, f.server, client) })
	f.pump(ctx, client, f.server)
	directions.Wait()
}

// pump carries one direction. Not even its end crosses a cut.
func (f *flow) pump(ctx context.Context, to, from *net.TCPConn) {
	socket, err := from.SyscallConn()
	if err != nil {
		return
	}
	for {
		waited, err := zones.AwaitBytes(socket)
		if waited {
			hold(zones.RoundTrip / 2)
		}
		switch {
		case !f.awaitOpen(ctx):
			return
		case err == io.EOF:
			to.CloseWrite()
			return
		case err != nil:
			reset(to)
			return
		}
		var unread int
		socket.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
		f.zones.Crossed.Add(int64(unread)) // first, so that whoever has the bytes finds them counted
		// Between TCP sockets this is splice, which copies no byte.
		if _, err := io.CopyN(to, from, int64(unread)); err != nil {
			return // the other direction still delivers what was sent before the reset
		}
	}
}

func reset(conn *net.TCPConn) {
	conn.SetLinger(0)
	conn.Close()
}

// hold sleeps in the kernel, because an idle Go program rounds its timers up to a millisecond.
func hold(length time.Duration) {
	left := unix.NsecToTimespec(int64(length) * slowmotion.Factor)
	for err := error(unix.EINTR); err == unix.EINTR; {
		err = unix.Nanosleep(&left, &left)
	}
}
