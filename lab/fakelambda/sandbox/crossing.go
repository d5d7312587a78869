package sandbox

import (
	"net/netip"
	"syscall"
	"time"

	"mayfly/lab/cluster/zones"
)

// crossing is the part of a conn that leads to another zone.
type crossing struct {
	to     zones.Zone
	socket syscall.RawConn
}

// crossingTo returns nil unless the address is in another zone.
func (c *Card) crossingTo(address string) *crossing {
	target, err := netip.ParseAddrPort(address)
	if c.zones == nil || err != nil {
		return nil
	}
	if to := c.zones.OfAddress(target); zones.Differ(c.zone, to) {
		return &crossing{to: to}
	}
	return nil
}

// cut reports whether the instance, or a zone at either end of the flow, is cut off.
func (c *conn) cut() bool {
	return c.card.row.Cut.Load() || c.crossing != nil && c.card.zones.Severs(c.card.zone, c.crossing.to)
}

// readSocket adds a border's whole round trip to what comes in, since to delay what goes out would hold up its writer.
func (c *conn) readSocket(p []byte) (int, error) {
	if c.crossing != nil {
		waited, err := zones.AwaitBytes(c.crossing.socket)
		if err != nil {
			return 0, err
		}
		if waited {
			time.Sleep(zones.RoundTrip)
		}
	}
	return c.Conn.Read(p)
}

func (c *conn) countIfCrossing(bytes int64) {
	if c.crossing != nil {
		c.card.zones.Crossed.Add(bytes)
	}
}
