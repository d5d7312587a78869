package directory

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

// See journal/busy-links.md for readSilenceLimit and writeSilenceLimit.
const (
	// readSilenceLimit is about what the bucket would take instead.
	readSilenceLimit = 75 * time.Millisecond
	// writeSilenceLimit is longer: a write that skips memory slows its first reader too.
	writeSilenceLimit = 500 * time.Millisecond
	// operatorSilenceLimit outlasts a takeover.
	operatorSilenceLimit = 5 * time.Second
	// coldStartWait is how long a placement waits for instances that are starting.
	coldStartWait = 1500 * time.Millisecond
	// arrivalWait outlasts the time that a gateway keeps a new stripe from instances.
	arrivalWait = 5 * time.Second
	// evictionWait outlasts the probes by which a silent instance is given up.
	evictionWait = 20 * time.Second
	// inventoryWait is how long a lookup waits for a new owner's inventories. It is less than the
	// bucket would take, since the read may have to go there afterwards. See journal/runs/the-full-peak.md.
	inventoryWait = 50 * time.Millisecond

	recallMethod rpc.Method[question[stripe.Stripe], fleet.Location] = "Recall"
)

var (
	// ErrPinQuota means that pinning a stripe would leave too little for other data.
	ErrPinQuota = errors.New("the quota for pinned data is used up")

	errBadStripe  = errors.New("malformed stripe")
	errStillHeld  = errors.New("some instances have not confirmed that they dropped it, or its pin is still on record: try again")
	errInheriting = errors.New("the shard's new owner does not know yet what its instances hold")
)

// calls are the routes to a shard.
type calls struct {
	locate route[locateRequest, fleet.Location]
	place  route[placeRequest, []fleet.Target]
	notes  route[[]note, struct{}]
	stat   route[stripe.Stripe, pool.StripeState]
	pin    route[pinRequest, bool]
	evict  route[stripe.Stripe, struct{}]
}

type (
	locateRequest struct {
		Stripe stripe.Stripe
		Use    fleet.Use
	}
	placeRequest struct {
		Stripe stripe.Stripe
		Why    fleet.Reason
	}
	pinRequest struct {
		Stripe stripe.Stripe
		For    time.Duration
	}
)

func newCalls(k *Keeper) calls {
	offerMethod.Handle(k.cfg.Server, k.acceptOffer)
	recallMethod.Handle(k.cfg.Server, k.recall)
	return calls{
		locate: newRoute(k, "Locate", readSilenceLimit, (*shard).locate),
		place:  newRoute(k, "Place", writeSilenceLimit, (*shard).place),
		notes:  newRoute(k, "Notes", writeSilenceLimit, (*shard).note),
		stat:   newRoute(k, "StatStripe", operatorSilenceLimit, (*shard).stat),
		pin:    newRoute(k, "PinStripe", operatorSilenceLimit, (*shard).pin),
		evict:  newRoute(k, "PurgeStripe", operatorSilenceLimit, (*shard).evict),
	}
}

// Locate implements fleet.Directory.
func (k *Keeper) Locate(ctx context.Context, s stripe.Stripe, use fleet.Use) (fleet.Location, error) {
	return k.calls.locate.call(ctx, k.shardOf(s.ID), locateRequest{s, use})
}

// Place implements fleet.Directory.
func (k *Keeper) Place(ctx context.Context, s stripe.Stripe, why fleet.Reason) ([]fleet.Target, error) {
	shard := k.shardOf(s.ID)
	targets, err := k.calls.place.call(ctx, shard, placeRequest{s, why})
	if why == fleet.Written && len(targets) == 0 && (err != nil || ctx.Err() != nil) {
		k.Unplaced(s)
	}
	return targets, err
}

// Stat describes a stripe in this gateway's zone, without counting as a use of it. A pin that was
// ended or shortened still counts while the next owner would inherit it.
func (k *Keeper) Stat(ctx context.Context, s stripe.Stripe) (pool.StripeState, error) {
	return k.calls.stat.call(ctx, k.shardOf(s.ID), s)
}

// StatZones is Stat in every zone, by their names. One that fails holds nothing.
func (k *Keeper) StatZones(ctx context.Context, s stripe.Stripe) (map[string]pool.StripeState, error) {
	var mu sync.Mutex
	states := map[string]pool.StripeState{}
	err := k.inEveryZone(s.ID, func(shard int) error {
		state, err := k.calls.stat.call(ctx, shard, s)
		zone, _ := k.cfg.Fleet.Split(shard)
		mu.Lock()
		defer mu.Unlock()
		states[k.cfg.Fleet.ZoneName(zone)] = state
		return err
	})
	return states, err
}

// Pin has a stripe brought into the memory of every zone, in the background, and kept there for d.
// With d zero it is only brought in, or unpinned. A pin ends early, and the stripe
// then ages like any other, if the catalog and the shard's owner are lost together.
func (k *Keeper) Pin(ctx context.Context, s stripe.Stripe, d time.Duration) error {
	return k.inEveryZone(s.ID, func(shard int) error {
		ok, err := k.calls.pin.call(ctx, shard, pinRequest{s, d})
		if err == nil && !ok {
			return ErrPinQuota
		}
		return err
	})
}

// Evict takes a stripe out of the memory of every zone, pinned or not. It returns nil only once the instances have dropped it.
func (k *Keeper) Evict(ctx context.Context, s stripe.Stripe) error {
	return k.inEveryZone(s.ID, func(shard int) error {
		_, err := k.calls.evict.call(ctx, shard, s)
		return err
	})
}

