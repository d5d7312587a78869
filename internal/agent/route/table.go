// Package route makes an agent's decisions: which gateways are fit, which one gets
// a request, when to ask a second, when to give up, and how many flows to use.
//
// Every decision here costs time at worst. Whichever gateway is chosen gives a
// right answer or none. The package does no I/O and reads no clock.
package route

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/internal/protocol"
)

// Tick is how often gateways are asked for their status. See journal/agent.md.
const Tick = 500 * time.Millisecond

// These count ticks and not time, so an agent that was itself paused blames nobody.
const (
	// silentTicks is how long a write waits for a silent gateway, if another is ready.
	silentTicks = 4
	// troubledTicks is the same for a gateway that is out of touch with the catalog.
	// It outlasts an election, which a write should sit out.
	troubledTicks = 5
	// falteringTicks takes the place of both for a write that can be repeated, which loses little by leaving too soon.
	falteringTicks = 2
	// aloneTicks shows that a gateway's trouble is its own, and no election: it has answered since another was ready.
	aloneTicks = 2
	// A gateway that returns from such trouble twice within relapseTicks is avoided for probationTicks,
	// which leaves it time to serve within 20 s of its fault's end.
	relapseTicks   = 60
	probationTicks = 20
	// lostTicks leaves time to answer 503 within 10 s.
	lostTicks = 12
	// forgottenTicks is when a silent gateway is dropped. It returns once it is listed again.
	forgottenTicks = 40
	// A gateway that is not ready is probed at each of its first eagerTicks, which outlast
	// an election, and then once in recheckTicks.
	eagerTicks   = 8
	recheckTicks = 4
	// An answer is fresh until the probe after it would be overdue.
	freshTicks = 1
)

// mostOvertaken is how often in a row another gateway must answer sooner, before a write leaves an overdue one. A read
// asks another after the first time.
const mostOvertaken = 2

// informants is how many gateways are probed at every tick, for their news of the others.
const informants = 2

// Table is what an agent knows of the gateways. It is for one goroutine at a time.
//
// Whether a gateway is fit is judged by its own answers, because those tell within a second of
// a pause or a partition, and the lists that gateways give take three. Only probes count against it: if a
// client's request could make a gateway look unfit, one odd request would condemn each of them in turn.
//
// But 5,000 agents cannot all probe 72 gateways twice a second. So a gateway keeps the health
// of its last answer, and a tick probes only:
//
//  1. the informants, whose lists name the gateways that have come, gone or changed. Those are probed at once;
//  2. the gateways that a request is waiting for, or has just failed at. So a request learns
//     of a failure as soon as it would if all were probed;
//  3. the gateways that are not ready;
//  4. one of the others, in turn. Each must hear from the agent now and then to let its leases run out;
//  5. one in each other zone, while the agent's own has none ready.
//
// A zone or the catalog takes many gateways with it when it fails. So an old answer of "ready"
// counts only while some gateway of the same zone has just given that answer too.
//
// Ticks are too slow for a request that waits. So its gateway is also probed in between, and is not ready from the moment
// that it is overdue while another answers. See journal/control-traffic.md and journal/silent-machines.md.
type Table struct {
	// Zone is the agent's own, or empty if that is unknown.
	Zone string

	gateways map[string]*record
	edition  string // of the latest list
	heard    bool   // some gateway has answered since the last tick
}

type record struct {
	address string
	lot     uint64         // random, so that agents choose different informants
	role    *protocol.Role // as last listed
	listed  bool           // in the latest list
	awaited bool           // by a request, since the last tick
	urgent  bool           // likewise, since the last Hasten
	rested  int            // ticks since its last probe, in which another gateway answered
	doubted int            // ticks for which it has not been ready
	alone   int            // the latest of those, in which another was
	idle    int            // ticks since it last acknowledged a write
	// These count down from its last return.
	mayRelapse, probation int
	answers
}

// answers is what a gateway's probes have shown.
type answers struct {
	known   bool // it has answered as a gateway of this cluster
	probing bool // a probe is under way
	young   bool // it began after the last tick, so the next does not find it late
	broken  bool // its last probe failed
	// closed means that its port refuses connections, so it is dead or is finishing its last requests.
	// That is no excuse for one that had fallen silent before: it was paused while it drained.
	closed bool
	status protocol.Status
	lapsed bool // it has said at a tick that it is out of touch, and nothing else since
	adrift bool // it has said so at two

	overdue   bool // it has kept the agent waiting, and no other gateway has answered since
	overtaken int  // times in a row that one has then done so

	silent   int // ticks since it should have answered
	troubled int // ticks since it should have been in touch
	stale    int // ticks since its last answer
}

// Seeded takes the status that one of the operator's addresses gave. It returns the
// gateways to probe at once.
func (t *Table) Seeded(status protocol.Status) (probe []string) {
	if t.gateways == nil {
		t.gateways = map[string]*record{}
	}
	return t.readList(status)
}

