package pool_test

import (
	"slices"
	"strings"
	"testing"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

func TestEachZoneHasAnEqualPartOfTheFunctionsAndAShardForEveryStripe(t *testing.T) {
	f := pool.Fleet{MaxInstances: 5000, Zones: []string{"a", "b", "c"}}
	names := map[string]bool{}
	for zone, name := range f.Zones {
		slots := f.SlotsOf(zone)
		if len(slots) < 1666 || len(slots) > 1667 {
			t.Errorf("zone %s has %d functions", name, len(slots))
		}
		for _, slot := range slots {
			function := f.Function("mayfly", slot)
			names[function] = true
			if !strings.HasPrefix(function, "mayfly-"+name+"-") {
				t.Fatalf("zone %s has %s", name, function)
			}
		}
		used := map[int]bool{}
		for index := range uint32(8) {
			shard := f.ShardOf(stripe.ID{Content: stripe.ContentID{7}, Index: index}, zone)
			if used[shard] || !slices.Contains(f.ShardsOf(zone), shard) {
				t.Errorf("zone %s keeps stripe %d in shard %d, after %v", name, index, shard, used)
			}
			used[shard] = true
		}
	}
	if len(names) != 5000 {
		t.Errorf("%d different functions", len(names))
	}
}

func TestAFleetWithoutZonesKeepsItsFunctionsNames(t *testing.T) {
	f := pool.Fleet{MaxInstances: 5000}
	slots := f.Slots()
	if first, last := f.Function("mayfly", slots[0]), f.Function("mayfly", slots[4999]); first != "mayfly-0-0" || last != "mayfly-39-124" {
		t.Errorf("the functions run from %s to %s", first, last)
	}
}
