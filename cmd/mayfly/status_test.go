package main

import (
	"strings"
	"testing"

	"mayfly/internal/admin/status"
)

func TestStatusDoesNotGiveLostStripesAsAShareOfTheReadableOnes(t *testing.T) {
	var out strings.Builder
	printFleet(&out, status.Fleet{Degraded: 1333})
	if want := "0 stripes can be read from memory, 1333 are below full redundancy"; !strings.Contains(out.String(), want) {
		t.Errorf("it says:\n%s", out.String())
	}
}

func TestStatusDoesNotCallAGatewayHealthyBeforeItIsReady(t *testing.T) {
	for state, want := range map[string]string{"ready": "no problem found", "not ready": "not known yet"} {
		var out strings.Builder
		printHealth(&out, status.Cluster{Gateways: []status.Gateway{{State: state}}})
		if !strings.Contains(out.String(), want) {
			t.Errorf("of a gateway that is %s, it says: %s", state, out.String())
		}
	}
}
