//go:build !linux

package network

import (
	"context"
	"errors"
	"syscall"
)

// PortIsClosed reports whether a connection to address is refused. Only Linux tells whether a firewall did that.
func (n *Network) PortIsClosed(ctx context.Context, address string) bool {
	conn, err := n.Dial(ctx, "tcp", address)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