// readList notes what one gateway says of all, and returns those to probe at once.
func (t *Table) readList(status protocol.Status) (probe []string) {
	for _, address := range status.Gateways {
		if t.gateways[address] == nil {
			r := &record{address: address, lot: rand.Uint64(), role: new(status.Roles[address]), listed: true}
			t.gateways[address] = r
			if t.foreign(r) { // it will probably never be needed
				r.answers = answers{known: true, stale: freshTicks + 1, status: protocol.Status{InTouch: status.InTouch && !r.role.Unfit}}
			} else {
				probe = r.probe(probe)
			}
		}
	}
	if !status.InTouch || len(status.Roles) == 0 {
		return probe // the list may be stale
	}
	t.edition = status.Edition
	for address, r := range t.gateways {
		role, listed := status.Roles[address]
		if listed != r.listed || listed && role.Unfit != r.role.Unfit {
			probe = r.probe(probe)
		}
		r.listed = listed
		if !listed {
			role = protocol.Role{Zone: r.role.Zone}
		}
		r.role = &role
	}
	return probe
}

// probe adds the gateway to those that will be probed, unless it is being probed already.
func (r *record) probe(addresses []string) []string {
	if r.probing {
		return addresses
	}
	r.probing = true
	return append(addresses, r.address)
}

func (r *record) probeBetweenTicks(addresses []string) []string {
	r.young = r.young || !r.probing
	return r.probe(addresses)
}

// Answered takes the answer to a probe. It returns further gateways to probe at once.
func (t *Table) Answered(address string, status protocol.Status) (probe []string) {
	r := t.gateways[address]
	if r == nil {
		return nil
	}
	probe = t.readList(status)
	if status.InTouch && r.failing() && r.alone >= aloneTicks {
		if r.mayRelapse > 0 {
			r.probation = probationTicks
		}
		r.mayRelapse = relapseTicks
	}
	troubled := r.troubled
	if status.InTouch {
		troubled = 0
	}
	status.Gateways = nil
	status.Roles = nil
	overtaken := r.overtaken
	lapsed, adrift := true, r.lapsed
	if r.young { // or a busy gateway would lose its writes sooner for being asked more often
		lapsed, adrift = r.lapsed, r.adrift
	}
	r.answers = answers{known: true, troubled: troubled, status: status, lapsed: lapsed && !status.InTouch, adrift: adrift && !status.InTouch}
	r.rested = 0
	t.heard = true
	if status.Overdue {
		r.overtaken = overtaken
		return append(probe, t.Overdue(address)...)
	}
	for _, other := range t.gateways {
		if other.overdue && r.health() == Ready {
			other.overdue = false
			other.overtaken++
		}
	}
	return probe
}

// Overdue notes that a probe has taken far longer than is usual, or that long again. It returns the gateway to probe for
// a second opinion. If that one is late too, the fault may be the agent's or the catalog's, and nothing changes.
func (t *Table) Overdue(address string) (probe []string) {
	r := t.gateways[address]
	if r == nil || r.overtaken >= mostOvertaken {
		return nil
	}
	r.overdue = true
	for _, other := range t.gateways { // in random order
		if other != r && !other.probing && !other.overdue && other.health() == Ready && !t.foreign(other) {
			return other.probeBetweenTicks(nil)
		}
	}
	return nil
}

// Unanswered takes the failure of a probe. closed says that the connection was refused.
func (t *Table) Unanswered(address string, closed bool) {
	if r := t.gateways[address]; r != nil {
		r.probing = false
		r.broken = true
		r.rested = 0
		r.closed = closed && (r.closed || r.silent < silentTicks)
	}
}

// Acknowledged notes that a gateway has just made a write. It is then alive and in touch, however late its probes are.
func (t *Table) Acknowledged(address string) {
	if r := t.gateways[address]; r != nil {
		r.silent = 0
		r.overtaken = 0
		r.troubled = 0
		r.idle = 0
	}
}

// Awaited notes that a request is waiting for a gateway, or has failed there.
func (t *Table) Awaited(address string) {
	if r := t.gateways[address]; r != nil {
		r.awaited = true
		r.urgent = true
	}
}

// Hasten returns the gateways to probe between two ticks: those that requests have waited for since its last call.
func (t *Table) Hasten() (probe []string) {
	for _, r := range t.gateways {
		if r.urgent && !r.broken {
			probe = r.probeBetweenTicks(probe)
		}
		r.urgent = false
	}
	return probe
}

// Edition returns the version of the list of gateways that the table has.
func (t *Table) Edition() string { return t.edition }

// Rested returns for how long the agent has been running, and in touch with others, without probing a gateway.
func (t *Table) Rested(address string) time.Duration {
	if r := t.gateways[address]; r != nil {
		return time.Duration(r.rested) * Tick
	}
	return 0
}

