package pool

import (
	"testing"
	"time"
)

// Shards that have saved up join one after another, and each spends all it may.
func TestShardsThatJoinAStormKeepEverySecondWithinTheBudget(t *testing.T) {
	const tick, perSecond = 10 * time.Millisecond, 100
	fleet := Fleet{MaxInstances: 5000}
	var pools []*Pool
	for shard := range fleet.Shards() {
		pools = append(pools, &Pool{budget: newBudget(fleet.Shard(shard))})
	}
	spent, inSecond, most := make([]int, 30*perSecond), 0, 0
	for i := range spent {
		joined := pools[:min(1+i/70, len(pools))]
		for _, p := range joined {
			if p.now = time.Minute + time.Duration(i)*tick; i%25 == 0 {
				p.Share(len(joined))
			}
			for ; p.budget.has(p.now, 1); spent[i]++ {
				p.budget.spend(1)
			}
		}
		if inSecond += spent[i]; i >= perSecond {
			inSecond -= spent[i-perSecond]
		}
		most = max(most, inSecond)
	}
	if most > DefaultRecoveryReads || inSecond < DefaultRecoveryReads*3/4 {
		t.Errorf("%d requests in the busiest second, and %d in the last, for a budget of %d", most, inSecond, DefaultRecoveryReads)
	}
}

// One shard has the whole budget when a storm wakes all the others. Nobody hears of that for half a second.
func TestAStormThatMeetsALoneShardStaysWithinTheBudget(t *testing.T) {
	const tick, perSecond, storm, heard = 10 * time.Millisecond, 100, 550, 600
	fleet := Fleet{MaxInstances: 5000}
	var pools []*Pool
	for shard := range fleet.Shards() {
		pools = append(pools, &Pool{budget: newBudget(fleet.Shard(shard))})
	}
	pools[0].Share(1)
	spent, inSecond, most := make([]int, 10*perSecond), 0, 0
	for i := range spent {
		for n, p := range pools {
			p.now = time.Minute + time.Duration(i)*tick
			if i == heard {
				p.Share(len(pools))
			}
			for ; (n == 0 || i >= storm) && p.budget.has(p.now, 1); spent[i]++ {
				p.budget.spend(1)
			}
		}
		inSecond += spent[i]
		if i >= perSecond {
			inSecond -= spent[i-perSecond]
		}
		most = max(most, inSecond)
	}
	if most > DefaultRecoveryReads || inSecond < DefaultRecoveryReads*3/4 {
		t.Errorf("%d requests in the busiest second, and %d in the last, for a budget of %d", most, inSecond, DefaultRecoveryReads)
	}
}
