//go:build !linux

package network

import "net"

// HungUp cannot tell on this system, so a hang-up shows only when the connection is read.
func HungUp(net.Conn) bool { return false }

// delivered cannot tell on this system.
func delivered(net.Conn) bool { return true }
