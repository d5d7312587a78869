package gc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestEveryKindOfGarbageLeavesByItself(t *testing.T) {
	r := newRig(t)
	r.put("overwritten", nil)
	r.put("overwritten", nil)
	r.put("deleted", nil)
	r.delete("deleted")
	r.must(r.Abort(t.Context(), r.bucket, "aborted", r.upload("aborted")))
	_, err := r.PutPart(t.Context(), r.bucket, "open", r.upload("open"), 1, storetest.Body(data()))
	r.must(err)
	r.orphan("crashed")
	r.expectSegments(7)

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		defer stop()
		for r.collector.Stats().ReleasedSegments < 4 || r.collector.Stats().OrphanSegments < 1 {
			if !sleep.For(ctx, 50*time.Millisecond) {
				return
			}
		}
	}()
	r.must(r.collector.Run(ctx))
	r.expectSegments(2)
	r.finishRead(r.get("overwritten"))
}

func TestSharedBytesGoWithTheLastCopy(t *testing.T) {
	r := newRig(t)
	r.put("original", nil)
	r.copy("original", "copy")
	r.delete("original")
	r.collect()
	r.sweep()
	r.finishRead(r.get("copy"))
	r.delete("copy")
	r.collect()
	r.expectSegments(0)
}

func TestAReadIsSparedEvenIfItsGatewayLeavesTheRoster(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	reading := r.get("key")
	r.delete("key")
	r.collect()
	r.roster.set(r.roster.Members()[1])
	r.collect()
	r.sweep()
	r.finishRead(reading)
	r.collect()
	r.expectSegments(0)
}

func TestNothingGoesWhileAGatewayCannotSay(t *testing.T) {
	r := newRig(t)
	r.addGateway("confused", func(context.Context) ([]stripe.ContentID, error) { return nil, errors.New("cannot say") })
	r.put("key", nil)
	r.delete("key")
	if r.collector.collect(t.Context()) == nil {
		t.Error("the pass reported success")
	}
	r.expectSegments(1)
}

func TestADeadGatewayHoldsNothingUp(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", "127.0.0.250:0") // on the usual address, another test may take the port
	r.must(errors.Join(err, listener.Close()))
	alive := r.roster.Members()
	r.roster.set(membership.Gateway{Name: "dead", Peer: listener.Addr().String()})
	r.collector.census.observe()
	r.roster.set(alive...)
	r.put("key", nil)
	r.delete("key")
	r.collect()
	r.expectSegments(0)
}

// The calls are the delete, and the log entry that records it.
func TestAFailedPassLeaksNothing(t *testing.T) {
	for name, hook := range map[string]func(backingtest.Call) backingtest.Fault{
		"delete fails":      backingtest.Nth(1, backingtest.Fail),
		"delete unanswered": backingtest.Nth(1, backingtest.LoseReply),
		"commit fails":      backingtest.Nth(2, backingtest.Fail),
		"commit unanswered": backingtest.Nth(2, backingtest.LoseReply),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("key", nil)
			r.put("key", nil)
			r.Backing.SetHook(hook)
			_ = r.collector.collect(t.Context())
			r.collect()
			r.expectSegments(1)
			if queue, err := r.Catalog.Released(t.Context(), 0, 1); err != nil || len(queue) > 0 {
				t.Errorf("the queue holds %v, %v", queue, err)
			}
		})
	}
}

func TestASlowWriterIsSpared(t *testing.T) {
	r := newRig(t)
	body, swept := storetest.Body(data()), atomic.Bool{}
	finish := body.Finish
	body.Finish = func() (object.Digest, error) { // its bytes are being stored, and are not yet committed
		for began := time.Now(); len(r.segmentKeys()) == 0 && time.Since(began) < 5*time.Second; {
			time.Sleep(time.Millisecond)
		}
		r.expectSegments(1)
		r.sweep()
		swept.Store(true)
		return finish()
	}
	_, err := r.Put(t.Context(), r.bucket, "key", object.Attributes{}, object.Condition{}, body)
	if err != nil || !swept.Load() {
		t.Fatal(err)
	}
	r.finishRead(r.get("key"))
}

func TestAWriterThatWakesTooLateIsRefused(t *testing.T) {
	r := newRig(t)
	commit, later := r.orphan("key"), r.orphan("other")
	r.sweep()
	r.expectSegments(0)
	if err := commit(); !errors.Is(err, object.ErrCondemned) {
		t.Errorf("with its tombstone in place: %v", err)
	}
	r.must(r.collector.dropTombstones(t.Context(), time.Now()))
	if head, err := r.Catalog.Head(t.Context()); err != nil || head.Horizon > 0 {
		t.Errorf("the horizon moved at once, to %d: %v", head.Horizon, err)
	}
	r.must(r.collector.dropTombstones(t.Context(), time.Now().Add(longestWrite+time.Second)))
	if err := later(); !errors.Is(err, object.ErrCondemned) {
		t.Errorf("with its tombstone dropped: %v", err)
	}
}

func TestAWriterThatWakesJustInTimeKeepsItsBytes(t *testing.T) {
	r := newRig(t)
	commit := r.orphan("key")
	r.log.before = func() { r.must(commit()) }
	r.sweep()
	r.finishRead(r.get("key"))
}

