package agent

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/route"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/protocol"
)

// See journal/agent.md for leaseHolders and mostRenewals.
const (
	// The first renewal must come before the collector can miss the first gateway,
	// which takes at least 1.7 s from its death. Later ones are well within a lease of 30 s.
	firstRenewal = 500 * time.Millisecond
	laterRenewal = 8 * time.Second
	// leaseHolders is how many gateways keep a download's bytes from being collected.
	leaseHolders = 2
	// rightsLast is how long a gateway's word that a ticket is good lets its bytes come from the disk, or from another download.
	// So a revocation ends such a download as soon as one whose blocks come from gateways.
	rightsLast = blocks.Life
	// mostRenewals may run at once at one gateway. Each needs a connection, and a crowd of downloads that began together
	// would otherwise open two more apiece.
	mostRenewals = 16
	mostGateways = 1024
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

// isGood reports whether a gateway has accepted the ticket within rightsLast, and renews the lease if none has. Bytes
// that no gateway has sent for this very ticket may be served only if it is true.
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
	ranked := l.monitor.view().Rank(l.key)
	holders := ranked[:min(leaseHolders, len(ranked))]
	agreements := make(chan struct{}, len(holders))
	waiting, stopWaiting := context.WithTimeout(ctx, laterRenewal)
	defer stopWaiting()
	go func() {
		defer close(agreements)
		var calls sync.WaitGroup
		for _, g := range holders {
			calls.Go(func() {
				turns := l.renewals.at(g.Address)
				if turns.Acquire(waiting, 1) != nil {
					return
				}
				defer turns.Release(1)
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
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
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
	l.confirm()
	return nil
}

// confirm records that a gateway has just accepted the ticket.
func (l *lease) confirm() { l.confirmed.Store(new(time.Now())) }

// renewals bounds the renewals under way at each gateway. With one bound for all, those at a silent gateway would hold
// up the others, and with them every read from the disk.
type renewals struct {
	turns *lru.Cache[string, *semaphore.Weighted]
}

func newRenewals() renewals {
	turns, _ := lru.New[string, *semaphore.Weighted](mostGateways) // fails only for a size of 0
	return renewals{turns}
}

func (r renewals) at(address string) *semaphore.Weighted {
	fresh := semaphore.NewWeighted(mostRenewals)
	if known, found, _ := r.turns.PeekOrAdd(address, fresh); found {
		return known
	}
	return fresh
}
