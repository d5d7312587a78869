package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/member/handover"
)

// The catalog's members run the product's commitlog.Host and handover.Watch. Raft, and the gateways' choice
// of a member, are modelled by their timing alone. The figures are those of
// internal/metadata/member and internal/metadata/member/memberclient.
const (
	members = 3
	// simulatedStore is the tag of a catalog that was told to expect none.
	simulatedStore = 0
	// A leader that has stopped is replaced after a time between these two.
	quickElection, slowElection = 600 * time.Millisecond, 1200 * time.Millisecond
	// handOverTakes is how long etcd needs to move the leadership on request.
	handOverTakes = 50 * time.Millisecond
	// A member notices within noticeLimit that it no longer leads.
	noticeLimit = 100 * time.Millisecond
	// A gateway learns of a new leader within probeEvery, and leaves a silent member within leaveLimit.
	probeEvery, leaveLimit = 150 * time.Millisecond, 750 * time.Millisecond
)

// council is the state of the catalog's members.
type council struct {
	// resumes is the end of the last election, before which the catalog answers nothing.
	resumes moment
	// settles is the earliest that depose acts again.
	settles moment

	mu      sync.Mutex
	members [members]*process
	leader  int
	resign  context.CancelFunc // ends the leader's call of Lead
	routes  [gateways]route
}

// route is a gateway's spell of using one member.
type route struct {
	member int
	ended  context.Context
	end    context.CancelFunc
}

// moment is a time that is shared between goroutines.
type moment struct{ unixNano atomic.Int64 }

func (m *moment) set(fromNow time.Duration) { m.unixNano.Store(time.Now().Add(fromNow).UnixNano()) }
func (m *moment) left() time.Duration       { return time.Until(time.Unix(0, m.unixNano.Load())) }

func (w *world) member(i int) *process {
	w.council.mu.Lock()
	defer w.council.mu.Unlock()
	return w.council.members[i]
}

func (w *world) leader() *process {
	w.council.mu.Lock()
	defer w.council.mu.Unlock()
	return w.council.members[w.council.leader]
}

func (w *world) startMember(i int) {
	p := w.newProcess(fmt.Sprint("member-", i), func() { w.startMember(i) })
	p.watch = handover.NewWatch(remoteBucket{w.bucket, p}, slog.New(slog.DiscardHandler))
	p.host = commitlog.NewHost(commitlog.HostConfig{
		Bucket: p.watch, Others: otherMembers{p, i}, Depth: w.tuning.Depth, Direct: w.tuning.Way.isDirect(i), NoteClaims: p.noteClaims,
	})
	p.startWitness(i)
	p.host.Admit(simulatedStore)
	w.council.mu.Lock()
	defer w.council.mu.Unlock()
	w.council.members[i] = p
}

// usable reports whether a member could answer a gateway's probe.
func (p *process) usable() bool {
	return p.ctx.Err() == nil && p.resumes.left() <= 0 && p.rejoins.left() <= 0
}

// estrange cuts a member from the other members. It still reaches the bucket, and gateways reach it.
func (p *process) estrange(d time.Duration) {
	p.rejoins.set(d)
	p.world.miss(p, d)
}

// miss has the others react to a member that will be silent for d.
func (w *world) miss(p *process, d time.Duration) {
	if p.host == nil {
		return
	}
	w.later(leaveLimit, func() { w.reroute(func(_ int, via *process) bool { return !via.usable() }) })
	if p != w.leader() {
		return
	}
	election := between(w.dice(p.name, "election"), quickElection, slowElection)
	w.council.resumes.set(min(d, election))
	if d > election {
		w.later(election, func() { w.replace(p, noticeLimit) })
	}
}

// replace elects another member, if old still leads. Old notices late, and later still if it is paused.
func (w *world) replace(old *process, late time.Duration) {
	c := &w.council
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.members[c.leader].name != old.name {
		return
	}
	for step := 1; step <= members; step++ {
		if next := (c.leader + step) % members; c.members[next].usable() {
			w.later(max(0, old.resumes.left())+late, c.resign)
			w.install(next)
			w.announce()
			return
		}
	}
	w.later(quickElection, func() { w.replace(old, late) })
}

// install makes a member the leader. The caller holds the council's lock.
func (w *world) install(i int) {
	c, p := &w.council, w.council.members[i]
	term, resign := context.WithCancel(p.ctx)
	c.leader, c.resign = i, resign
	w.start(func() { p.host.Lead(term, catalog.New(remoteKV{p, nil})) })
	w.start(func() { p.watch.Lead(term, otherMembers{p, i}) })
}

