package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
	retired         atomic.Bool // it holds up no further calls
	reach           func()
	reached, opened chan struct{}
	fault           fault // of those that it held up
}

func runScript(t *testing.T, steps func(*script)) {
	for _, way := range []way{direct, witnessed, unclaimed} {
		playScript(t, 1, settings{Way: way}, steps)
	}
}

func playScript(t *testing.T, seed uint64, tuning settings, steps func(*script)) {
	h, err := inBubble(t, func() (*history, error) {
		s := &script{history: newHistory(newWorld(seed, tuning))}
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
		t.Fatalf("violation at seed %d, in the %v way: %v\n%v", seed, tuning.Way, err, h)
	}
}

// failIf makes the script fail at its end, unless err is nil.
func (s *script) failIf(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wrong = append(s.wrong, err)
}

func (s *script) judge(p *process, call string, _ *rand.Rand) fault {
	for _, g := range *s.gates.Load() {
		if g.retired.Load() {
			continue
		}
		if strings.HasPrefix(p.name, g.process) && strings.HasPrefix(call, g.call) && g.toPass.Add(-1) < 0 {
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
	g.retired.Store(true)
	close(g.opened)
}

// reachedWithin reports whether the gate holds up a call by then.
func (g *gate) reachedWithin(d time.Duration) bool {
	select {
	case <-g.reached:
		return true
	case <-time.After(d):
		return false
	}
}

func (s *script) begin(gateway int, in request) { s.clients.Go(func() { s.do(gateway, in) }) }

func (s *script) rebuild() {
	s.replaceCatalog()
	time.Sleep(3 * time.Second)
}

// The second entry was judged on a state that never came to be. Random runs seldom make that matter.
func TestALeaderDiesWithAnEntryBeyondAGap(t *testing.T) {
	runScript(t, func(s *script) {
		s.do(0, request{put, 0, 6})
		early := s.hold("gateway-1", "forward", 0) // so that the PUT does not overtake the copy
		s.begin(1, request{put, 0, 3})
		<-early.reached
		s.do(0, request{remove, 1, 0})
		before, _ := s.snapshot()
		original := s.hold("member-0", fmt.Sprintf("bucket create log/%020d", before.Head.Number+1), 0)
		twin := s.hold("member-0", fmt.Sprintf("bucket create log-copies/%020d", before.Head.Number+1), 0)
		early.open(none)
		<-original.reached
		s.begin(2, request{copyOver, 1, 0})
		time.Sleep(200 * time.Millisecond)
		s.gateway(1).crash()
		s.leader().crash()
		original.open(loseRequest)
		twin.open(loseRequest)
	})
}
