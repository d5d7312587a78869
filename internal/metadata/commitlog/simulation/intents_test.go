package simulation

// These tests lead staged writes through the sequences of events that each rule of catalog/intents.go is for.

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
)

// script is a history in which a test holds up single calls. Key 0 holds the value 1 at its start.
type script struct {
	*history
	gates   atomic.Pointer[[]*gate]
	clients sync.WaitGroup
}

// gate holds up the calls of one kind that a process makes, after it has let some pass.
type gate struct {
	process, call   string
	toPass          atomic.Int64
	reach           func()
	reached, opened chan struct{}
	fault           fault // of those that it held up
}

func runScript(t *testing.T, steps func(*script)) {
	for _, way := range []way{direct, witnessed} {
		h, err := inBubble(t, func() (*history, error) {
			s := &script{history: newHistory(newWorld(1, settings{Way: way}))}
			defer s.close()
			s.do(0, request{put, 0, 1})
			time.Sleep(time.Second)
			s.gates.Store(new([]*gate))
			s.inject(s.judge)
			steps(s)
			s.clients.Wait()
			s.do(2, request{verb: get})
			return s.history, s.finish()
		})
		if err != nil {
			t.Fatalf("violation in the %v way: %v\n%v", way, err, h)
		}
	}
}

func (s *script) judge(p *process, call string, _ *rand.Rand) fault {
	for _, g := range *s.gates.Load() {
		select {
		case <-g.opened:
			continue
		default:
		}
		if p.name == g.process && strings.HasPrefix(call, g.call) && g.toPass.Add(-1) < 0 {
			g.reach()
			<-g.opened
			return g.fault
		}
	}
	return none
}

func (s *script) hold(process, call string, toPass int64) *gate {
	g := &gate{process: process, call: call, reached: make(chan struct{}), opened: make(chan struct{})}
	g.reach = sync.OnceFunc(func() { close(g.reached) })
	g.toPass.Store(toPass)
	s.gates.Store(new(append(*s.gates.Load(), g)))
	return g
}

func (g *gate) open(f fault) {
	g.fault = f
	close(g.opened)
}

func (s *script) begin(gateway int, in request) { s.clients.Go(func() { s.do(gateway, in) }) }

func (s *script) rebuild() {
	s.replaceCatalog()
	time.Sleep(3 * time.Second)
}

func TestIntentIsResolvedAheadOfADeleteOfACopy(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(0, request{copyOver, 1, 0})
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		entry := s.hold("member-0", "bucket create", 0)
		s.begin(2, request{remove, 1, 0})
		<-entry.reached
		segment.open(none)
		time.Sleep(200 * time.Millisecond)
		err := s.bytesAreKept()
		entry.open(none)
		s.clients.Wait()
		s.wrong = append(s.wrong, err)
	})
}

func TestIntentIsResolvedByALeaderThatIsDeposed(t *testing.T) {
	runScript(t, func(s *script) {
		asking := s.hold("gateway-0", "forward", map[way]int64{direct: 1, witnessed: 2}[s.tuning.Way])
		s.begin(0, request{put, 0, 2})
		<-asking.reached
		cancellation := s.hold("member-1", "bucket create", 0)
		s.member(0).deludedUntil.set(5 * time.Second)
		s.council.mu.Lock()
		s.install(1) // and no gateway hears of it
		s.council.mu.Unlock()
		<-cancellation.reached
		cancellation.open(none)
		asking.open(none)
	})
}

func TestIntentIsResolvedByACatalogThatHasBeenReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		if err := commitlog.Recover(s.ctx, catalog.New(memkv.New()), s.bucket, 2); err != nil {
			t.Error(err)
		}
		segment.open(none)
		s.clients.Wait()
		s.rebuild()
	})
}

func TestIntentIsAcknowledgedJustBeforeARebuild(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(1, request{put, 0, 2})
		s.rebuild()
		s.do(1, request{copyOver, 1, 0})
		s.rebuild()
	})
}

func TestIntentIsAcknowledgedJustBeforeItsLeaderDies(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(1, request{put, 0, 2})
		s.leader().crash()
		time.Sleep(3 * time.Second)
		s.rebuild()
	})
}

func TestIntentThatFailsOvertakesADelete(t *testing.T) {
	runScript(t, func(s *script) {
		deletion := s.hold("gateway-2", "forward", 0)
		s.begin(2, request{remove, 0, 0})
		<-deletion.reached
		s.do(0, request{remove, 1, 0})
		segment := s.hold("gateway-1", "bucket put", 0)
		s.begin(1, request{put, 0, 2})
		time.Sleep(time.Second)
		deletion.open(none)
		time.Sleep(time.Second)
		segment.open(loseRequest)
	})
}

func TestIntentIsSettledByARebuildBehindItsWritersBack(t *testing.T) {
	runScript(t, func(s *script) {
		asking := s.hold("gateway-1", "forward", 1)
		s.begin(1, request{create, 1, 2})
		<-asking.reached
		s.rebuild()
		asking.open(none)
	})
}

func TestIntentOfACopyMeetsADeleteOfItsSource(t *testing.T) {
	runScript(t, func(s *script) {
		asking := s.hold("gateway-1", "forward", 1)
		s.begin(1, request{copyOver, 1, 0})
		<-asking.reached
		s.do(2, request{remove, 0, 0})
		asking.open(none)
	})
}
