package agent

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/route"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/protocol"
)

// See journal/agent.md for leaseHolders.
const (
	// The first renewal must come before the collector can miss the first gateway,
	// which takes at least 1.7 s from its death. Later ones are well within a lease of 30 s.
	firstRenewal = 500 * time.Millisecond
	laterRenewal = 8 * time.Second
	// leaseHolders is how many gateways keep a download's bytes from being collected.
	leaseHolders = 2
	// rightsLast is how long a gateway's word that a ticket is good lets its bytes come from the disk.
	// So a revocation ends such a download as soon as one whose blocks come from gateways.
	rightsLast = blocks.Life
)

// lease is the right to a GET's bytes. Renewing it keeps its ticket good, and those bytes in the bucket.
// It is safe for concurrent use.
type lease struct {
	*Agent
	holder string
	key    route.Key // which chooses the gateways that are asked
	began  time.Time

	ticket    atomic.Pointer[string]    // the latest
	confirmed atomic.Pointer[time.Time] // when a gateway last accepted it

	checking sync.Mutex // held while isGood asks
	refused  time.Time  // when isGood last asked in vain
}

// newLease is for a ticket that a gateway has just issued.
func (a *Agent) newLease(holder, ticket string) *lease {
	l := &lease{Agent: a, holder: holder, key: route.AnyKey(), began: time.Now()}
	l.ticket.Store(&ticket)
	l.confirmed.Store(&l.began)
	return l
}

// request returns one of the agent's own calls, with the ticket as its body.
func (l *lease) request(ctx context.Context, address, path string) request {
	return l.signer.own(ctx, l.holder, http.MethodPost, address, path, *l.ticket.Load())
}

// keepUntil renews the lease in the background until ctx ends. A download whose client takes nothing ends at stallLimit.
func (l *lease) keepUntil(ctx context.Context) {
	time.AfterFunc(firstRenewal, func() {
		ctx, cancel := context.WithDeadline(ctx, l.began.Add(protocol.LongestDownload))
		defer cancel()
		for ctx.Err() == nil {
			pause := firstRenewal
			if l.renew(ctx, leaseHolders) {
				pause = laterRenewal
			}
			sleep.For(ctx, pause)
		}
	})
}

// isGood reports whether a gateway has accepted the ticket within rightsLast, and renews the lease if none has.
func (l *lease) isGood(ctx context.Context) bool {
	l.checking.Lock()
	defer l.checking.Unlock()
	if time.Since(*l.confirmed.Load()) < rightsLast {
		return true
	}
	if time.Since(l.refused) < rightsLast {
		return false
	}
	good := l.renew(ctx, 1)
	if !good && ctx.Err() == nil {
		l.refused = time.Now()
	}
	return good
}

// renew asks the first few gateways at once. It returns true as soon as so many have agreed, or all that there are.
func (l *lease) renew(ctx context.Context, needed int) bool {
	if l.renewals.Acquire(ctx, 1) != nil {
		return false
	}
	ranked := l.monitor.view().Rank(l.key)
	holders := ranked[:min(leaseHolders, len(ranked))]
	agreements := make(chan struct{}, len(holders))
	go func() {
		defer l.renewals.Release(1)
		defer close(agreements)
		ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
		defer cancel()
		var calls sync.WaitGroup
		for _, g := range holders {
			calls.Go(func() {
				if l.renewAt(ctx, g.Address) == nil {
					agreements <- struct{}{}
				}
			})
		}
		calls.Wait()
	}()
	needed = min(needed, len(holders))
	for range agreements {
		if needed--; needed == 0 {
			return true
		}
	}
	return false
}

func (l *lease) renewAt(ctx context.Context, address string) error {
	r := l.request(ctx, address, protocol.RenewPath)
	r.header.Set(protocol.ProlongHeader, "1")
	header, _, err := l.pool.call(ctx, address, r)
	if err != nil {
		l.monitor.await(address)
		return err
	}
	if prolonged := header.Get(protocol.TicketHeader); prolonged != "" {
		l.ticket.Store(&prolonged)
	}
	l.confirmed.Store(new(time.Now()))
	return nil
}
