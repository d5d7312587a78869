package keeper

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"mayfly/internal/peer"
	"mayfly/internal/sleep"
)

const (
	// doubtAfter is how long a call may take before its gateway is pinged. A call
	// can be slow for good reason; a ping cannot.
	doubtAfter  = 25 * time.Millisecond
	pingTimeout = time.Second
	pingGap     = 100 * time.Millisecond
	// forgetAfter ends the pings to a gateway that nobody asks for any more.
	forgetAfter = 10 * time.Second

	pingMethod peer.Method[struct{}, struct{}] = "Ping"
)

var errOwnerSilent = errors.New("the shard's owner does not answer")

// reach tells quickly that another gateway has stopped answering, and remembers it
// until it answers again. So one call pays for finding out, and the rest fail at once.
//
// A call may be slow for good reason, so a slow call only makes its gateway a suspect, and
// a suspect is pinged. An answer clears it. Without one, calls to it end at their silence limit.
//
// For example, a shard's owner is paused. A read's call to it is 25 ms old when the first ping
// goes out. 75 ms later the call is ended, and the read turns to the bucket. Later reads do so
// without calling, until a ping is answered.
type reach struct {
	k *Keeper

	mu     sync.Mutex
	doubts map[string]*doubt // by address, while a ping is unanswered
	lag    lag
}

type doubt struct {
	since, lastAsked time.Time
	failed, refused  bool
}

func newReach(k *Keeper) *reach {
	pingMethod.Handle(k.cfg.Server, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	return &reach{k: k, doubts: map[string]*doubt{}}
}

// guard runs call, and ends it once the gateway has left a ping unanswered for patience,
// or for longer if answers have been slow of late.
func (r *reach) guard(ctx context.Context, address string, patience time.Duration, call func(context.Context) error) error {
	if r.silent(address, patience) {
		return errOwnerSilent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(doubtAfter, func() {
		for r.doubt(address); !r.silent(address, patience) && sleep.For(ctx, doubtAfter); {
			r.doubt(address)
		}
		cancel()
	})
	defer watchdog.Stop()
	err := call(ctx)
	if errors.Is(err, peer.ErrUnreachable) && ctx.Err() == nil {
		r.doubt(address)
	}
	return err
}

func (r *reach) silent(address string, patience time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.doubts[address]
	if d == nil {
		return false
	}
	d.lastAsked = time.Now()
	return d.failed || d.lastAsked.Sub(d.since) >= r.lag.stretch(d.lastAsked, patience)
}

// refuses reports whether nothing listens at the address, so its gateway is dead.
func (r *reach) refuses(address string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.doubts[address]
	return d != nil && d.refused
}

func (r *reach) doubt(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.doubts[address] != nil {
		return
	}
	d := &doubt{since: time.Now(), lastAsked: time.Now()}
	r.doubts[address] = d
	r.k.tasks.start(func() {
		for r.ping(address, d) && sleep.For(r.k.ctx, pingGap) {
		}
	})
}

// ping reports whether the doubt remains.
func (r *reach) ping(address string, d *doubt) bool {
	ctx, cancel := context.WithTimeout(r.k.ctx, pingTimeout)
	defer cancel()
	_, err := pingMethod.Call(ctx, r.k.cfg.Client, address, &struct{}{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && !d.failed { // one that was away says nothing about the link
		r.lag.answered(time.Now(), time.Since(d.since))
	}
	if err == nil || time.Since(d.lastAsked) > forgetAfter {
		delete(r.doubts, address)
		return false
	}
	refused := errors.Is(err, syscall.ECONNREFUSED)
	if refused && !d.refused {
		r.k.replan()
	}
	d.failed = true
	d.refused = refused
	return true
}
