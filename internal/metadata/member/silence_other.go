//go:build !linux

package member

import (
	"net"
	"time"
)

func limitSilence(net.Conn, time.Duration) {}
