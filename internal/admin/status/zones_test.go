package status

import (
	"testing"

	"mayfly/internal/admin/health"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/ticket"
)

func TestBytesCrossForAnAgentInAnotherZoneOrInAnUnknownOne(t *testing.T) {
	for zone, want := range map[string]float64{"a": 0, "b": 300, "": 200} {
		var m Monitor
		m.latest.Observed.Zones = health.Zones{All: []string{"a", "b", "c"}, Own: "a"}
		m.countCrossing(s3api.Served{Origin: ticket.Origin{User: "ada"}, AgentKey: "ada", Zone: zone, BytesOut: 300})
		if m.current.Crossing != want {
			t.Errorf("for an agent in %q, %v of 300 bytes cross, want %v", zone, m.current.Crossing, want)
		}
	}
}

func TestEveryZoneWantsTheGatewaysOfTheBusiest(t *testing.T) {
	busy := []Gateway{{Zone: "a", Utilisation: 0.8}, {Zone: "a", Utilisation: 0.8}}
	if got, one := gatewaysWanted(append(busy, Gateway{Zone: "b"}), 3), gatewaysWanted(busy, 0); one != 4 || got != 12 {
		t.Errorf("%d gateways are wanted, and %d for the busy zone alone", got, one)
	}
}
