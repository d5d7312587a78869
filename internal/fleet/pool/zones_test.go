package pool_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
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

func TestStripesLoadedFromOtherZonesDisplaceLittleUntilTheyAreRead(t *testing.T) {
	const own = 250 // of about 290 that fit
	w := filled(t, pool.Fleet{MaxInstances: 20, InstanceMemory: 256 << 20}, own)
	load := func(i int) stripe.Stripe {
		s := pooltest.Stripe("elsewhere", i, 10)
		w.pool.Expect(w.now(), s)
		w.put(s, w.place(s, fleet.Loaded))
		w.advance(10 * time.Millisecond)
		return s
	}
	wanted := load(0)
	w.read(wanted)
	var latest stripe.Stripe
	for i := range 2 * own {
		latest = load(1 + i)
	}
	holds := func(s stripe.Stripe) bool { return w.pool.Stat(w.now(), s).Columns >= int(s.Data) }
	kept := 0
	for i := range own {
		if holds(pooltest.Stripe("data", i, 10)) {
			kept++
		}
	}
	if kept != own || !holds(wanted) || !holds(latest) || holds(pooltest.Stripe("elsewhere", 1, 10)) {
		t.Errorf("%d of the zone's %d stripes are left; the one that was read: %t; the latest: %t", kept, own, holds(wanted), holds(latest))
	}
}
