package ownership

// How the gateways of one zone share its work.
//
// Every stripe has a home: the gateway at which its readers meet, and which alone talks to the
// instances that hold it. If that is also the owner of the stripe's shard, a read asks no other
// gateway where the chunks are, and an instance needs one socket. But whole shards would load the
// gateways unevenly, and a small fleet has only one. So:
//
//  1. Each gateway owns the same number of shards, and is the home of all their stripes.
//  2. The shards that are left over get one owner each. That owner is the home of only a part
//     of the shard, and the other parts go to the gateways that own no leftover.
//
// For example, three gateways have four shards. Each owns one, and A owns the fourth too.
// A, B and C are each the home of a third of that one, so B and C ask A about a quarter of their stripes.
// See journal/homes.md.

import (
	"cmp"
	"hash/fnv"
	"slices"
	"sort"

	"mayfly/internal/stripe"
)

// Sharing is who should do what in one zone. It is empty if no gateway is willing.
type Sharing struct {
	Owners []Gateway // by the shard's number within the zone
	Homes  []Home    // in order; together they have every position
}

// Home is a range of positions within one shard, and the gateway that is their home.
type Home struct {
	From, To int // To is excluded
	Shard    int
	Gateway  Gateway
}

// HomeOf returns the home of a position, or the zero Gateway if there is none.
func (s Sharing) HomeOf(p stripe.Position) Gateway {
	if len(s.Homes) == 0 {
		return Gateway{}
	}
	return s.Homes[sort.Search(len(s.Homes), func(i int) bool { return int(p) < s.Homes[i].To })].Gateway
}

// Share shares a zone's shards between its gateways. Those who agree on the roster agree on the result.
func Share(shards int, roster []Gateway) Sharing {
	s := Sharing{Owners: make([]Gateway, shards)}
	willing := slices.DeleteFunc(slices.Clone(roster), func(g Gateway) bool { return g.Draining || g.Dead })
	if len(willing) == 0 {
		return s
	}
	slices.SortFunc(willing, func(a, b Gateway) int { return cmp.Compare(a.Name, b.Name) })
	owners, leftover := match(shards, willing)

	// A leftover shard is cut into one part for each gateway, and each gateway gets one part for each leftover.
	parts, due := len(willing), shards%len(willing)
	ownsLeftover := make([]bool, len(willing))
	for shard, owner := range owners {
		ownsLeftover[owner] = ownsLeftover[owner] || leftover[shard]
	}
	var takers []int // of the parts that owners do not keep
	for g, owns := range ownsLeftover {
		if !owns {
			takers = append(takers, slices.Repeat([]int{g}, due)...)
		}
	}
	for shard, owner := range owners {
		s.Owners[shard] = willing[owner]
		for part := range parts {
			home := owner
			if leftover[shard] && part >= due {
				home = takers[0]
				takers = takers[1:]
			}
			done, all := shard*parts+part+1, shards*parts
			s.extend((done*stripe.Positions+all-1)/all, shard, willing[home])
		}
	}
	return s
}

// extend gives the next positions, up to end, to a gateway.
func (s *Sharing) extend(end, shard int, g Gateway) {
	from := 0
	if len(s.Homes) > 0 {
		last := &s.Homes[len(s.Homes)-1]
		if last.Shard == shard && last.Gateway == g {
			last.To = end
			return
		}
		from = last.To
	}
	s.Homes = append(s.Homes, Home{From: from, To: end, Shard: shard, Gateway: g})
}

// match gives each shard an owner, as an index into gateways, and says which shards were left over.
// Pairs of a shard and a gateway are taken in the order of their hashes, as in rendezvous hashing,
// so a change of gateways moves few shards.
func match(shards int, gateways []Gateway) (owners []int, leftover []bool) {
	type pair struct {
		rank           uint64
		shard, gateway int
	}
	pairs := make([]pair, 0, shards*len(gateways))
	for i, g := range gateways {
		for shard := range shards {
			pairs = append(pairs, pair{rank(g, shard), shard, i})
		}
	}
	slices.SortFunc(pairs, func(a, b pair) int { return cmp.Compare(b.rank, a.rank) })

	owners = slices.Repeat([]int{-1}, shards)
	leftover = make([]bool, shards)
	load := make([]int, len(gateways))
	even := shards / len(gateways)
	for _, most := range []int{even, even + 1} {
		for _, p := range pairs {
			if owners[p.shard] < 0 && load[p.gateway] < most {
				owners[p.shard] = p.gateway
				leftover[p.shard] = most > even
				load[p.gateway]++
			}
		}
	}
	return owners, leftover
}

func rank(g Gateway, shard int) uint64 {
	name := fnv.New64a()
	name.Write([]byte(g.Name))
	h := name.Sum64() + uint64(shard+1)*0x9e3779b97f4a7c15
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}
