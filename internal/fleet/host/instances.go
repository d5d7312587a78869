package host

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"mayfly/internal/fleet/wire"
)

// longestPoll is how long a poll waits for a change. Each poll also renews the list of gateways.
const longestPoll = 10 * time.Second

// instances are the host's processes, at most one for each slot.
type instances struct {
	config Config
	proof  Proof
	id     wire.HostID
	logger *slog.Logger

	mu       sync.Mutex
	bySlot   map[wire.Slot]*instance
	limit    int64
	used     int64 // by all processes that have not ended
	started  uint32
	revision uint64
	changed  chan struct{} // closes at the next revision
}

type instance struct {
	*process
	serial    uint32
	memory    int64
	idle      time.Duration
	invokedAt time.Time
	gone      chan struct{} // closes once its memory is back, and its slot is free
}

func newInstances(c Config, logger *slog.Logger) *instances {
	proof := Proof(rand.Text())
	return &instances{
		config: c, proof: proof, id: proof.ID(), logger: logger,
		bySlot: map[wire.Slot]*instance{}, revision: 1, changed: make(chan struct{}),
	}
}

// noteChange needs the lock.
func (s *instances) noteChange() {
	s.revision++
	close(s.changed)
	s.changed = make(chan struct{})
}

// state returns a channel too, which closes when the state is out of date.
func (s *instances) state() (State, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return State{
		Revision: s.revision, ID: s.id, Proof: s.proof, Name: s.config.Name, Zone: s.config.Zone,
		Free: max(0, s.limit-s.used), Slots: slices.Collect(maps.Keys(s.bySlot)),
	}, s.changed
}

func (s *instances) stateAfter(ctx context.Context, revision uint64) State {
	state, changed := s.state()
	if state.Revision != revision {
		return state
	}
	select {
	case <-changed:
	case <-time.After(longestPoll):
	case <-ctx.Done():
	}
	state, _ = s.state()
	return state
}

func (s *instances) lent() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.used
}

func (s *instances) invoke(ctx context.Context, call Invocation) (outcome Outcome, err error) {
	in, err := s.find(call)
	if err != nil {
		s.logger.Error("an instance could not be started", "error", err)
		return outcome, err
	}
	outcome.Absent = true
	if in != nil {
		outcome, err = Invoke.Call(ctx, in.caller, call)
		if errors.Is(err, ErrRefused) || ctx.Err() != nil {
			return outcome, err
		}
		if err != nil || outcome.Absent { // it has died, or is dismissed
			in.end()
			outcome = Outcome{Absent: true}
		}
	}
	if call.Wake.Mode != wire.Serve {
		state, _ := s.state()
		outcome.State = &state
	}
	return outcome, nil
}

// find returns the slot's instance, or nil. For an adoption it starts one if there is room.
func (s *instances) find(call Invocation) (*instance, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slot := call.Wake.Instance.Slot
	in := s.bySlot[slot]
	if in == nil && call.Wake.Mode == wire.Adopt && call.Memory <= s.limit-s.used {
		var err error
		if in, err = s.start(slot, call.Memory); err != nil {
			return nil, err
		}
	}
	if in != nil {
		in.invokedAt, in.idle = time.Now(), call.Idle
	}
	return in, nil
}

// start needs the lock.
func (s *instances) start(slot wire.Slot, memory int64) (*instance, error) {
	if wire.Capacity(memory) <= 0 {
		return nil, fmt.Errorf("an instance of %d bytes could hold nothing", memory)
	}
	s.started++
	p, err := startProcess(s.config.InstanceCommand, Settings{Slot: slot, Boot: s.id.Boot(s.started), Memory: memory, SourceAddress: s.config.SourceAddress})
	if err != nil {
		return nil, err
	}
	in := &instance{process: p, serial: s.started, memory: memory, gone: make(chan struct{})}
	s.bySlot[slot] = in
	s.used += memory
	s.noteChange()
	go func() {
		ending := p.wait()
		s.logger.Debug("an instance has ended", "slot", slot, "ending", ending)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.bySlot, slot)
		s.used -= memory
		s.noteChange()
		close(in.gone)
	}()
	return in, nil
}

// end returns once the instance's memory is back.
func (in *instance) end() {
	in.kill()
	<-in.gone
}

// endIdle ends the instances that their owners have released. As on Lambda, an owner just stops calling.
func (s *instances) endIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, in := range s.bySlot {
		if time.Since(in.invokedAt) > in.idle {
			in.kill()
		}
	}
}

// keepWithin sets the limit, and returns once the instances fit it. The oldest go first, since new data is on the youngest.
func (s *instances) keepWithin(limit int64) {
	s.mu.Lock()
	if limit != s.limit {
		s.limit = limit
		s.noteChange()
	}
	excess := s.used - limit
	all := slices.SortedFunc(maps.Values(s.bySlot), func(a, b *instance) int { return int(a.serial) - int(b.serial) })
	s.mu.Unlock()

	ended := 0
	for ; excess > 0; ended++ {
		all[ended].kill()
		excess -= all[ended].memory
	}
	for _, in := range all[:ended] {
		<-in.gone
	}
	if ended > 0 {
		s.logger.Info("gave memory back", "instances", ended, "left", len(all)-ended)
	}
}
