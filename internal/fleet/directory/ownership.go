package directory

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

// See journal/shard-ownership.md for pollEvery and lingerFor.
const (
	// pollEvery is how often the claims are read. They are few and small, and a
	// poll, unlike a watch, carries nothing over from a catalog that was rebuilt.
	pollEvery = 250 * time.Millisecond
	// offerTimeout bounds a handover.
	offerTimeout = 1500 * time.Millisecond
	// lingerFor is how long a former owner answers from its old directory, while the
	// new one takes inventories.
	lingerFor = 2 * time.Second

	offerMethod rpc.Method[offerRequest, ownership.Claim] = "OfferShard"
)

type offerRequest struct {
	Shard int
	Claim ownership.Claim
	// Handoff is fresher than the one in the catalog.
	Handoff pool.Handoff `cbor:"Legacy"`
}

// offer is a request on its way to the goroutine that takes and yields shards.
type offer struct {
	offerRequest
	done chan error
}

// own keeps this gateway's shards in line with the claims, until the keeper stops.
func (k *Keeper) own() {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	var offering sync.Map // the shards whose offers are under way
	for {
		changed := k.cfg.Roster.Changed()
		fresh := k.poll()
		k.mu.Lock()
		moves := k.table.Plan(k.now(), k.roster(k.zone))
		k.mu.Unlock()
		for _, m := range moves {
			switch {
			case m.Verb == ownership.Yield:
				k.install(m.Shard, nil)
			case fresh && m.Verb == ownership.Take:
				err := k.take(m.Shard, m.Expect, nil)
				fresh = err == nil || errors.Is(err, errClaimLost)
			case fresh && m.Verb == ownership.Offer:
				_, busy := offering.LoadOrStore(m.Shard, true)
				if !busy {
					k.tasks.start(func() { k.offer(m); offering.Delete(m.Shard) })
				}
			}
		}
		select {
		case <-ticker.C:
		case <-changed:
		case <-k.nudge:
		case o := <-k.offers:
			o.done <- k.take(o.Shard, o.Claim, &o.Handoff)
		case <-k.ctx.Done():
			return
		}
	}
}

// replan has the claims looked at again soon.
func (k *Keeper) replan() { prompt(k.nudge) }

func prompt(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// poll reads the claims, and reports whether the catalog answered.
func (k *Keeper) poll() bool {
	asked := time.Now()
	reading, recovering, err := k.shardRecords.read(k.ctx)
	if err != nil {
		k.cfg.Logger.Debug("shard claims not read", "error", err)
		recovering = len(k.shards)
	} else {
		k.mu.Lock()
		k.table.Observe(k.now(), reading)
		k.mu.Unlock()
	}
	for _, s := range k.owned() {
		s.share(recovering, asked)
	}
	return err == nil
}

// take claims a shard and starts its pool on the instances of the last owner.
func (k *Keeper) take(index int, expect ownership.Claim, handed *pool.Handoff) error {
	claim, handoff, err := k.shardRecords.take(k.ctx, index, expect, claimRecord{Owner: k.name, Address: k.cfg.Roster.Self().Peer})
	if err != nil {
		return err
	}
	k.mu.RLock()
	previous := k.table.Claim(index)
	running := k.shards[index]
	k.mu.RUnlock()
	firstOwnerEver := claim.Epoch == 1 && expect.Term == 0
	pins := handoff.Pins
	newerThanCopy := newerThanCopyIn(pins)
	if pins == nil && running == nil && !firstOwnerEver {
		if pins, err = readPinCopy(k.ctx, k.cfg.Bucket, index); err != nil {
			k.cfg.Logger.Warn("any pins of a shard are out of force until the bucket answers", "shard", index, "error", err)
			newerThanCopy = map[stripe.ID]bool{}
		}
	}
	if handed != nil {
		handoff = *handed
	} else if running != nil {
		handoff = running.handoff().Merge(handoff)
		running.with(func(p *pool.Pool, now time.Duration) {
			pins = p.Pins(now, mostSavedPins)
			newerThanCopy = maps.Clone(running.newerThanCopy)
		})
	}
	handoff.Pins = pins
	handoff.Evicted = handoff.Evicted || hasMark(pins, evictionMark())
	if firstOwnerEver {
		handoff.Complete = true
	}
	s := newShard(k, index, claim, previous, handoff)
	s.newerThanCopy = newerThanCopy
	k.install(index, s)
	k.cfg.Logger.Info("took shard", "shard", index, "term", claim.Term, "from", previous.Owner, "instances", len(handoff.Instances))
	return nil
}

// install replaces the shard that runs here, with none if s is nil.
func (k *Keeper) install(index int, s *shard) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if old := k.shards[index]; old != nil {
		old.stop()
		k.former[index] = old
		k.tasks.start(func() {
			sleep.For(k.ctx, lingerFor)
			k.mu.Lock()
			defer k.mu.Unlock()
			if k.former[index] == old {
				k.former[index] = nil
			}
		})
	}
	k.shards[index] = s
	if s == nil {
		k.table.Yielded(index)
		k.cfg.Logger.Info("gave up shard", "shard", index, "to", k.table.Claim(index).Owner)
		return
	}
	k.table.Took(k.now(), index, s.claim)
	k.tasks.start(s.tick)
	k.tasks.start(s.keepActive)
	k.tasks.start(s.checkWhileIdle)
	k.tasks.start(s.record)
	k.tasks.start(s.recordPins)
}

// offer asks another gateway to take a shard. The shard runs here until it has.
func (k *Keeper) offer(m ownership.Move) {
	s, _ := k.find(m.Shard)
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(k.ctx, offerTimeout)
	defer cancel()
	claim, err := offerMethod.Call(ctx, k.cfg.Client, m.To.Address, &offerRequest{Shard: m.Shard, Claim: s.claim, Handoff: s.handoff()})
	if err != nil {
		k.cfg.Logger.Debug("shard not handed over", "shard", m.Shard, "to", m.To.Name, "error", err)
		return
	}
	k.learn(m.Shard, *claim)
}

func (k *Keeper) acceptOffer(ctx context.Context, r *offerRequest) (*ownership.Claim, error) {
	if r.Shard < 0 || r.Shard >= len(k.shards) {
		return nil, errNoSuchShard
	}
	if k.cfg.Roster.Self().Draining {
		return nil, errors.New("this gateway is draining")
	}
	k.learn(r.Shard, r.Claim)
	o := offer{*r, make(chan error, 1)}
	select {
	case k.offers <- o:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := <-o.done; err != nil {
		return nil, err
	}
	_, claim := k.find(r.Shard)
	return &claim, nil
}

// find returns the latest claim known, and the shard if it runs here under that claim.
func (k *Keeper) find(index int) (*shard, ownership.Claim) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	s := k.shards[index]
	claim := k.table.Claim(index)
	if s == nil || claim.Owner != k.name {
		return nil, claim
	}
	return s, claim
}

// learn notes a claim that another gateway told of, and reports whether it was news.
func (k *Keeper) learn(index int, c ownership.Claim) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	news := k.table.Learn(k.now(), index, c)
	if news {
		k.replan()
	}
	return news
}
