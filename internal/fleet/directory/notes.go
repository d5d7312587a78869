package directory

import (
	"context"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

const (
	// maxNotes bounds what waits for one shard, and maxBatch one call.
	maxNotes = 16384
	maxBatch = 512
	// noteLife outlasts a takeover. A note that is lost costs little: the owner
	// audits a put that it never hears of, and deleted data ages out.
	noteLife = 6 * time.Second
)

// note is news for a shard's owner that needs no answer.
type note struct {
	Kind           noteKind
	Stripe         stripe.Stripe
	Stored, Failed []fleet.Holder // placed
	Holder         fleet.Holder   // troubled
	Trouble        fleet.Trouble  // troubled
}

type noteKind uint8

const (
	placed noteKind = iota
	troubled
	deleted
	unplaced // written, but its writer gave up asking where to put it
	expected
)

// outbox holds the notes for one shard, in order.
type outbox struct {
	mu      sync.Mutex
	notes   []note
	sending bool
}

// Placed implements fleet.Directory.
func (k *Keeper) Placed(s stripe.Stripe, stored, failed []fleet.Holder) {
	k.post(k.shardOf(s.ID), note{Kind: placed, Stripe: s, Stored: stored, Failed: failed})
}

// Expect implements fleet.Directory.
func (k *Keeper) Expect(s stripe.Stripe) bool {
	shard := k.shardOf(s.ID)
	if k.cfg.Fleet.Shard(shard).Slots < int(s.Data) {
		return false
	}
	k.post(shard, note{Kind: expected, Stripe: s})
	return true
}

// Unplaced implements fleet.Directory.
func (k *Keeper) Unplaced(s stripe.Stripe) {
	k.post(k.shardOf(s.ID), note{Kind: unplaced, Stripe: s})
}

// Report implements fleet.Directory. Only fleet.Missing needs the stripe.
func (k *Keeper) Report(s stripe.Stripe, h fleet.Holder, t fleet.Trouble) {
	if shard := h.Instance.Slot.Shard(); shard < len(k.shards) {
		k.post(shard, note{Kind: troubled, Stripe: s, Holder: h, Trouble: t})
	}
}

// Forget implements fleet.Directory.
func (k *Keeper) Forget(blobs []stripe.Blob) {
	for _, b := range blobs {
		for i := range b.Stripes() {
			s := b.Stripe(i)
			for _, shard := range k.shardsOf(s.ID) {
				k.post(shard, note{Kind: deleted, Stripe: s})
			}
		}
	}
}

// heedHangUps has an instance of this gateway's shards probed when its socket closes.
// That is often the first sign of its death, but it may never come.
func (k *Keeper) heedHangUps() {
	for {
		select {
		case in := <-k.cfg.Hub.HungUp():
			if shard := in.Slot.Shard(); shard < len(k.shards) {
				if s, _ := k.find(shard); s != nil {
					k.Report(stripe.Stripe{}, fleet.Holder{Instance: in}, fleet.Unreachable)
				}
			}
		case <-k.ctx.Done():
			return
		}
	}
}

func (k *Keeper) post(shard int, n note) {
	o := &k.outboxes[shard]
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.notes) < maxNotes {
		o.notes = append(o.notes, n)
	}
	if !o.sending {
		o.sending = true
		k.tasks.start(func() {
			for batch := o.next(); len(batch) > 0; batch = o.next() {
				k.deliver(shard, batch)
			}
		})
	}
}

func (o *outbox) next() []note {
	o.mu.Lock()
	defer o.mu.Unlock()
	n := min(len(o.notes), maxBatch)
	batch := o.notes[:n]
	o.notes = o.notes[n:]
	if n == 0 {
		o.notes = nil
		o.sending = false
	}
	return batch
}

func (k *Keeper) deliver(shard int, batch []note) {
	ctx, cancel := context.WithTimeout(k.ctx, noteLife)
	defer cancel()
	for {
		if _, err := k.calls.notes.call(ctx, shard, batch); err == nil || !sleep.For(ctx, pingGap) {
			return
		}
	}
}

func (s *shard) note(_ context.Context, notes []note) (struct{}, error) {
	s.with(func(p *pool.Pool, now time.Duration) {
		for _, n := range notes {
			switch n.Kind {
			case placed:
				p.Placed(now, n.Stripe, n.Stored, n.Failed)
			case troubled:
				p.Report(now, n.Stripe.ID, n.Holder, n.Trouble)
			case deleted:
				p.Forget(now, n.Stripe.ID)
			case unplaced:
				p.Unplaced(now, n.Stripe)
			case expected:
				p.Expect(now, n.Stripe)
			}
		}
	})
	return struct{}{}, nil
}
