// Package nonblock makes TCP connections cheaper to read and write. It changes nothing on the wire,
// and deadlines, closing and errors work as they do on any connection.
//
// The problem: Go's sockets never block in the kernel, but the standard library announces each read
// and write to the runtime as a call that might. That wakes the runtime's monitor thread, which then
// looks every 20 µs, and gives the caller's processor to another thread whenever a call has lasted
// from one look to the next. Copying a chunk does last that long. On a virtual machine all that
// waking takes about a tenth of a gateway's or an instance's processor time.
//
// A Conn makes the same system calls without announcing them. The price is that a goroutine cannot be
// preempted during one, which lasts at most as long as it takes to fill the socket's buffer.
//
// Because those calls never wait, a large one can also take a turn at the cores, if the Conn is given a
// line for that. Package turns says why.
//
// See journal/instance-processor-time.md.
package nonblock

import (
	"context"
	"net"

	"mayfly/internal/base/turns"
)

// Stopwatch adds up stretches of time.
type Stopwatch interface {
	Start()
	Stop()
}

// Dial opens an outgoing connection.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer returns a Dial that wraps the connections of another.
func Dialer(dial Dial) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return Wrap(conn, nil), err
	}
}

// Listener returns a listener that wraps the connections of another.
func Listener(inner net.Listener, cores *turns.Line) net.Listener { return listener{inner, cores} }

type listener struct {
	net.Listener
	cores *turns.Line
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Wrap(conn, l.cores), err
}
