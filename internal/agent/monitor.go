package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/patience"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/machine"
	"mayfly/internal/protocol"
)

// probeLimit ends a probe, so that the next one tries a new connection. The gateway
// has counted as silent since the first tick that the probe outlasted.
const probeLimit = 2 * time.Second

// hastenEvery is how often a gateway is probed while a request waits for it.
const hastenEvery = 80 * time.Millisecond

// monitor does the I/O for a route.Table: it probes the gateways, and publishes the view.
type monitor struct {
	seeds  []string
	pool   *pool
	logger *slog.Logger

	askPlatform sync.Once // for the zone
	probes      sync.WaitGroup
	current     atomic.Pointer[route.View]
	awaited     chan struct{} // has room for one signal
	patience    patience.Patience
	hedged      atomic.Int64 // searches that have asked a second gateway beside their first

	mu      sync.Mutex
	table   route.Table
	wrote   time.Time // when a gateway last acknowledged a write
	problem error     // of the last probe that failed, or whose gateway was out of touch
}

func (m *monitor) view() route.View {
	if view := m.current.Load(); view != nil {
		return *view
	}
	return nil
}

// await has a gateway probed soon, because a request is waiting for it or has failed there.
func (m *monitor) await(addresses ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, address := range addresses {
		m.table.Awaited(address)
		select {
		case m.awaited <- struct{}{}:
		default:
		}
	}
}

// hasten probes the gateways that requests wait for, until ctx ends.
func (m *monitor) hasten(ctx context.Context) {
	for sleep.For(ctx, hastenEvery) {
		select {
		case <-m.awaited:
			m.update(func() { m.probeAll(ctx, m.table.Hasten()) })
		case <-ctx.Done():
		}
	}
}

func (m *monitor) noteAcknowledged(address string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.table.Acknowledged(address)
	m.wrote = time.Now()
}

func (m *monitor) lastAcknowledged() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.wrote
}

// awaitedHealth returns the health of a gateway that a request is waiting for.
func (m *monitor) awaitedHealth(address string) route.Health {
	m.await(address)
	return m.view().Find(address).Health
}

func (m *monitor) setZone(zone string) {
	m.pool.zone.Store(&zone)
	m.update(func() { m.table.Zone = zone })
}

// findZone asks the platform for the agent's zone, once the store turns out to have zones. The caller holds m.mu.
func (m *monitor) findZone(ctx context.Context) {
	if m.table.Zone != "" {
		return
	}
	zones := m.table.Zones()
	if len(zones) == 0 {
		return
	}
	m.askPlatform.Do(func() {
		m.probes.Go(func() {
			for pause := time.Second; ctx.Err() == nil; pause = min(4*pause, time.Hour) {
				zone, err := machine.Zone(ctx, zones)
				if err == nil {
					m.logger.Info("found this machine's zone", "zone", zone)
					m.setZone(zone)
					return
				}
				m.logger.Warn("this agent's zone is unknown, so its traffic may cross zones: give --zone", "zones", zones, "error", err)
				sleep.For(ctx, pause)
			}
		})
	})
}

func (m *monitor) lastProblem() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.problem == nil {
		return errors.New("no gateway has answered yet")
	}
	return m.problem
}

// run probes until ctx ends. The seeds are asked only while no gateway is ready.
func (m *monitor) run(ctx context.Context) {
	defer m.probes.Wait()
	m.probes.Go(func() { m.hasten(ctx) })
	for ticks := 0; ctx.Err() == nil; ticks++ {
		m.update(func() { m.probeAll(ctx, m.table.Tick()) })
		if !m.view().AnyReady() {
			for _, seed := range m.seeds {
				m.probes.Go(func() { m.askSeed(ctx, seed, ticks) })
			}
		}
		m.pool.expire()
		sleep.For(ctx, route.Tick)
	}
}

func (m *monitor) askSeed(ctx context.Context, seed string, ticks int) {
	const ticksPerComplaint = 20
	address := resolve(ctx, seed)
	limited, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	status, err := m.pool.askSeed(limited, address)
	if err != nil && !errors.Is(err, errNoKey) && ctx.Err() == nil && ticks%ticksPerComplaint == 0 {
		m.logger.Warn("cannot learn the gateways", "from", seed, "error", err)
	}
	m.update(func() {
		if err != nil {
			m.problem = err
		} else {
			m.probeAll(ctx, m.table.Seeded(status))
		}
	})
}

// probeAll is for a caller that holds m.mu.
func (m *monitor) probeAll(ctx context.Context, addresses []string) {
	for _, address := range addresses {
		rested := m.table.Rested(address)
		m.probes.Go(func() { m.probe(ctx, address, rested) })
	}
	m.findZone(ctx)
}

func (m *monitor) probe(ctx context.Context, address string, rested time.Duration) {
	began := time.Now()
	pending, ended := context.WithCancel(ctx)
	defer ended()
	m.probes.Go(func() { m.noteOverdue(ctx, pending, address) })
	status, err := m.ask(ctx, address, rested)
	ended()
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		m.pool.discard(address)
	}
	m.update(func() {
		if err != nil {
			m.problem = err
			m.table.Unanswered(address, errors.Is(err, syscall.ECONNREFUSED))
			return
		}
		if m.view().Find(address).Health != route.Silent { // or else it has just come back from a fault
			m.patience.Note(time.Now(), time.Since(began))
		}
		if !status.InTouch {
			m.problem = fmt.Errorf("gateway %s is starting, or cannot reach the catalog or the bucket", address)
		}
		m.probeAll(ctx, m.table.Answered(address, status))
	})
}

// noteOverdue tells the table each time that a pending probe has used up the agent's patience.
func (m *monitor) noteOverdue(ctx, pending context.Context, address string) {
	for owntime.Sleep(pending, m.patience.Limit(time.Now())) {
		m.update(func() {
			if pending.Err() == nil {
				m.probeAll(ctx, m.table.Overdue(address))
			}
		})
	}
}

func (m *monitor) ask(ctx context.Context, address string, rested time.Duration) (protocol.Status, error) {
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	c, status, err := m.pool.probe(ctx, address, rested)
	if err == nil {
		m.pool.put(c)
	}
	return status, err
}

// update changes the table, publishes the new view, and logs how it differs.
func (m *monitor) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	m.pool.edition.Store(new(m.table.Edition()))
	before, after := m.view(), m.table.View()
	m.current.Store(&after)
	for _, g := range after {
		if g.Health != before.Find(g.Address).Health {
			m.logger.Info("a gateway's health changed", "gateway", g.Address, "health", g.Health.String())
		}
	}
}
