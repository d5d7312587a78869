package fakelambda

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"mayfly/lab/fakelambda/ledger"
)

// member is an instance that may still be invoked, and what the platform has in store for it.
type member struct {
	*instance
	silent bool // its peers will not learn of its death
	// wasReset makes its next call as slow as a cold start. Whoever made it busy guards it.
	wasReset bool

	// Guarded by the fleet's lock.
	busy, second                   bool
	reclaimAt, killAt, duplicateAt time.Time
	unweighed                      bool // it has run since its memory was last read
	weighedAt                      time.Time
}

// fleet decides which instance an invocation lands on, and when instances start and end.
// Its lock is never held during a system call, or with an instance's.
type fleet struct {
	account  *account
	platform *platform
	host     *host
	totals   *ledger.Totals
	switches *ledger.Switches
	logger   *slog.Logger

	mu      sync.Mutex
	members map[string]*member   // by instance name
	copies  map[string][]*member // by function name
}

func newFleet(account *account, platform *platform, host *host, book *ledger.Ledger, switches *ledger.Switches, logger *slog.Logger) *fleet {
	return &fleet{
		account: account, platform: platform, host: host, totals: &book.Totals, switches: switches, logger: logger,
		members: map[string]*member{}, copies: map[string][]*member{},
	}
}

// invoke runs an admitted call on a warm copy of the function, or else on a new one.
func (f *fleet) invoke(function, id string, payload []byte) (result, error) {
	if f.inDeadZone(function) {
		return result{}, errZoneDown
	}
	f.totals.Invocations.Add(1)
	time.Sleep(f.platform.warmDelay() + time.Duration(f.switches.ExtraDelay.Load()))
	config := f.account.current(function)
	for m := f.takeIdle(function, config); m != nil; m = f.takeIdle(function, config) {
		var startedAt time.Time
		if m.wasReset {
			startedAt = time.Now()
			time.Sleep(f.platform.coldDelay())
		}
		// A copy that died before it saw the call is the platform's problem, not the caller's.
		if outcome, final := f.run(m, id, payload, startedAt); final {
			return outcome, nil
		}
	}
	delay := f.platform.coldDelay()
	time.Sleep(delay)
	m, err := f.start(function, config, true)
	if err != nil {
		return result{}, err
	}
	f.totals.ColdStarts.Add(1)
	outcome, _ := f.run(m, id, payload, time.Now().Add(-delay)) // the wait for this machine to fork is not the function's
	return outcome, nil
}

// takeIdle marks a random idle copy busy, or returns nil.
func (f *fleet) takeIdle(function string, config *configuration) *member {
	f.mu.Lock()
	defer f.mu.Unlock()
	var idle []*member
	for _, m := range f.copies[function] {
		if !m.busy && m.config == config {
			idle = append(idle, m)
		}
	}
	if len(idle) == 0 {
		return nil
	}
	m := idle[f.platform.choose(len(idle))]
	m.busy = true
	if m.second && len(f.copies[function]) > 1 {
		f.totals.ZombieCalls.Add(1)
	}
	return m
}

// run hands a call to a busy member and waits. It reports false if another copy could still take it.
// If the copy was started for this call, startedAt says when.
func (f *fleet) run(m *member, id string, payload []byte, startedAt time.Time) (outcome result, final bool) {
	call := &invocation{id: id, payload: payload, deadline: time.Now().Add(m.config.timeout), done: make(chan result, 1), billedFrom: startedAt}
	timeout := time.AfterFunc(m.config.timeout, func() { f.end(m, timedOut) })
	m.inbox <- call
	select {
	case outcome = <-call.done:
	case <-m.exited:
		if len(call.done) == 0 {
			outcome, delivered := m.obituary(call)
			inTime := timeout.Stop()
			return outcome, delivered || !inTime
		}
		outcome = <-call.done
	}
	timeout.Stop()

	f.mu.Lock()
	defer f.mu.Unlock()
	m.busy = false
	m.unweighed = true
	m.wasReset = outcome.reset
	m.reclaimAt = time.Now().Add(f.platform.idleLimit())
	return outcome, true
}

func (f *fleet) start(function string, config *configuration, busy bool) (*member, error) {
	in, err := f.host.start(function, config, f.switches.Zones.OfName(function))
	if err != nil {
		f.logger.Error("cannot start an instance", "error", err)
		return nil, err
	}
	m := f.enlist(in, busy)
	// This comes after the enlisting, so either the kill of its zone finds the instance or we see that kill.
	if f.inDeadZone(function) {
		f.end(m, killed)
		return nil, errZoneDown
	}
	return m, nil
}

// enlist lets invocations land on an instance, until it has ended.
func (f *fleet) enlist(in *instance, busy bool) *member {
	function, config := in.function, in.config
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	m := &member{
		instance: in, busy: busy, silent: f.platform.diesSilently(), reclaimAt: now.Add(f.platform.idleLimit()),
		killAt: now.Add(f.platform.untilKill()), duplicateAt: now.Add(f.platform.untilDuplicate()),
	}
	if slices.ContainsFunc(f.copies[function], func(other *member) bool { return other.config == config }) {
		f.totals.Duplicates.Add(1)
		m.second = true
	}
	f.members[in.name] = m
	f.copies[function] = append(f.copies[function], m)
	go func() {
		f.host.bury(in)
		f.remove(m)
		close(in.exited)
	}()
	return m
}

// duplicate starts a second warm copy, which is as empty as any new one.
func (f *fleet) duplicate(m *member) error {
	_, err := f.start(m.function, m.config, false)
	return err
}

// remove stops invocations from landing on m, and reports whether they still could.
func (f *fleet) remove(m *member) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.members[m.name] == nil {
		return false
	}
	delete(f.members, m.name)
	f.copies[m.function] = slices.DeleteFunc(f.copies[m.function], func(other *member) bool { return other == m })
	return true
}

// end kills an instance without warning.
func (f *fleet) end(m *member, why cause) {
	if !f.remove(m) {
		return
	}
	silent := m.silent || f.switches.Zones.IsCut(m.zone)
	m.withRow(func(row *ledger.Row) { silent = silent || row.Cut.Load() || row.Forgets.Load() > 0 })
	if silent {
		if err := f.host.muffle(m.instance); err != nil {
			f.logger.Warn("this death will close its sockets, which is kinder than the platform", "instance", m.name, "error", err)
		}
	}
	m.kill(why)
}

// named returns those of the instances that live.
func (f *fleet) named(names []string) (found []*member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range names {
		if m := f.members[name]; m != nil {
			found = append(found, m)
		}
	}
	return found
}
