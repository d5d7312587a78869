//go:build !linux

package etcdnode

import (
	"net"
	"time"
)

func limitSilence(net.Conn, time.Duration) {}
