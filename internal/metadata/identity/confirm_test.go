package identity_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// writer is a gateway and the catalog's three members. Each has a proxy of its own in front of one store.
type writer struct {
	gateway, leader           *node
	gatewayProxy, leaderProxy *server
	followerProxies           [2]*server
	witnesses                 witness.Gateway
	silentUntil               time.Time // the leader answers no question before

	direct  direct
	catalog *catalog.Catalog
	host    *commitlog.Host
	log     storetest.Log
	// answered, if set, sees each outcome on its way to the gateway.
	answered func(*catalog.Outcome)
}

// direct says which of the two take their proxies for S3 itself.
type direct struct{ gateway, leader bool }

// unlessBothAreDirect runs a test three times. One node's word changes nothing.
func unlessBothAreDirect(t *testing.T, test func(t *testing.T, w *writer)) {
	for _, d := range []direct{{}, {gateway: true}, {leader: true}} {
		t.Run(fmt.Sprintf("%+v", d), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newWriterWith(t, d)) })
		})
	}
}

func newWriter(t *testing.T) *writer { return newWriterWith(t, direct{}) }

func newWriterWith(t *testing.T, d direct) *writer {
	disk := newStore(t)
	must(t, disk.Delete(t.Context(), "log/1"))
	c := catalog.New(memkv.New())
	must(t, rebuild.Recover(t.Context(), slog.New(slog.DiscardHandler), c, disk, 1))
	w := &writer{direct: d, catalog: c, gatewayProxy: startServer(t, disk), leaderProxy: startServer(t, disk)}
	w.gateway = startNode(t, addressOf(w.gatewayProxy))
	w.leader = startNode(t, addressOf(w.leaderProxy))
	panel := &witness.Panel{Own: witness.NewMember(w.leader.Bucket, w.leader.Bare, d.leader).Look}
	for i := range w.followerProxies {
		w.followerProxies[i] = startServer(t, disk)
		follower := startNode(t, addressOf(w.followerProxies[i]))
		panel.Followers = append(panel.Followers, storetest.Ask(witness.NewMember(follower.Bucket, follower.Bare, false).Look))
	}
	w.witnesses = witness.Gateway{Servers: 1, AtS3: d.gateway, Leader: func(ctx context.Context, question []byte) ([]byte, error) {
		if time.Now().Before(w.silentUntil) {
			return nil, errors.New("no leader")
		}
		return storetest.Ask(panel.Decide)(ctx, question)
	}}
	alone := commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}
	w.host = commitlog.NewHost(commitlog.HostConfig{Bucket: w.leader.Bucket, Direct: d.leader, Others: alone})
	w.host.Admit(c.Store())
	go w.host.Lead(t.Context(), c)
	time.Sleep(time.Second)
	w.log = storetest.NewLog(commitlog.Config{Catalog: c, Bucket: w.gateway.Bucket, Unguarded: w.gateway.Bare, Direct: d.gateway, Trip: w.gateway.Trip, Members: w, Witnesses: w.witnesses}, upkeep.Config{})
	return w
}

// Submit implements commitlog.Members.
func (w *writer) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	outcome, err := w.host.Submit(ctx, offer)
	if err == nil && w.answered != nil {
		w.answered(&outcome)
	}
	return outcome, err
}

// store sends one segment, and has it confirmed.
func (w *writer) store(t *testing.T) error {
	blob := storetest.Tier{}.NewBlob(stripe.NewContentID(), 1)
	segment := blob.Segments()[0]
	must(t, w.gateway.Bucket.Put(t.Context(), segment.Key, backing.AnyEncryption, make([]byte, segment.Size)))
	return w.witnesses.ConfirmSegments(t.Context(), blob, false)
}

// commit is a client's.
func (w *writer) commit(t *testing.T) error {
	_, err := w.log.CommitFenced(t.Context(), &catalog.Fence{}, commitlog.BytesCheck{}, []catalog.Command{{Op: catalog.Collected{}}})
	return err
}

func (s *server) switchToACopy(t *testing.T) { s.disk.Store(copyOf(t, s.disk.Load())) }

func TestARunningGatewayIsNotLedToACopyOfItsBucket(t *testing.T) {
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		must(t, w.store(t))
		w.gatewayProxy.switchToACopy(t)
		if err := w.store(t); !errors.Is(err, witness.ErrMissing) {
			t.Errorf("a segment that only the copy holds: %v", err)
		}
	})
}

func TestNoSegmentCountsOverANewConnectionToACopy(t *testing.T) {
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		name := addressOf(w.gatewayProxy)
		w.gateway = startNode(t, name)
		must(t, w.store(t))

		name.Store(startServer(t, copyOf(t, w.gatewayProxy.disk.Load())))
		time.Sleep(time.Minute) // the connections are closed
		for _, which := range []string{"the first segment", "the second"} {
			if err := w.store(t); !errors.Is(err, witness.ErrMissing) {
				t.Errorf("%s, which only the copy holds: %v", which, err)
			}
		}
	})
}

func TestNoSegmentCountsUntilTheLeaderHasAnswered(t *testing.T) {
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		w.silentUntil = time.Now().Add(2 * time.Second)
		must(t, w.store(t))

		began := time.Now()
		w.silentUntil = began.Add(time.Hour)
		if err := w.store(t); err == nil || time.Since(began) > 10*time.Second {
			t.Errorf("without an answer: %v after %v", err, time.Since(began))
		}
	})
}

