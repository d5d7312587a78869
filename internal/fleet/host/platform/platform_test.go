package platform

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/host"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
)

const instanceMemory = 64 << 20

// machine is a host without processes.
type machine struct {
	id    wire.HostID
	proof host.Proof
	zone  string
	room  int
	leave context.CancelFunc
	lie   func(*host.Outcome)

	mu       sync.Mutex
	revision uint64
	copies   map[wire.Slot]wire.Woke
}

func (m *machine) state() host.State {
	m.revision++
	return host.State{Revision: m.revision, ID: m.id, Proof: m.proof, Zone: m.zone, Free: int64(m.room-len(m.copies)) * instanceMemory, Slots: slices.Collect(maps.Keys(m.copies))}
}

func (m *machine) count() int {
	synctest.Wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.copies)
}

func (m *machine) invoke(_ context.Context, call host.Invocation) (o host.Outcome, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	in := call.Wake.Instance
	woke, running := m.copies[in.Slot]
	switch {
	case call.Wake.Mode == wire.Adopt && !running:
		m.copies[in.Slot] = wire.Woke{Boot: m.id.Boot(uint32(m.revision)), Generation: in.Generation}
	case call.Wake.Mode == wire.Dismiss && woke.Generation.Compare(in.Generation) <= 0:
		delete(m.copies, in.Slot)
	}
	woke, running = m.copies[in.Slot]
	o = host.Outcome{Woke: woke, Absent: !running, State: new(m.state())}
	if m.lie != nil {
		m.lie(&o)
	}
	return o, nil
}

type site struct {
	*Hosts
	t        *testing.T
	machines []*machine
	sequence uint32
}

func newSite(t *testing.T, zones ...string) *site {
	return &site{t: t, Hosts: New(Config{
		Gateways: func() ([]string, <-chan struct{}) { return nil, nil }, InstanceMemory: instanceMemory, Logger: slog.New(slog.DiscardHandler),
		ZoneOf: func(shard int) string { return append(zones, "")[shard] },
	})}
}

func (s *site) add(zone string, room int) *machine {
	proof := host.Proof(rand.Text())
	m := &machine{id: proof.ID(), proof: proof, zone: zone, room: room, copies: map[wire.Slot]wire.Woke{}}
	s.machines = append(s.machines, m)
	s.connect(m)
	return m
}

func (s *site) connect(m *machine) {
	mux := http.NewServeMux()
	host.Invoke.Handle(mux, m.invoke)
	host.AskState.Handle(mux, func(ctx context.Context, poll host.Poll) (host.State, error) {
		if poll.Revision > 0 {
			sleep.For(ctx, 10*time.Second)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.state(), nil
	})
	var ctx context.Context
	ctx, m.leave = context.WithCancel(s.t.Context())
	ours, theirs := net.Pipe()
	go host.Answer(ctx, theirs, nil, mux)
	go s.follow(s.t.Context(), ours)
	synctest.Wait()
}

func (s *site) adopt(shard, index int) (wire.Instance, error) {
	s.sequence++
	in := wire.Instance{Slot: wire.NewSlot(shard, index), Generation: wire.Generation{Seq: s.sequence}}
	woke, err := s.Invoke(s.t.Context(), wire.Wake{Mode: wire.Adopt, Instance: in})
	in.Boot = woke.Boot
	return in, err
}

func (s *site) mustAdopt(index int) wire.Instance {
	in, err := s.adopt(0, index)
	if err != nil {
		s.t.Fatal(err)
	}
	return in
}

func (s *site) serve(in wire.Instance) error {
	_, err := s.Invoke(s.t.Context(), wire.Wake{Instance: in})
	return err
}

func TestAdoptionsAtOnceSpreadOverTheZonesHostsWithinTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, "east", "west")
		small, first, second, western := s.add("east", 2), s.add("east", 5), s.add("east", 50), s.add("west", 1)
		var adoptions sync.WaitGroup
		for index := range 10 {
			adoptions.Go(func() {
				if _, err := s.Invoke(t.Context(), wire.Wake{Mode: wire.Adopt, Instance: wire.Instance{Slot: wire.NewSlot(0, index)}}); err != nil {
					t.Error(err)
				}
			})
		}
		adoptions.Wait()
		if got := []int{small.count(), first.count(), second.count(), western.count()}; !slices.Equal(got, []int{2, 4, 4, 0}) {
			t.Errorf("the hosts got %v instances", got)
		}
		_, fits := s.adopt(1, 0)
		if _, full := s.adopt(1, 1); fits != nil || !errors.Is(full, errNoRoom) {
			t.Errorf("a zone with room for one instance answered %v, and then %v", fits, full)
		}
	})
}

