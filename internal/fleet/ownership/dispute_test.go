package ownership

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// At the whole peak, a shard once changed hands 719 times before a dead gateway's lease ran out.
func TestNoShardGoesBackAndForthWhileOnlySomeKnowOfADeath(t *testing.T) {
	const shards = 40
	var all []int
	for shard := range shards {
		all = append(all, shard)
	}
	var roster []Gateway
	for i := range 24 {
		roster = append(roster, Gateway{Name: fmt.Sprint("gateway-", i)})
	}
	// offeredTo returns whom an owner with that view of the roster asks to take a shard, if anyone.
	offeredTo := func(owner string, shard int, view []Gateway) string {
		table := NewTable(owner, shards, all)
		table.Took(0, shard, Claim{Owner: owner, Term: 1})
		for _, m := range table.Plan(time.Minute, view) {
			if m.Verb == Offer {
				return m.To.Name
			}
		}
		return ""
	}
	for victim, dead := range roster {
		informed := slices.Clone(roster)
		informed[victim].Dead = true
		for shard, owner := range Share(shards, roster).Owners {
			if owner == dead {
				continue
			}
			if heir := offeredTo(owner.Name, shard, informed); heir != "" && offeredTo(heir, shard, roster) == owner.Name {
				t.Errorf("with %s dead, %s and %s offer each other shard %d", dead.Name, owner.Name, heir, shard)
			}
		}
	}
}

func TestADrainingGatewayOffersItsShardsThoughAnotherIsDead(t *testing.T) {
	table := NewTable("a", 1, []int{0})
	table.Took(0, 0, Claim{Owner: "a", Term: 1})
	moves := table.Plan(time.Minute, []Gateway{{Name: "a", Draining: true}, {Name: "b", Dead: true}, {Name: "c"}})
	if len(moves) != 1 || moves[0].Verb != Offer || moves[0].To.Name != "c" {
		t.Errorf("the moves are %+v; want one offer to c", moves)
	}
}