// announce has each gateway learn of a new leader at its next probe.
func (w *world) announce() {
	for g := range gateways {
		w.later(between(w.dice(fmt.Sprint(g), "probe"), 0, probeEvery), func() {
			w.reroute(func(gateway int, _ *process) bool { return gateway == g })
		})
	}
}

// reroute breaks off the calls of the chosen gateways, and gives each a member that it can use.
func (w *world) reroute(chosen func(gateway int, via *process) bool) {
	c := &w.council
	c.mu.Lock()
	defer c.mu.Unlock()
	for g := range c.routes {
		r := &c.routes[g]
		if !chosen(g, c.members[r.member]) {
			continue
		}
		for tried := 0; tried < members && !c.members[r.member].usable(); tried++ {
			r.member = (r.member + 1) % members
		}
		r.end()
		r.ended, r.end = context.WithCancel(w.ctx)
	}
}

// startCouncil has member 0 lead, and each gateway use the member of its own number.
func (w *world) startCouncil() {
	for i := range members {
		w.startMember(i)
	}
	c := &w.council
	c.mu.Lock()
	defer c.mu.Unlock()
	for g := range c.routes {
		ended, end := context.WithCancel(w.ctx)
		c.routes[g] = route{member: g % members, ended: ended, end: end}
	}
	w.install(0)
}

// catalogMembers is a gateway's connection to the catalog.
type catalogMembers struct {
	from    *process
	gateway int
}

func (m catalogMembers) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	w := m.from.world
	w.noteLoggedClaims(offer)
	w.council.mu.Lock()
	r := w.council.routes[m.gateway]
	w.council.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ended, cancel)()
	to := w.member(r.member)
	return callOn(ctx, m.from, to, "forward", func() (catalog.Outcome, error) {
		outcome, err := to.serve(m.from.ctx, to.host.Submit, offer)
		if w.tuning.Way == unclaimed && len(outcome.Results) == 1 && outcome.Results[0].HasIntent() {
			outcome.Direct = true // once the leader has vouched for an intent, its gateway resolves it at once
		}
		return outcome, err
	})
}

// serve has a member work on an offer until it dies, or notices that the caller has hung up.
func (p *process) serve(caller context.Context, work func(context.Context, commitlog.Offer) (catalog.Outcome, error), offer commitlog.Offer) (catalog.Outcome, error) {
	ctx, hangUp := context.WithCancel(p.ctx)
	defer hangUp()
	if p.world.tuning.HangUps {
		defer context.AfterFunc(caller, hangUp)()
	}
	return work(ctx, offer)
}

// otherMembers is a member's connections to the other two.
type otherMembers struct {
	from *process
	self int
}

// Leader knows no other for as long as this member believes that it leads.
func (o otherMembers) Leader() (string, bool) {
	leader := o.from.world.leader()
	return leader.name, leader.name != o.from.name && o.from.deludedUntil.left() <= 0
}

func (o otherMembers) Append(ctx context.Context, member string, offer commitlog.Offer) (catalog.Outcome, error) {
	to := o.from.world.member(numberOf(member))
	return callOn(ctx, o.from, to, "forward", func() (catalog.Outcome, error) { return to.serve(ctx, to.host.Append, offer) })
}

// Voters includes those that are down, as raft's list does.
func (o otherMembers) Voters() (names []string) {
	for step := 1; step < members; step++ {
		names = append(names, fmt.Sprint("member-", (o.self+step)%members))
	}
	return names
}

func (o otherMembers) Try(ctx context.Context, member string, size int) error {
	to := o.from.world.member(numberOf(member))
	_, err := callOn(ctx, o.from, to, "forward trial", func() (any, error) { return nil, to.watch.Try(to.ctx, size) })
	return err
}

// HandOver works only between a true leader and a member that are both in touch.
func (o otherMembers) HandOver(ctx context.Context, member string) error {
	w := o.from.world
	c := &w.council
	time.Sleep(handOverTakes)
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() != nil || c.members[c.leader] != o.from || !o.from.usable() || !c.members[numberOf(member)].usable() {
		return errLost
	}
	w.later(noticeLimit, c.resign)
	w.install(numberOf(member))
	w.announce()
	return nil
}

func numberOf(member string) int { return int(member[len(member)-1] - '0') }

// depose elects another leader at once. For d the old one goes on appending, for the gateways
// that use it, and can still write to the catalog. Raft allows far less than that.
func (w *world) depose(d time.Duration) {
	// Each new leader makes calls that could bring on more elections, and so without end.
	if w.council.settles.left() > 0 {
		return
	}
	w.council.settles.set(200 * time.Millisecond)
	old := w.leader()
	old.deludedUntil.set(d)
	w.replace(old, d)
}
