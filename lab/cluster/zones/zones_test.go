package zones

import "testing"

func TestTheZoneOfAName(t *testing.T) {
	var m Map
	if zone := m.OfName("mayfly-zone-2-0-7"); zone != 0 {
		t.Errorf("with one zone, a function is in %v", zone)
	}
	m.SetCount(3)
	for name, want := range map[string]Zone{
		"gateway-4": 1, "catalog-2": 2, "mayfly-5-0": 0, "mayfly-0-127": 1,
		"mayfly-zone-2-0-7": 2, "mayfly-zone-0-1-1": 0, "zone-1": 1, "mayfly-probe": 0, "mayfly-zone-a-2": 2, "": 0,
	} {
		if zone := m.OfName(name); zone != want {
			t.Errorf("%q is in %v, want %v", name, zone, want)
		}
	}
}
