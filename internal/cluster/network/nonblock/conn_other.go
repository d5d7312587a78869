//go:build !linux

package nonblock

import (
	"io"
	"net"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
)

// Wrap returns the connection as it is: only Linux allows system calls that bypass its C library.
func Wrap(conn net.Conn, _ *turns.Line) net.Conn { return conn }

// WrapDialled is Wrap.
func WrapDialled(conn net.Conn, _ *turns.Line) net.Conn { return conn }

// ReadFull is io.ReadFull.
func ReadFull(conn net.Conn, p []byte) (int, error) { return io.ReadFull(conn, p) }

// TryWrite writes nothing here.
func TryWrite(net.Conn, []byte) int { return 0 }

// AwaitsCores is never so here.
func AwaitsCores(net.Conn) bool { return false }

// ReadInTurns only calls use.
func ReadInTurns(_ net.Conn, _ Stopwatch, use func()) { use() }

// Charge does nothing here.
func Charge(net.Conn, fair.User) {}
