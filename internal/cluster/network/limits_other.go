//go:build !linux

package network

import (
	"net"
	"time"
)

// ResendSoon does nothing on this system.
func ResendSoon(net.Conn) (undo func()) { return func() {} }

// LimitResending does nothing on this system.
func LimitResending(net.Conn, time.Duration) {}

// HoldBack does nothing on this system.
func HoldBack(net.Conn) (release func()) { return func() {} }

// Unsent is not known on this system.
func Unsent(net.Conn) int { return 0 }

// LimitUnsent does nothing on this system.
func LimitUnsent(net.Conn, int) {}

// LimitUnread does nothing on this system.
func LimitUnread(net.Conn) {}

// LimitIncoming does nothing on this system.
func LimitIncoming(net.Conn) {}

// LimitWindow does nothing on this system.
func LimitWindow(net.Conn, int) {}
