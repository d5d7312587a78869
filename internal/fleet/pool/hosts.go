package pool

// The instances of one host die together, so a stripe's chunks go to distinct hosts, and where
// those are too few, evenly to all. This comes before the rules of deal.go, which choose within it.

import (
	"cmp"
	"slices"

	"mayfly/internal/fleet/wire"
)

func (in *instance) host() wire.HostID { return in.id.Boot.Host() }

// acrossHosts has deal pick n of the open instances for chunks of e, or fewer if too few are ready.
// It leaves a chunk for later rather than put it on a fuller host than that of a busy instance.
func (p *Pool) acrossHosts(e *entry, open []*instance, n int, busy func(*instance) bool, deal func([]*instance, int) []*instance) (chosen []*instance) {
	if len(open) == 0 || open[0].host() == 0 { // on Lambda
		return deal(slices.DeleteFunc(open, busy), n)
	}
	chunks := map[wire.HostID]int{}
	for _, c := range e.copies {
		if !c.on.retiring {
			chunks[c.on.host()]++
		}
	}
	open = p.inOrderOfTurn(e, open)
	for len(chosen) < n && len(open) > 0 {
		layer := oneOfEachEmptiest(open, chunks, busy)
		if len(layer) == 0 {
			break
		}
		for _, in := range deal(layer, n-len(chosen)) {
			chosen = append(chosen, in)
			chunks[in.host()]++
		}
		open = slices.DeleteFunc(open, func(in *instance) bool { return slices.Contains(chosen, in) })
	}
	return chosen
}

// inOrderOfTurn returns a copy of open, with those first that deal would pick first.
func (p *Pool) inOrderOfTurn(e *entry, open []*instance) []*instance {
	open = slices.Clone(open)
	p.rng.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
	ofObject := p.dealer.roundOf(e.stripe.ID.Content)
	slices.SortStableFunc(open, func(a, b *instance) int {
		return cmp.Or(turns(ofObject, a)-turns(ofObject, b), turns(&p.dealer.round, a)-turns(&p.dealer.round, b))
	})
	return open
}

func turns(round *slotSet, in *instance) int {
	if round.has(in) {
		return 1
	}
	return 0
}

// oneOfEachEmptiest returns the first open instance that is not busy, of each host that has the fewest chunks.
func oneOfEachEmptiest(open []*instance, chunks map[wire.HostID]int, busy func(*instance) bool) (layer []*instance) {
	fewest := chunks[open[0].host()]
	for _, in := range open {
		fewest = min(fewest, chunks[in.host()])
	}
	seen := map[wire.HostID]bool{}
	for _, in := range open {
		if chunks[in.host()] == fewest && !seen[in.host()] && !busy(in) {
			seen[in.host()] = true
			layer = append(layer, in)
		}
	}
	return layer
}

// widenToHosts adds old instances with room to the young candidates for e, if those are on fewer hosts than e has columns.
func (p *Pool) widenToHosts(e *entry, young []*instance) []*instance {
	if len(young) == 0 || young[0].host() == 0 {
		return young
	}
	covered := map[wire.HostID]bool{}
	for _, c := range e.copies {
		covered[c.on.host()] = true
	}
	for _, in := range young {
		covered[in.host()] = true
	}
	for in := range p.instances {
		if len(covered) < p.cfg.columns(e.stripe) && !covered[in.host()] && in.usable() && in.room() >= e.size {
			covered[in.host()] = true
			young = append(young, in)
		}
	}
	return young
}