// inEveryZone makes a call to each of a stripe's shards at once. A zone that fails does not stop the others.
func (k *Keeper) inEveryZone(id stripe.ID, call func(shard int) error) error {
	var calls errgroup.Group
	for _, shard := range k.shardsOf(id) {
		calls.Go(func() error {
			err := call(shard)
			if zone, _ := k.cfg.Fleet.Split(shard); err != nil && zone != k.zone {
				return fmt.Errorf("in %s: %w", k.cfg.Fleet.ZoneName(zone), err)
			}
			return err
		})
	}
	return calls.Wait()
}

// locate fails rather than call a stripe absent while inventories are still awaited.
func (s *shard) locate(ctx context.Context, r locateRequest) (loc fleet.Location, err error) {
	if !r.Stripe.Valid() {
		return fleet.Location{}, errBadStripe
	}
	var unsure bool
	look := func(use fleet.Use) {
		s.with(func(p *pool.Pool, now time.Duration) {
			loc = p.Locate(now, r.Stripe, use)
			unsure = len(loc.Holders) < int(r.Stripe.Data) && p.Inheriting()
		})
	}
	look(r.Use)
	if !unsure {
		return loc, nil
	}
	// The directory is still being rebuilt. If the last owner lives, it knows.
	deadline := time.Now().Add(inventoryWait)
	if old, err := s.k.askFormer(ctx, s.previous, &question[stripe.Stripe]{s.index, r.Stripe}); err == nil {
		return *old, nil
	}
	for look(fleet.Use{}); unsure; look(fleet.Use{}) {
		if time.Now().After(deadline) || !sleep.For(ctx, retryEvery) {
			return fleet.Location{}, errInheriting
		}
	}
	return loc, nil
}

func (k *Keeper) askFormer(ctx context.Context, former ownership.Claim, q *question[stripe.Stripe]) (loc *fleet.Location, err error) {
	if former.Owner == k.name || former.Owner == "" {
		return k.recall(ctx, q)
	}
	err = k.detector.guard(ctx, former.Address, readSilenceLimit, func(ctx context.Context) (err error) {
		loc, err = recallMethod.Call(ctx, k.cfg.Client, former.Address, q)
		return err
	})
	return loc, err
}

// recall answers from the directory that this gateway had before the shard moved.
func (k *Keeper) recall(_ context.Context, q *question[stripe.Stripe]) (*fleet.Location, error) {
	if q.Shard < 0 || q.Shard >= len(k.shards) {
		return nil, errNoSuchShard
	}
	k.mu.RLock()
	s := k.former[q.Shard]
	if s == nil {
		s = k.shards[q.Shard] // it has not heard yet
	}
	k.mu.RUnlock()
	var loc fleet.Location
	if s != nil {
		s.with(func(p *pool.Pool, now time.Duration) { loc = p.Locate(now, q.Request, fleet.Use{}) })
	}
	if len(loc.Holders) < int(q.Request.Data) {
		return nil, errors.New("the former owner does not know the stripe")
	}
	return &loc, nil
}

func (s *shard) place(ctx context.Context, r placeRequest) (targets []fleet.Target, err error) {
	if !r.Stripe.Valid() {
		return nil, errBadStripe
	}
	for deadline := time.Now().Add(coldStartWait); ; {
		var wait bool
		s.with(func(p *pool.Pool, now time.Duration) {
			targets, wait = p.Place(now, r.Stripe, r.Why, s.ctx.Err() == nil && time.Now().Before(deadline))
		})
		if !wait || !sleep.For(ctx, retryEvery) {
			return targets, nil
		}
	}
}

// stat waits for a stripe that is on its way, so that what was just written does not seem to be missing.
func (s *shard) stat(ctx context.Context, st stripe.Stripe) (state pool.StripeState, err error) {
	for deadline := time.Now().Add(arrivalWait); ; {
		var arriving bool
		s.with(func(p *pool.Pool, now time.Duration) {
			state = p.Stat(now, st)
			state.PinnedFor = max(state.PinnedFor, s.recordedPins[st.ID]-now)
			_, state.PinUnsaved = s.unsavedPins[st.ID]
			arriving = p.Arriving(st.ID)
		})
		if !arriving || time.Now().After(deadline) || !sleep.For(ctx, tickEvery/4) {
			return state, nil
		}
	}
}

func (s *shard) pin(_ context.Context, r pinRequest) (ok bool, err error) {
	if !r.Stripe.Valid() {
		return false, errBadStripe
	}
	s.with(func(p *pool.Pool, now time.Duration) {
		ok = p.Pin(now, r.Stripe, r.For)
		s.overruleCopy(r.Stripe.ID)
		if ok && r.For > 0 {
			s.unsavedPins[r.Stripe.ID] = now
		}
	})
	return ok, nil
}

func (s *shard) evict(ctx context.Context, st stripe.Stripe) (struct{}, error) {
	s.with(func(p *pool.Pool, now time.Duration) {
		p.Evict(now, st.ID)
		s.overruleCopy(st.ID)
	})
	for deadline := time.Now().Add(evictionWait); ; {
		var gone bool
		s.with(func(p *pool.Pool, now time.Duration) {
			gone = p.Evicted(now, st) && p.IsOnRecord(s.recorded) && s.offeredEviction && !s.pinMayBeOnRecord(st.ID)
		})
		if gone {
			return struct{}{}, nil
		}
		if time.Now().After(deadline) || s.ctx.Err() != nil || !sleep.For(ctx, tickEvery/4) {
			return struct{}{}, errStillHeld
		}
	}
}
