package sandbox

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"mayfly/lab/cluster/zones"
)

// The store keeps its instances' bytes in their zone, so no cluster shows that this count can rise.
func TestOnlyBytesThatLeaveTheInstancesZoneAreCounted(t *testing.T) {
	const size = 10_000
	for gatewaysZone, want := range map[zones.Zone]int64{0: 0, 1: 2 * size} {
		gateway, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer gateway.Close()
		go func() {
			if echo, err := gateway.Accept(); err == nil {
				defer echo.Close()
				_, _ = io.Copy(echo, echo) // the instance's read shows a failure
			}
		}()
		card := runningCard(testBandwidth)
		card.zones = new(zones.Map)
		card.zones.SetCount(2)
		card.zones.Place(netip.MustParseAddrPort(gateway.Addr().String()), gatewaysZone)

		flow, err := card.Dial(t.Context(), "tcp", gateway.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer flow.Close()
		if _, err = flow.Write(random(size)); err == nil {
			_, err = io.ReadFull(flow, make([]byte, size))
		}
		if got := card.zones.Crossed.Load(); err != nil || got != want {
			t.Errorf("to %v, %d bytes were counted, and not %d: %v", gatewaysZone, got, want, err)
		}
	}
}
