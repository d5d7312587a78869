// Package ownership decides which gateway should own which shard of the pool, and
// which is the home of which stripe (share.go).
//
// A shard changes hands only by a compare-and-swap on its claim in the catalog, and
// the revision of that swap is the new owner's term. So terms only rise, whatever
// is decided here. What this package adds is that, once gateways agree on who is
// alive, every shard gets one owner, the shards are evenly spread, and nothing
// moves any more.
//
// A shard is taken only from an owner that seems dead. A live owner gives it away,
// and only to a gateway that answers, so one that is half cut off cannot make a
// shard go back and forth.
//
// The package does no I/O and reads no clock. A Table is not safe for concurrent use.
package ownership

import (
	"slices"
	"time"

	"mayfly/internal/fleet/wire"
)

const (
	// newcomerGrace covers an owner whose claim is seen before its roster entry.
	newcomerGrace = time.Second
	// rebuildGrace lets owners renew their claims in a catalog that was rebuilt.
	// They alone still know which instances hold data.
	rebuildGrace = 2 * time.Second
)

// Claim is a shard's record in the catalog. The zero value is no claim.
type Claim struct {
	Owner   string // a gateway's name
	Address string // where it takes calls
	// Epoch and Term are the catalog's epoch and the revision of the claim.
	Epoch, Term uint64
}

// Generation is below every generation that the claim's owner issues, and above
// every one that earlier owners did.
func (c Claim) Generation() wire.Generation { return wire.Generation{Epoch: c.Epoch, Term: c.Term} }

// After reports whether c was made later than d.
func (c Claim) After(d Claim) bool { return c.Generation().Compare(d.Generation()) > 0 }

// Reading is all claims, as of one revision of the catalog.
type Reading struct {
	Epoch, Revision uint64
	Claims          map[int]Claim
}

// Gateway is one that the roster lists.
type Gateway struct {
	Name, Address string
	Draining      bool
	// Dead means that its port has refused this gateway, so there is no need to wait for
	// its lease. Those that have not called it still count it as alive.
	Dead bool
}

// Verb is what a move does.
type Verb uint8

const (
	// Take swaps the shard's claim, if it is still Move.Expect, for this
	// gateway's.
	Take Verb = iota
	// Offer asks Move.To to take the shard.
	Offer
	// Yield stops running the shard, which another gateway has taken.
	Yield
)

// Move is something that this gateway should do about a shard.
type Move struct {
	Verb   Verb
	Shard  int
	Expect Claim // zero for no claim
	To     Gateway
}

// Table is what one gateway knows of all claims.
type Table struct {
	self   string
	shards []record
	zone   []int // the shards that this gateway may own

	roster     []Gateway // as it was when successors was worked out
	successors []Gateway // for each of zone
}

type record struct {
	claim   Claim
	lapsed  bool          // the catalog no longer has it
	since   time.Duration // when either was learned
	running Claim         // under which this gateway runs the shard
}

// NewTable returns the table of the gateway named self. Of all the shards, zone lists those of its own zone.
func NewTable(self string, shards int, zone []int) *Table {
	return &Table{self: self, shards: make([]record, shards), zone: zone, successors: make([]Gateway, len(zone))}
}

// Claim returns the latest claim known. It outlives the catalog, so that the last
// owners carry on while there is none.
func (t *Table) Claim(shard int) Claim { return t.shards[shard].claim }

// Learn notes a claim, unless a later one is known, and reports whether it was news.
func (t *Table) Learn(now time.Duration, shard int, c Claim) bool {
	r := &t.shards[shard]
	if !c.After(r.claim) {
		return false
	}
	r.claim = c
	r.lapsed = false
	r.since = now
	return true
}

// Observe notes a reading of the catalog. Readings may arrive in any order.
func (t *Table) Observe(now time.Duration, reading Reading) {
	asOf := Claim{Epoch: reading.Epoch, Term: reading.Revision}
	for shard := range t.shards {
		r := &t.shards[shard]
		if c, ok := reading.Claims[shard]; ok {
			t.Learn(now, shard, c)
		} else if r.claim != (Claim{}) && !r.lapsed && asOf.After(r.claim) {
			r.lapsed = true
			r.since = now
		}
	}
}

// Took notes that a Take succeeded, and that the shard now runs here.
func (t *Table) Took(now time.Duration, shard int, c Claim) {
	t.Learn(now, shard, c)
	t.shards[shard].running = c
}

// Yielded notes that the shard no longer runs here.
func (t *Table) Yielded(shard int) { t.shards[shard].running = Claim{} }

// Plan returns the moves that are due, given the gateways of this one's zone.
//
// While the roster lists a dead gateway, the others may work out different successors, and two could
// pass a shard back and forth. So only a gateway that is draining makes offers meanwhile.
func (t *Table) Plan(now time.Duration, roster []Gateway) []Move {
	var moves []Move
	alive := slices.DeleteFunc(slices.Clone(roster), func(g Gateway) bool { return g.Dead })
	draining := slices.ContainsFunc(roster, func(g Gateway) bool { return g.Name == t.self && g.Draining })
	mayOffer := draining || len(alive) == len(roster)
	if !slices.Equal(roster, t.roster) {
		t.roster = slices.Clone(roster)
		t.successors = Share(len(t.zone), roster).Owners
	}
	for i, shard := range t.zone {
		r := t.shards[shard]
		successor := t.successors[i]
		running := r.running != Claim{}
		take := Move{Verb: Take, Shard: shard, Expect: r.claim}
		if r.lapsed {
			take.Expect = Claim{}
		}
		switch {
		case running && r.claim.Owner != t.self:
			moves = append(moves, Move{Verb: Yield, Shard: shard})
		case r.claim.Owner == t.self && (r.lapsed || r.running != r.claim):
			// The catalog was rebuilt, or this gateway restarted, or the answer to its
			// own swap was lost. What it may have issued is unknown, so: a new term.
			moves = append(moves, take)
		case running && mayOffer && successor.Name != t.self && successor.Name != "":
			moves = append(moves, Move{Verb: Offer, Shard: shard, To: successor})
		case !running && successor.Name == t.self && r.vacant(now, alive):
			moves = append(moves, take)
		}
	}
	return moves
}

func (r record) vacant(now time.Duration, alive []Gateway) bool {
	switch {
	case r.claim == Claim{}:
		return true
	case r.lapsed:
		return now >= r.since+rebuildGrace
	}
	listed := slices.ContainsFunc(alive, func(g Gateway) bool { return g.Name == r.claim.Owner })
	return !listed && now >= r.since+newcomerGrace
}
