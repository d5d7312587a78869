package ownership

import (
	"fmt"
	"slices"
	"testing"

	"mayfly/internal/stripe"
)

func named(gateways int) (roster []Gateway) {
	for i := range gateways {
		roster = append(roster, Gateway{Name: fmt.Sprint("gateway-", i)})
	}
	return roster
}

// shareOf returns the part of all positions for which something holds.
func shareOf(holds func(stripe.Position) bool) float64 {
	n := 0
	for p := range stripe.Positions {
		if holds(stripe.Position(p)) {
			n++
		}
	}
	return float64(n) / stripe.Positions
}

func TestHomesAreEvenAndMostlyAtTheOwnerAndFewMove(t *testing.T) {
	for _, c := range []struct {
		shards, gateways     int
		leastLocal, mostMove float64
	}{{1, 2, 0.5, 0}, {1, 5, 0.19, 0.35}, {8, 5, 0.84, 0.35}, {14, 8, 0.88, 0.3}, {40, 18, 0.9, 0.2}, {53, 24, 0.9, 0.2}, {157, 72, 0.9, 0.12}} {
		roster := named(c.gateways)
		s := Share(c.shards, roster)
		positions, owned := map[Gateway]int{}, map[Gateway]int{}
		for _, h := range s.Homes {
			positions[h.Gateway] += h.To - h.From
			if stripe.Position(h.From).Shard(c.shards) != h.Shard || stripe.Position(h.To-1).Shard(c.shards) != h.Shard {
				t.Errorf("%+v reaches beyond its shard", h)
			}
		}
		for _, g := range s.Owners {
			owned[g]++
		}
		for _, g := range roster {
			load, extra := float64(positions[g]*c.gateways)/stripe.Positions, owned[g]-c.shards/c.gateways
			if load < 0.99 || load > 1.01 || extra < 0 || extra > 1 {
				t.Errorf("%+v: %s has %.2f times its share, and %d shards", c, g.Name, load, owned[g])
			}
		}
		local := shareOf(func(p stripe.Position) bool { return s.HomeOf(p) == s.Owners[p.Shard(c.shards)] })
		var moved float64 // between survivors, on average over the first few deaths
		deaths := min(5, c.gateways)
		for i := range deaths {
			after := Share(c.shards, slices.Delete(slices.Clone(roster), i, i+1))
			moved += shareOf(func(p stripe.Position) bool { return s.HomeOf(p) != roster[i] && s.HomeOf(p) != after.HomeOf(p) }) / float64(deaths)
		}
		t.Logf("%d shards, %d gateways: %.0f %% at the owner, %.2f homes a shard, %.0f %% move needlessly",
			c.shards, c.gateways, 100*local, float64(len(s.Homes))/float64(c.shards), 100*moved)
		if local < c.leastLocal || moved > c.mostMove || len(s.Homes) >= c.shards+2*c.gateways {
			t.Errorf("%+v: that is too much", c)
		}
	}
}

func TestOnlyWillingGatewaysAreHomes(t *testing.T) {
	roster := []Gateway{{Name: "a", Draining: true}, {Name: "b", Dead: true}, {Name: "c"}}
	for gateways, want := range map[int]string{2: "", 3: "c"} {
		s := Share(3, roster[:gateways])
		if shareOf(func(p stripe.Position) bool { return s.HomeOf(p).Name == want }) != 1 {
			t.Errorf("the homes are %+v, want only %q", s.Homes, want)
		}
	}
}
