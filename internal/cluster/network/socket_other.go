//go:build !linux

package network

import "syscall"

func choosePortLate(_, _ string, _ syscall.RawConn) error { return nil }

func skipPacing(syscall.RawConn) error { return nil }

// Queued is 0, since only Linux is asked.
func Queued(syscall.Conn) int { return 0 }
