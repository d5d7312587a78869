//go:build !linux

package s3api

import "net"

func limitUnsent(net.Conn, int) {}