func TestACopyOnAHostThatWasAwayIsEndedButNeverANewerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		if _, err := s.adopt(0, 0); !errors.Is(err, link.ErrPlatform) {
			t.Errorf("without hosts: %v", err)
		}
		away := s.add("", 1)
		old := s.mustAdopt(0)
		other := s.add("", 1)
		away.leave()
		time.Sleep(time.Second)
		if err := s.serve(old); !errors.Is(err, link.ErrSilent) {
			t.Errorf("an instance whose host has left: %v", err)
		}
		successor := s.mustAdopt(0)
		s.connect(away)
		if err := s.serve(old); err != nil || other.count() != 1 {
			t.Errorf("a stale call (%v) left %d of the successor", err, other.count())
		}
		if err := s.serve(successor); err != nil || away.count() != 0 || !errors.Is(s.serve(old), link.ErrGone) {
			t.Errorf("the old copy outlived a call for its successor (%v)", err)
		}
	})
}

func TestAHostThatLiesOrSpoilsBytesComesLast(t *testing.T) {
	for name, lie := range map[string]func(*host.Outcome){
		"in another's name": func(o *host.Outcome) { o.Woke.Boot = wire.HostID(2).Boot(1) },
		"without end":       func(o *host.Outcome) { o.State.Name = strings.Repeat("x", 200<<10) },
		"its bytes":         nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t)
			liar, honest := s.add("", 1<<30), s.add("", 3)
			liar.lie = lie
			in, err := s.adopt(0, 0)
			if lie == nil {
				_, err = s.Invoke(t.Context(), wire.Wake{Mode: wire.Dismiss, Instance: in})
			}
			if err == nil {
				t.Errorf("%s: it was believed", name)
			}
			for index := range 3 {
				s.mustAdopt(index)
			}
			if honest.count() != 3 {
				t.Errorf("%s: the honest host got %d of three instances", name, honest.count())
			}
		})
	}
}

func TestInstancesMoveToHostsThatJoinAndThenStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.add("", 20)
		var shard pool.Snapshot
		for index := range 14 {
			shard.Instances = append(shard.Instances, pool.InstanceState{Instance: s.mustAdopt(index)})
		}
		for range 15 {
			s.add("", 20)
		}
		s.Spread(t.Context(), pool.Snapshot{Instances: shard.Instances, Stripes: 10, Degraded: 1})
		if s.machines[0].count() != 14 {
			t.Error("an instance was moved while its shard recovered")
		}
		moves := 0
		for range 30 {
			s.Spread(t.Context(), shard)
			for index, in := range shard.Instances {
				if errors.Is(s.serve(in.Instance), link.ErrGone) {
					shard.Instances[index].Instance = s.mustAdopt(index)
					moves++
				}
			}
		}
		if crowded := slices.ContainsFunc(s.machines, func(m *machine) bool { return m.count() > 1 }); crowded || moves != 13 {
			t.Errorf("after %d moves, a host has two instances: %v", moves, crowded)
		}
	})
}

func TestAHostCannotJoinUnderAnothersID(t *testing.T) {
	for _, guess := range []host.Proof{"", "a guess"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t)
			honest := s.add("", 1)
			in := s.mustAdopt(0)
			impostor := &machine{id: in.Boot.Host(), proof: guess, room: 1}
			s.connect(impostor)
			if err := s.serve(in); err != nil {
				t.Errorf("beside the honest host: %v", err)
			}
			honest.leave()
			time.Sleep(time.Second)
			s.connect(impostor)
			if s.Supply("").Hosts != 0 {
				t.Error("it has joined while the honest host was away")
			}
		})
	}
}

func TestOnlyAHostWithAProofTakesOverFromItsLastConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		proven := s.add("", 1)
		in, endFirst := s.mustAdopt(0), proven.leave
		s.connect(proven)
		endFirst()
		time.Sleep(time.Second)
		if err := s.serve(in); err != nil {
			t.Errorf("on its second connection: %v", err)
		}

		old := &machine{id: 3, room: 1, copies: map[wire.Slot]wire.Woke{}} // of release 62376a93
		s.connect(old)
		in = s.mustAdopt(1)
		s.connect(&machine{id: old.id, room: 1})
		if err := s.serve(in); err != nil || old.count() != 1 {
			t.Errorf("an earlier release's host beside an impostor: %v", err)
		}
	})
}
