package gc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"syscall"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/stripe"
)

// These follow from leases and clients' timeouts, so the time scale leaves them alone.
// See journal/garbage.md for absenceLimit.
const (
	// absenceLimit is how long a gateway that is out of the roster, and silent,
	// holds up all collection. After that, it holds up only what it may be reading.
	absenceLimit = 30 * time.Second
	// settleTime lets the other gateways register after the catalog has been away.
	settleTime = 2 * time.Second
	// rosterLag covers a gateway that has only just begun to serve.
	rosterLag    = time.Second
	observeEvery = 200 * time.Millisecond
	askTimeout   = 8 * time.Second
)

const inUse rpc.Method[struct{}, inUseReply] = "InUse"

type inUseReply struct {
	Contents []stripe.ContentID
	Boot     string // of the gateway that answers
}

// contentsInUse is what some gateways have in use.
type contentsInUse struct {
	used     map[stripe.ContentID]bool
	answered map[string]bool // by boot
}

func (h *contentsInUse) add(reply *inUseReply) {
	h.answered[reply.Boot] = true
	for _, content := range reply.Contents {
		h.used[content] = true
	}
}

var errUnsettled = errors.New("the list of gateways has not settled")

// Roster is the list of live gateways.
type Roster interface {
	Members() []membership.Gateway
	Registered() bool
	Age() time.Duration
}

// census asks every gateway that may be serving what it has in use.
//
// The roster alone is too quick to forget: a gateway drops out of it after a
// pause of two seconds, and all do when the catalog is rebuilt. So one that has
// left must still answer, until it has been silent for absenceLimit. If it wakes
// after that, its unfinished writes may be refused. Its reads are spared by absent.go.
type census struct {
	roster Roster
	peers  *rpc.Client

	mu         sync.Mutex
	candidates candidates
	// lastListed is when each gateway was last in the roster, by its boot, for longestSilence.
	lastListed map[string]time.Time
}

func newCensus(r Roster, peers *rpc.Client) *census {
	return &census{roster: r, peers: peers, candidates: candidates{known: map[string]entry{}}, lastListed: map[string]time.Time{}}
}

// follow runs on every gateway, so that whichever collects next knows who left.
func (c *census) follow(ctx context.Context) {
	for sleep.For(ctx, observeEvery) {
		c.observe()
	}
}

func (c *census) observe() ([]entry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	members := c.roster.Members()
	for _, m := range members {
		c.lastListed[m.Boot] = now
	}
	maps.DeleteFunc(c.lastListed, func(_ string, listed time.Time) bool { return now.Sub(listed) > longestSilence })
	return c.candidates.observe(now, members, c.roster.Registered())
}

// take returns the contents in use anywhere, or fails if that cannot be known.
func (c *census) take(ctx context.Context) (contentsInUse, error) {
	if !sleep.For(ctx, rosterLag) {
		return contentsInUse{}, ctx.Err()
	}
	gateways, settled := c.observe()
	if !settled {
		return contentsInUse{}, errUnsettled
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var (
		asking   sync.WaitGroup
		count    = contentsInUse{used: map[stripe.ContentID]bool{}, answered: map[string]bool{}}
		failures []error
	)
	for _, g := range gateways {
		asking.Go(func() {
			reply, err := inUse.Call(ctx, c.peers, g.Peer, &struct{}{})
			c.mu.Lock()
			defer c.mu.Unlock()
			switch {
			case err == nil:
				c.candidates.answered(time.Now(), g.Name)
				count.add(reply)
			case g.listed || !errors.Is(err, syscall.ECONNREFUSED): // or else it is plainly dead
				failures = append(failures, fmt.Errorf("ask %s what it has in use: %w", g.Name, err))
			}
		})
	}
	asking.Wait()
	return count, errors.Join(failures...)
}

// mayHaveReturned reports whether a gateway was in the roster after a moment, or could have been unseen.
func (c *census) mayHaveReturned(boot string, after time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.candidates.cutOffAt.After(after) || c.lastListed[boot].After(after)
}

// candidates decides whom to ask. It does no I/O and reads no clock.
type candidates struct {
	known    map[string]entry
	observed time.Time
	cutOffAt time.Time // when this gateway last could not see the roster
}

type entry struct {
	membership.Gateway
	listed bool
	heard  time.Time
}

// observe takes in the roster. It returns who may be serving, and whether that
// list can be trusted.
func (r *candidates) observe(now time.Time, members []membership.Gateway, registered bool) (gateways []entry, settled bool) {
	if !registered || now.Sub(r.observed) > settleTime { // cut off, paused, or new
		r.cutOffAt = now
	}
	r.observed = now
	for name, e := range r.known {
		e.listed = false
		r.known[name] = e
		// Time in which this gateway could not see the roster is no evidence against another.
		if now.Sub(e.heard) > absenceLimit && now.Sub(r.cutOffAt) > absenceLimit {
			delete(r.known, name)
		}
	}
	for _, m := range members {
		r.known[m.Name] = entry{Gateway: m, listed: true, heard: now}
	}
	for _, e := range r.known {
		gateways = append(gateways, e)
	}
	return gateways, now.Sub(r.cutOffAt) >= settleTime
}

func (r *candidates) answered(now time.Time, name string) {
	if e, ok := r.known[name]; ok {
		e.heard = now
		r.known[name] = e
	}
}
