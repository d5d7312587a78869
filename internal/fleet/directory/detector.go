package directory

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
)

// See journal/shard-ownership.md for suspectAfter.
const (
	// suspectAfter is how long a call may take before its gateway is pinged. A call
	// can be slow for good reason; a ping cannot.
	suspectAfter = 25 * time.Millisecond
	pingTimeout  = time.Second
	pingGap      = 100 * time.Millisecond
	// forgetAfter ends the pings to a gateway that nobody asks for any more.
	forgetAfter = 10 * time.Second

	pingMethod rpc.Method[struct{}, struct{}] = "Ping"
)

var errOwnerSilent = errors.New("the shard's owner does not answer")

// failureDetector tells quickly that another gateway has stopped answering, and remembers it
// until it answers again. So one call pays for finding out, and the rest fail at once.
//
// A call may be slow for good reason, so a slow call only makes its gateway a suspect, and
// a suspect is pinged. An answer clears it. Without one, calls to it end at their silence limit.
//
// For example, a shard's owner is paused. A read's call to it is 25 ms old when the first ping
// goes out. 75 ms later the call is ended, and the read turns to the bucket. Later reads do so
// without calling, until a ping is answered.
type failureDetector struct {
	k *Keeper

	mu       sync.Mutex
	suspects map[string]*suspicion // by address, while a ping is unanswered
	lag      lag
}

type suspicion struct {
	since, lastAsked time.Time
	failed, refused  bool
}

func newFailureDetector(k *Keeper) *failureDetector {
	pingMethod.Handle(k.cfg.Server, func(context.Context, *struct{}) (*struct{}, error) { return &struct{}{}, nil })
	return &failureDetector{k: k, suspects: map[string]*suspicion{}}
}

// guard runs call, and ends it once the gateway has left a ping unanswered for silenceLimit,
// or for longer if answers have been slow of late.
func (r *failureDetector) guard(ctx context.Context, address string, silenceLimit time.Duration, call func(context.Context) error) error {
	if r.silent(address, silenceLimit) {
		return errOwnerSilent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer sleep.Every(ctx, suspectAfter, func() bool {
		r.suspect(address)
		if r.silent(address, silenceLimit) {
			cancel()
		}
		return true
	})()
	err := call(ctx)
	if errors.Is(err, rpc.ErrUnreachable) && ctx.Err() == nil {
		r.suspect(address)
	}
	return err
}

func (r *failureDetector) silent(address string, silenceLimit time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.suspects[address]
	if d == nil {
		return false
	}
	d.lastAsked = time.Now()
	return d.failed || d.lastAsked.Sub(d.since) >= r.lag.stretch(d.lastAsked, silenceLimit)
}

// refuses reports whether nothing listens at the address, so its gateway is dead.
func (r *failureDetector) refuses(address string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.suspects[address]
	return d != nil && d.refused
}

func (r *failureDetector) suspect(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.suspects[address] != nil {
		return
	}
	d := &suspicion{since: time.Now(), lastAsked: time.Now()}
	r.suspects[address] = d
	r.k.tasks.start(func() {
		for r.ping(address, d) && sleep.For(r.k.ctx, pingGap) {
		}
	})
}

// ping reports whether the gateway is still a suspect.
func (r *failureDetector) ping(address string, d *suspicion) bool {
	ctx, cancel := context.WithTimeout(r.k.ctx, pingTimeout)
	defer cancel()
	_, err := pingMethod.Call(ctx, r.k.cfg.Client, address, &struct{}{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil && !d.failed { // one that was away says nothing about the link
		r.lag.answered(time.Now(), time.Since(d.since))
	}
	cleared := err == nil || time.Since(d.lastAsked) > forgetAfter
	refused := !cleared && errors.Is(err, syscall.ECONNREFUSED)
	if refused != d.refused {
		r.k.replan()
		prompt(r.k.reshare)
	}
	if cleared {
		delete(r.suspects, address)
		return false
	}
	d.failed = true
	d.refused = refused
	return true
}
