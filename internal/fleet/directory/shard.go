package directory

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

// See journal/recovery-source.md for recoveringFor.
const (
	tickEvery = 100 * time.Millisecond
	// saveGap is the least time between two writes of a shard's record.
	saveGap = 100 * time.Millisecond
	// recoveringFor keeps a shard's flag up between the losses of one storm.
	recoveringFor = time.Second
)

// shard is a pool that runs on this gateway, for one term.
type shard struct {
	k               *Keeper
	index           int
	claim, previous ownership.Claim
	start           time.Time
	ctx             context.Context
	stop            context.CancelFunc
	// urgent prompts a save that should not wait for the next tick.
	urgent chan struct{}

	mu         sync.Mutex
	pool       *pool.Pool
	recovering time.Time    // when it last was
	flagged    time.Time    // since when the catalog has said so; zero if it does not
	recorded   pool.Handoff // what this owner last saved; empty while a save is in doubt
	// recordedPins has the pins that the catalog's record may name. Until this owner has saved one, it has those inherited.
	recordedPins pinEnds
	savedPins    bool
	// offeredEviction means that the bucket has the evictionMark, or has failed to take it. An eviction must end in an outage too.
	offeredEviction bool
	// unsavedPins says when those pins were made that no save has taken in yet.
	unsavedPins map[stripe.ID]time.Duration
	// newerThanCopy is nil unless the bucket's copy of the pins is still to be read. It has the stripes that
	// have been pinned, unpinned or evicted meanwhile.
	newerThanCopy map[stripe.ID]bool
}

func newShard(k *Keeper, index int, claim, previous ownership.Claim, handoff pool.Handoff) *shard {
	s := &shard{
		k: k, index: index, claim: claim, previous: previous, start: time.Now(), urgent: make(chan struct{}, 1),
		pool: pool.New(k.cfg.Fleet.Shard(index), claim.Generation(), handoff, rand.Uint64()),

		recordedPins: endsOf(handoff.Pins, 0), unsavedPins: map[stripe.ID]time.Duration{},
	}
	s.ctx, s.stop = context.WithCancel(k.ctx)
	return s
}

// with runs f on the pool, and starts the actions that come of it. A shard that has
// stopped can still be read, and starts nothing.
func (s *shard) with(f func(p *pool.Pool, now time.Duration)) {
	s.mu.Lock()
	f(s.pool, time.Since(s.start))
	actions := s.pool.Actions()
	if s.pool.Recovering() {
		s.recovering = time.Now()
	}
	urgent := s.pool.Deposed() || s.pool.Recovering() && s.flagged.IsZero()
	s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	if urgent {
		prompt(s.urgent)
	}
	for _, a := range actions {
		s.k.tasks.start(func() {
			r := s.k.perform(s.ctx, a)
			if s.ctx.Err() == nil {
				s.with(func(p *pool.Pool, now time.Duration) { p.Done(now, a, r) })
			}
		})
	}
}

func (s *shard) tick() {
	for {
		backlogged := s.k.restorer.Backlogged()
		strained := s.k.restorer.IsStrained()
		affordable := s.k.cfg.Hub.Affords(link.Repairing)
		s.with(func(p *pool.Pool, now time.Duration) {
			if backlogged {
				p.YieldBucket(now)
			}
			if strained {
				p.YieldGateway(now)
			}
			p.HoldRepairs(!affordable)
			p.Tick(now)
		})
		if !sleep.For(s.ctx, tickEvery) {
			return
		}
	}
}

func (s *shard) handoff() pool.Handoff {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pool.Handoff()
}

// record keeps the shard's record in the catalog up to date. A write that succeeds
// also proves that the claim stands.
func (s *shard) record() {
	var saved *pool.Handoff
	for sleep.For(s.ctx, saveGap) {
		select {
		case <-s.urgent:
		case <-time.After(2 * saveGap):
		case <-s.ctx.Done():
			return
		}
		s.mu.Lock()
		handoff := s.pool.Handoff()
		deposed := s.pool.Deposed()
		asked := time.Since(s.start)
		recovering := time.Since(s.recovering) < recoveringFor
		flagged := !s.flagged.IsZero()
		s.mu.Unlock()
		if !deposed && recovering == flagged && reflect.DeepEqual(saved, &handoff) {
			continue
		}
		s.noteRecord(pool.Handoff{})
		sharers, err := s.k.shardRecords.save(s.ctx, s.index, s.claim, handoff, recovering)
		if err != nil {
			saved = nil
			if errors.Is(err, errClaimLost) {
				s.k.replan()
			}
			continue
		}
		saved = &handoff
		s.noteRecord(handoff)
		s.with(func(p *pool.Pool, now time.Duration) {
			s.flagged = (time.Time{})
			if recovering {
				s.flagged = time.Now()
			} else {
				sharers = len(s.k.shards)
			}
			p.Share(sharers)
			if deposed {
				p.Confirm(asked)
			}
		})
	}
}

func (s *shard) noteRecord(handoff pool.Handoff) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recorded = handoff
}

// share passes on how many shards were recovering, if this one was counted among
// them. A shard that was not keeps the even share.
func (s *shard) share(sharers int, asOf time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.flagged.IsZero() && s.flagged.Before(asOf) {
		s.pool.Share(sharers)
	}
}