// withAndWithoutAnElection runs a test in both cases. After an election the appender does not know a command's entry.
func withAndWithoutAnElection(t *testing.T, test func(t *testing.T, w *writer)) {
	unlessBothAreDirect(t, test)
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		w.answered = func(o *catalog.Outcome) { clear(o.Entries) }
		test(t, w)
	})
}

func TestALeaderThatIsLedToACopyHasNoCommitAcknowledged(t *testing.T) {
	withAndWithoutAnElection(t, func(t *testing.T, w *writer) {
		must(t, w.commit(t))
		original := w.leaderProxy.disk.Load()
		w.leaderProxy.switchToACopy(t)
		if err := w.commit(t); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("an entry that only the copy holds: %v", err)
		}
		must(t, w.log.Repair(t.Context()))
		w.leaderProxy.disk.Store(original)
		must(t, w.commit(t))
	})
}

func TestACompletionThatOnlyACopyHoldsIsNotAcknowledgedWhenItIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		w := newWriter(t)
		s := storetest.NewGateway(store.Config{Catalog: w.catalog, CommitLog: w.log.Log, Tier: storetest.Tier{Bucket: w.gateway.Bucket}})
		must(t, s.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "data"}}))
		b, err := s.Bucket(ctx, "data")
		must(t, err)
		id, err := s.CreateUpload(ctx, b.BucketRef, object.Upload{Key: "key"})
		must(t, err)
		part, err := s.PutPart(ctx, b.BucketRef, "key", id, 1, storetest.Body([]byte("x")))
		must(t, err)

		w.leaderProxy.switchToACopy(t)
		digest := func(object.Upload, []object.Part) (object.Digest, error) { return part.Digest, nil }
		for try := range 2 {
			_, err := s.Complete(ctx, b.BucketRef, "key", id, []object.ChosenPart{{Number: 1, ETag: part.ETag}}, object.Condition{}, digest)
			if !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("try %d: %v", try, err)
			}
		}
	})
}

func TestAnotherEntryOfTheSameNumberConfirmsNoCommit(t *testing.T) {
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		w.leaderProxy.switchToACopy(t)
		w.answered = func(o *catalog.Outcome) {
			rival := catalog.Entry{Number: o.Number, Verdicts: []catalog.Verdict{{}}}
			for _, key := range w.leaderProxy.disk.Load().Keys() {
				if _, err := w.gatewayProxy.disk.Load().Get(t.Context(), key); err != nil {
					must(t, w.gatewayProxy.disk.Load().Put(t.Context(), key, backing.AnyEncryption, rival.Seal()))
				}
			}
		}
		if err := w.commit(t); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestACommitWhoseEntryACheckpointHasJustReplacedIsAcknowledged(t *testing.T) {
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		w.answered = func(*catalog.Outcome) {
			w.answered = nil
			must(t, w.log.Repair(t.Context()))
		}
		must(t, w.commit(t))
	})
}

func TestALeaderThatIsRefusedOnlyTheSegmentsThatExistFailsItsLook(t *testing.T) {
	unlessBothAreDirect(t, func(t *testing.T, w *writer) {
		w.leaderProxy.hidesSegments.Store(true)
		if w.store(t) == nil {
			t.Fatal("the segment was confirmed")
		}
		if witness.TrySegments(t.Context(), w.leader.Bucket) == nil {
			t.Error("the leader passes its look")
		}
		w.leaderProxy.hidesSegments.Store(false)
		must(t, witness.TrySegments(t.Context(), w.leader.Bucket))
	})
}

func TestNoCommitIsAcknowledgedBeyondAnEntryThatWentToACopy(t *testing.T) {
	withAndWithoutAnElection(t, func(t *testing.T, w *writer) {
		original := w.leaderProxy.disk.Load()
		w.leaderProxy.switchToACopy(t)
		_, err := w.log.Commit(t.Context(), catalog.Collected{})
		must(t, err)
		w.leaderProxy.disk.Store(original)
		if err := w.commit(t); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

// The gateway finds the stray entry in the copy, so only the members can notice the gap.
func TestNoCommitIsAcknowledgedBeyondAnEntryThatTheLeaderAndTheGatewaySawInACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t)
		must(t, w.commit(t))
		original := w.leaderProxy.disk.Load()
		w.leaderProxy.switchToACopy(t)
		w.gatewayProxy.disk.Store(w.leaderProxy.disk.Load())
		for range 2 {
			if w.commit(t) == nil {
				t.Fatal("a commit is acknowledged into the copy")
			}
		}
		// The gateway's next search begins with the last entry that it has found. That one reaches the original too.
		strays := w.leaderProxy.disk.Load()
		head, err := w.catalog.Head(t.Context())
		must(t, err)
		last := history.Numbered(history.LogPrefix, head.Number)
		entry, err := strays.Get(t.Context(), last)
		must(t, err)
		must(t, original.Put(t.Context(), last, backing.AnyEncryption, entry))
		w.leaderProxy.disk.Store(original)
		w.gatewayProxy.disk.Store(original)

		if err := w.commit(t); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("beyond the gap: %v", err)
		}
		must(t, w.log.Repair(t.Context()))
		must(t, w.commit(t))
	})
}
