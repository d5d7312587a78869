// Command mayfly-function is the program that runs in each function instance.
// It is a program of its own because it must start quickly.
package main

import (
	"net"

	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/fleet/function"
)

func main() {
	function.Run(nonblock.Dialer(new(net.Dialer).DialContext))
}