func TestRoll(t *testing.T) {
	r, now := candidates{known: map[string]entry{}}, time.Now()
	both := []membership.Gateway{{Name: "a"}, {Name: "b"}}
	expect := func(after string, d time.Duration, members []membership.Gateway, registered bool, wantAsked int, wantSettled bool) {
		t.Helper()
		var asked []entry
		var settled bool
		for end := now.Add(d); now.Before(end); now = now.Add(observeEvery) {
			asked, settled = r.observe(now, members, registered)
		}
		if len(asked) != wantAsked || settled != wantSettled {
			t.Errorf("after %s: asks %d, settled %v", after, len(asked), settled)
		}
	}
	expect("starting", time.Second, both, true, 2, false)
	expect("a while", time.Minute, both, true, 2, true)
	expect("b left", absenceLimit-time.Second, both[:1], true, 2, true)
	r.answered(now, "b")
	expect("b answered all the same", absenceLimit-time.Second, both[:1], true, 2, true)
	expect("an hour without a catalog", time.Hour, nil, false, 2, false)
	expect("the catalog returned", absenceLimit-time.Second, both[:1], true, 2, true)
	now = now.Add(time.Hour)
	expect("a pause of its own", time.Second, both[:1], true, 2, false)
	expect("b stayed silent", absenceLimit, both[:1], true, 1, true)
}

func TestAudit(t *testing.T) {
	r := newRig(t)
	r.put("whole", nil)
	lost := r.put("lost", nil)
	r.copy("lost", "lost-copy")
	r.must(r.Backing.Delete(t.Context(), lost.Blobs[0].SegmentKeys()...))
	r.upload("open")
	r.put("deleted", nil)
	r.delete("deleted")
	r.orphan("old")
	time.Sleep(10 * time.Millisecond)
	cutoff := time.Now()
	time.Sleep(10 * time.Millisecond)
	r.orphan("new")

	got, err := Audit(t.Context(), r.Catalog, r.Backing, cutoff)
	r.must(err)
	one := Amount{1, lost.Blobs[0].Segments()[0].Size}
	if got.Objects != 3 || got.Uploads != 1 || got.Live.Segments != 2 || got.Released != one || got.Recent != one || got.Leaked != one ||
		got.MissingSegments != 1 || got.DamagedCount != 2 || got.Damaged[0] != (Damage{Bucket: "b", Key: "lost", Missing: 1}) {
		t.Errorf("%+v", got)
	}
}

func TestAuditBesideTrafficRaisesNoAlarm(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	commit := r.orphan("late")
	listed := &afterListing{Fake: r.Backing, then: func() {
		r.put("key", nil)
		r.collect()
		r.must(commit())
	}}
	got, err := Audit(t.Context(), r.Catalog, listed, time.Now())
	if err != nil || got.DamagedCount != 0 || got.Leaked.Segments != 0 {
		t.Errorf("%+v, %v", got, err)
	}
}

// afterListing changes the store once the last of the 16 listings has been taken.
type afterListing struct {
	*backingtest.Fake
	lists atomic.Int32
	then  func()
}

func (a *afterListing) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	page, err := a.Fake.List(ctx, prefix, after)
	if a.lists.Add(1) == 16 {
		a.then()
	}
	return page, err
}

func TestTheSweepStopsWhenTooMuchLooksUnreferenced(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	for range alwaysPlausible {
		r.orphan("forgotten")
	}
	r.sweep()
	r.expectSegments(alwaysPlausible + 1)
	if held := r.collector.Stats().HeldSegments; held != alwaysPlausible {
		t.Errorf("the alert counts %d segments", held)
	}

	r.collector.cfg.SweepLimit = 1
	r.sweep()
	r.expectSegments(1)
	if held := r.collector.Stats().HeldSegments; held != 0 {
		t.Errorf("the alert still counts %d segments", held)
	}
}

func TestManyOrphansArePlausibleInALargeBucket(t *testing.T) {
	r := newRig(t)
	for range alwaysPlausible {
		r.orphan("crashed")
	}
	const live = 10 * alwaysPlausible
	var writers sync.WaitGroup
	for i := range alwaysPlausible { // all at once, the last would miss a commit's time limit on starved cores
		writers.Go(func() {
			for key := i; key < live; key += alwaysPlausible {
				r.put(fmt.Sprint(key), nil)
			}
		})
	}
	writers.Wait()
	r.sweep()
	r.expectSegments(live)
}

func TestWritesThatFailedBeforeTheirCommitDoNotStopTheSweep(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	id := r.upload("open")
	r.collector.cfg.Abandoned = r.Abandoned()
	fail := func() {
		for range alwaysPlausible {
			body := storetest.Body(data())
			body.Finish = func() (object.Digest, error) { return object.Digest{}, errors.New("a wrong checksum") }
			if _, err := r.Put(t.Context(), r.bucket, "failed", object.Attributes{}, object.Condition{}, body); err == nil {
				t.Fatal("it was stored")
			}
		}
		r.must(r.collector.condemnAbandoned(t.Context()))
	}
	fail()
	r.orphan("crashed")
	r.sweep()
	r.expectSegments(2)

	// They go even while the brake holds, and take nothing with them that a commit may have named.
	fail()
	for range alwaysPlausible {
		r.orphan("forgotten")
	}
	r.Backing.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, segment := stripe.ParseSegmentKey(call.Key); segment {
			return backingtest.LoseReply
		}
		return backingtest.None
	})
	if _, err := r.PutPart(t.Context(), r.bucket, "open", id, 2, storetest.Body(data())); err == nil {
		t.Error("a part whose segment went unanswered was acknowledged")
	}
	r.Backing.SetHook(nil)
	r.sweep()
	if held := r.collector.Stats(); held.HeldSegments < alwaysPlausible || held.OrphanSegments != 2*alwaysPlausible+1 {
		t.Errorf("%+v", held)
	}
}
