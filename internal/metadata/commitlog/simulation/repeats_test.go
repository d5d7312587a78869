package simulation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// agent stands between a client and one gateway at a time. It replies to no gateway that it has left.
type agent struct {
	mu      sync.Mutex
	current *agentConn
	id      catalog.CommandID
}

type agentConn struct{ *agent }

func (*agentConn) Allowed() error { return nil }

func (c *agentConn) Waiting(id catalog.CommandID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current != c {
		return errLost
	}
	c.id = id
	return nil
}

func (a *agent) reconnect() (*agentConn, catalog.CommandID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.current = &agentConn{a}
	return a.current, a.id
}

// repeating sends a write to one gateway after another, whenever one fails or takes longer than the seed allows.
// It counts the repeats that found the write made.
func repeating(recalled *atomic.Int64) sender {
	return func(ctx context.Context, h *history, gateway int, in request) (_ byte, err error) {
		if in.verb == get {
			return sendOnce(ctx, h, gateway, in)
		}
		var a agent
		defer a.reconnect()
		for try := range gateways {
			p, ended := h.gateway((gateway+try)%gateways), make(chan error, 1)
			conn, id := a.reconnect()
			go func() {
				w := p.store.NewWrite(conn, catalog.Origin{}, time.Now())
				if id != (catalog.CommandID{}) {
					if err := w.Repeat(p.ctx, id); err != nil {
						ended <- err
						return
					}
					if w.TookEffectEarlier() {
						recalled.Add(1)
					}
				}
				_, err := h.perform(p.ctx, p, w, in)
				ended <- err
			}()
			select {
			case err = <-ended:
			case <-time.After(between(h.dice(p.name, fmt.Sprint(in)), 0, 300*time.Millisecond<<(3*try))):
				err = errLost
			}
			if _, refused := errors.AsType[object.Refusal](err); err == nil || refused {
				break
			}
		}
		return 0, err
	}
}

func TestRepeatedSeeds(t *testing.T) {
	t.Parallel()
	var recalled atomic.Int64
	for seed := uint64(1); seed <= *seeds/10; seed++ {
		if h, err := inBubble(t, func() (*history, error) { return randomRunOf(seed, repeating(&recalled)) }); err != nil {
			t.Fatalf("violation at seed %d: %v\n%v", seed, err, h)
		}
	}
	t.Logf("%d repeats found their write made", recalled.Load())
	if recalled.Load() == 0 {
		t.Fatal("the runs were too tame to show anything")
	}
}
