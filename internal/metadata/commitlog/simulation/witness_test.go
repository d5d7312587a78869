package simulation

// The members run the product's witnesses, and any process's address can be led to a copy of the bucket.

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/commitlog/simulation/replay"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func (p *process) startWitness(self int) {
	bucket := remoteBucket{p.world.bucket, p}
	p.witness = witness.NewMember(bucket, bucket, p.world.tuning.Way.isDirect(self))
	p.panel = &witness.Panel{Own: p.witness.Look}
	for step := 1; step < members; step++ {
		p.panel.Followers = append(p.panel.Followers, func(ctx context.Context, question []byte) ([]byte, error) {
			to := p.world.member((self + step) % members)
			return callOn(ctx, p, to, "witness", func() ([]byte, error) { return storetest.Ask(to.witness.Look)(ctx, question) })
		})
	}
}

// witness takes a question to the leader, and is broken off as a commit is.
func (m catalogMembers) witness(ctx context.Context, question []byte) ([]byte, error) {
	w := m.from.world
	w.council.mu.Lock()
	r := w.council.routes[m.gateway]
	w.council.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ended, cancel)()
	to := w.leader()
	return callOn(ctx, m.from, to, "witness", func() ([]byte, error) { return storetest.Ask(to.panel.Decide)(ctx, question) })
}

// witnessedTier has the members look for its segments.
type witnessedTier struct {
	storetest.Tier
	witnesses witness.Gateway
}

func (t witnessedTier) Confirm(ctx context.Context, blob stripe.Blob, witnessed bool) error {
	return store.MemoryTier{Witnesses: t.witnesses}.Confirm(ctx, blob, witnessed)
}

// detour leads a process's requests for some keys to a copy of the bucket.
type detour struct {
	replica *backingtest.Fake
	takes   func(key string) bool
}

func (p *process) bucketFor(usual backing.Bucket, key string) backing.Bucket {
	if d := p.astray.Load(); d != nil && d.takes(key) {
		return d.replica
	}
	return usual
}

func (w *world) leadToACopy(takes func(key string) bool, astray ...*process) {
	d := &detour{backingtest.New(), takes}
	for _, key := range w.bucket.Keys() {
		data, _ := w.bucket.Get(w.ctx, key) // nothing is injected into the bucket itself
		_ = d.replica.Put(w.ctx, key, backing.AnyEncryption, data)
	}
	for _, p := range astray {
		p.astray.Store(d)
	}
}

func isOfTheLog(key string) bool {
	return strings.HasPrefix(key, "log") || strings.HasPrefix(key, "checkpoint")
}

func isSegment(key string) bool {
	_, is := stripe.ParseSegmentKey(key)
	return is
}

// Each look is tried by itself: either the segments or the log are led to the copy. If another member is elected just
// before the looks, the member that stored the entry in the copy is among its followers, and must count only once.
func TestAGatewayAndOneMemberThatAreLedToACopyAcknowledgeNothing(t *testing.T) {
	for what, c := range map[string]struct {
		takes func(key string) bool
		size  int
	}{"segments": {isSegment, 5000}, "log": {isOfTheLog, 5000}, "log, for a tiny object,": {isOfTheLog, 1}} {
		for member := range members {
			for _, elect := range []bool{false, true} {
				_, err := inBubble(t, func() (*history, error) {
					s := &script{history: newHistory(newWorld(1, settings{Way: witnessed}))}
					defer s.close()
					s.gates.Store(new([]*gate))
					s.inject(s.judge)
					return s.history, s.writeAstray(c.takes, c.size, member, elect)
				})
				if err != nil {
					t.Errorf("violation with the %s of member %d led to a copy (election: %v): %v", what, member, elect, err)
				}
			}
		}
	}
}

func (s *script) writeAstray(takes func(key string) bool, size, member int, elect bool) error {
	gateway := s.gateway(1)
	write := func() error {
		_, err := gateway.store.Put(s.ctx, s.ref, "k", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, size)))
		return err
	}
	if err := write(); err != nil {
		return fmt.Errorf("before the move: %w", err)
	}
	s.leadToACopy(takes, gateway, s.member(member))
	if elect {
		asking := s.hold(gateway.name, "witness", 0)
		s.world.start(func() {
			asking.reachedWithin(time.Second)
			time.Sleep(200 * time.Millisecond) // for the entry
			s.depose(0)
			asking.open(loseRequest)
		})
	}
	if write() == nil {
		return fmt.Errorf("%s acknowledges a write", gateway.name)
	}
	return nil
}

func TestOneFollowersFaultStallsNoWitnessedWrite(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*process){
		"crashes":          func(p *process) { p.crash() },
		"pauses":           func(p *process) { p.pause(5 * time.Second) },
		"is cut off":       func(p *process) { p.estrange(5 * time.Second) },
		"is led to a copy": func(p *process) { p.world.leadToACopy(func(string) bool { return true }, p) },
	} {
		// Gateway 2 uses member 2, and the leader asks member 1 first.
		w := load(t, settings{Way: witnessed}, 50, 4, 2, func(w *world) {
			time.Sleep(time.Second)
			fault(w.member(1))
		})
		if w.failed > 0 || w.quantile(1) > 500*time.Millisecond {
			t.Errorf("violation if the follower %s: %v", name, w)
		}
	}
}

// This is TestUploadSeeds with the members' looks, whose calls meet the faults too.
func TestWitnessedUploadSeeds(t *testing.T) {
	var total uploadTally
	for seed := range max(*seeds/25, 10) {
		var h *uploadHistory
		var err error
		replay.Run(t, func(*testing.T) { h, err = randomUploads(seed, false) })
		if err != nil {
			t.Fatalf("violation at seed %d: %v\n%v", seed, err, h)
		}
		total.add(h)
	}
	if min(total.acknowledged, total.unknown, total.completed) == 0 {
		t.Fatalf("%d parts were acknowledged, %d had an unknown fate, and %d Completes were done", total.acknowledged, total.unknown, total.completed)
	}
}
