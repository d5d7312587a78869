package gateway

import (
	"cmp"
	"strings"
	"testing"
)

func TestMistakesWithZonesAreNamed(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for _, c := range []struct{ zone, zones, want string }{
		{"a", "a,b,a", "names a twice"},
		{"a", "a,b c", `"b c" is not a name`},
		{"a", "a,", `"" is not a name`},
		{"c", "a,b", "not among --zones a,b"},
		{"", "a,b", "give --zone"},
	} {
		config := Config{Zone: c.zone, Functions: FunctionFlags{Zones: strings.Split(c.zones, ",")}}
		_, err := config.findZone(t.Context())
		if err = cmp.Or(config.Functions.CheckZones(), err); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("--zone %q --zones %q: %v", c.zone, c.zones, err)
		}
	}
	if zone, err := (Config{Zone: "a"}).findZone(t.Context()); zone != "" || err != nil {
		t.Errorf("without --zones, a gateway would use the fleet of %q (%v)", zone, err)
	}
}
