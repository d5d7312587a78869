// Package route makes an agent's decisions: which gateways are fit, which one gets
// a request, when to ask a second, when to give up, and how many flows to use.
//
// Every decision here costs time at worst. Whichever gateway is chosen gives a
// right answer or none. The package does no I/O and reads no clock.
package route

import (
	"maps"
	"slices"
	"time"

	"mayfly/internal/agent/protocol"
)

// Tick is how often every gateway is asked for its status. See journal/agent.md.
const Tick = 500 * time.Millisecond

// These count ticks and not time, so an agent that was itself paused blames nobody.
// These are round numbers that were not measured.
const (
	// silentTicks is how long a write waits for a silent gateway, if another is ready.
	silentTicks = 4
	// troubledTicks is the same for a gateway that is out of touch with the catalog.
	// It outlasts an election, which a write should sit out.
	troubledTicks = 5
	// lostTicks leaves time to answer 503 within 10 s.
	lostTicks = 12
	// forgottenTicks is when a silent gateway is dropped. It returns once it is listed again.
	forgottenTicks = 40
)

// Table is what an agent knows of the gateways. It is for one goroutine at a time.
//
// The lists that gateways give serve only to discover others. Whether a gateway is
// fit is judged by its own answers, because those tell within a second of a pause
// or a partition, and the lists take three. Only probes count: if a client's request
// could make a gateway look unfit, one odd request would condemn each of them in turn.
type Table struct {
	gateways map[string]*record
}

type record struct {
	known   bool // it has answered as a gateway of this cluster
	probing bool // a probe is under way
	broken  bool // its last probe failed
	// closed means that its port refuses connections, so it is dead or is finishing its last requests.
	// That is no excuse for one that had fallen silent before: it was paused while it drained.
	closed bool
	status protocol.Status

	silent   int // ticks since it should have answered
	troubled int // ticks since it should have been in touch
}

// Seeded takes the status that one of the operator's addresses gave. It returns the
// gateways to probe at once.
func (t *Table) Seeded(status protocol.Status) (probe []string) {
	if t.gateways == nil {
		t.gateways = map[string]*record{}
	}
	return t.discover(status.Gateways)
}

func (t *Table) discover(addresses []string) (probe []string) {
	for _, address := range addresses {
		if t.gateways[address] == nil {
			t.gateways[address] = &record{probing: true}
			probe = append(probe, address)
		}
	}
	return probe
}

// Answered takes the answer to a probe. It returns further gateways to probe at once.
func (t *Table) Answered(address string, status protocol.Status) (probe []string) {
	r := t.gateways[address]
	if r == nil {
		return nil
	}
	troubled := r.troubled
	if status.InTouch {
		troubled = 0
	}
	*r = record{known: true, troubled: troubled, status: protocol.Status{InTouch: status.InTouch, Draining: status.Draining, Slow: status.Slow}}
	return t.discover(status.Gateways)
}

// Unanswered takes the failure of a probe. closed says that the connection was refused.
func (t *Table) Unanswered(address string, closed bool) {
	if r := t.gateways[address]; r != nil {
		r.probing = false
		r.broken = true
		r.closed = closed && (r.closed || r.silent < silentTicks)
	}
}

// Tick advances time, and returns the gateways to probe.
func (t *Table) Tick() (probe []string) {
	// An agent that has lost them all keeps every address, in case any comes back.
	mayForget := t.View().AnyReady()
	for address, r := range t.gateways {
		late := r.probing || r.broken
		if late {
			r.silent++
		}
		if late || !r.status.InTouch {
			r.troubled++
		}
		switch {
		case r.probing:
		case mayForget && r.silent >= forgottenTicks:
			delete(t.gateways, address)
		default:
			r.probing = true
			probe = append(probe, address)
		}
	}
	return probe
}

// View returns the gateways that may be used, by address.
func (t *Table) View() (view View) {
	for _, address := range slices.Sorted(maps.Keys(t.gateways)) {
		if r := t.gateways[address]; r.known {
			failing := r.silent >= silentTicks || r.troubled >= troubledTicks
			lost := r.silent >= lostTicks
			finishing := r.closed && r.silent < forgottenTicks
			view = append(view, Gateway{Address: address, Health: r.health(), failing: failing && !finishing, lost: lost && !finishing})
		}
	}
	return view
}

func (r *record) health() Health {
	switch {
	case r.broken || r.silent > 0:
		return Silent
	case r.status.Draining || r.status.Slow || !r.status.InTouch:
		return Unready
	}
	return Ready
}