// Tick advances time, and returns the gateways to probe.
func (t *Table) Tick() (probe []string) {
	for _, r := range t.gateways {
		r.age(t.heard)
	}
	t.heard = false
	records := slices.SortedFunc(maps.Values(t.gateways), func(a, b *record) int {
		return cmp.Or(compareBools(a.health() == Silent, b.health() == Silent), compareBools(t.foreign(a), t.foreign(b)), cmp.Compare(a.lot, b.lot))
	})
	// An agent that has lost them all keeps every address, in case any comes back.
	mayForget := slices.ContainsFunc(records, func(r *record) bool { return r.health() == Ready })
	serving := t.servingZones()
	for _, r := range records {
		r.compare(len(serving) > 0)
	}
	zoneServes := serving[t.Zone] || serving[""]
	seen := map[string]bool{}
	var next *record // whose turn it is
	for i, r := range records {
		awaited := r.awaited
		r.awaited = false
		scout := !zoneServes && !seen[r.role.Zone]
		seen[r.role.Zone] = true
		recheck := r.doubted > 0 && (r.doubted <= eagerTicks || r.doubted%recheckTicks == 0)
		switch {
		case r.probing:
		case mayForget && r.silent >= forgottenTicks:
			delete(t.gateways, r.address)
			t.edition = "" // the list may still have it
		case i < informants || awaited || recheck || scout:
			probe = r.probe(probe)
		case zoneServes && t.foreign(r):
		case next == nil || r.rested > next.rested:
			next = r
		}
	}
	if next != nil {
		probe = next.probe(probe)
	}
	return probe
}

// age lets one tick pass.
func (r *record) age(anyAnswered bool) {
	late := r.probing && !r.young || r.broken
	r.young = false
	if late {
		r.silent++
	} else if anyAnswered {
		r.rested++
	}
	if late || !r.status.InTouch {
		r.troubled++
	}
	r.doubted++
	if r.health() == Ready {
		r.doubted = 0
	}
	r.stale++
	r.idle++
	r.mayRelapse, r.probation = max(0, r.mayRelapse-1), max(0, r.probation-1)
}

// compare comes after age, and is told whether any gateway serves.
func (r *record) compare(anyServes bool) {
	r.alone = min(r.alone+1, r.doubted)
	if !anyServes {
		r.alone = 0
	}
}

// faltering goes by the gateway's own word too. It says that it is out of touch only after more than a tick, so one
// more tick makes up the time that a silent gateway is given.
func (r *record) faltering() bool {
	return max(r.silent, r.troubled) >= falteringTicks || r.adrift && r.idle >= falteringTicks
}

// failing goes by the gateway's own word too, since its ticks begin only a second after it was cut off.
func (r *record) failing() bool {
	return r.silent >= silentTicks || r.troubled >= troubledTicks || r.status.CutOff && r.alone >= aloneTicks
}

// servingZones returns the zones in which some gateway has just said that it is ready.
func (t *Table) servingZones() map[string]bool {
	serving := map[string]bool{}
	for _, r := range t.gateways {
		if r.health() == Ready && r.stale <= freshTicks {
			serving[r.role.Zone] = true
		}
	}
	return serving
}

func (t *Table) foreign(r *record) bool { return r.role.Zone != "" && r.role.Zone != t.Zone }

// Zones lists the zones that gateways are known to be in. A store without zones has none.
func (t *Table) Zones() (zones []string) {
	for _, r := range t.gateways {
		if r.role.Zone != "" && !slices.Contains(zones, r.role.Zone) {
			zones = append(zones, r.role.Zone)
		}
	}
	return zones
}

// View returns the gateways that may be used, by address.
func (t *Table) View() (view View) {
	serving := t.servingZones()
	anySteady := slices.ContainsFunc(slices.Collect(maps.Values(t.gateways)), func(r *record) bool {
		return r.health() == Ready && serving[r.role.Zone] && r.probation == 0
	})
	for _, address := range slices.Sorted(maps.Keys(t.gateways)) {
		if r := t.gateways[address]; r.known {
			lost := r.silent >= lostTicks
			finishing := r.closed && r.silent < forgottenTicks
			health := r.health()
			if !serving[r.role.Zone] || r.probation > 0 && anySteady {
				health = max(health, Unready)
			}
			view = append(view, Gateway{
				Address: address, Health: health, Foreign: t.foreign(r), role: r.role,
				slow:      r.status.Slow || r.overtaken >= mostOvertaken && !finishing,
				faltering: r.faltering() && !finishing,
				failing:   r.failing() && !finishing, lost: lost && !finishing,
			})
		}
	}
	return view
}

func (r *record) health() Health {
	switch {
	case r.broken || r.silent > 0:
		return Silent
	case r.status.Draining || r.status.Slow || !r.status.InTouch || r.overtaken > 0:
		return Unready
	}
	return Ready
}
