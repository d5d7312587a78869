//go:build !linux

package network

import "net"

// LimitUnsent does nothing on this system.
func LimitUnsent(net.Conn, int) {}

// LimitIncoming does nothing on this system.
func LimitIncoming(net.Conn) {}
