package keylock

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/member/etcdtest"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
)

func take(ctx context.Context, etcd clientv3.KV, names []string, effect string) (*Hold, error) {
	hold, err := Join(ctx, etcd, names, effect, func() bool { return true })
	if err != nil {
		return nil, err
	}
	if err := hold.Await(ctx); err != nil {
		hold.Release(nil)
		return nil, err
	}
	return hold, nil
}

func mustTake(t *testing.T, etcd clientv3.KV, effect string, names ...string) *Hold {
	t.Helper()
	hold, err := take(t.Context(), etcd, names, effect)
	if err != nil {
		t.Fatal(err)
	}
	return hold
}

func mustBeRefused(t *testing.T, etcd clientv3.KV, effect string, names ...string) {
	t.Helper()
	if _, err := take(t.Context(), etcd, names, effect); !errors.Is(err, object.ErrBusy) {
		t.Fatalf("%v: got %v", names, err)
	}
}

// sweepAt has a sweeper look at each of those times after its first look.
func sweepAt(t *testing.T, etcd clientv3.KV, between func(), times ...time.Duration) {
	start := time.Now()
	s := sweeper{etcd: etcd, released: NewReleased()}
	for _, passed := range append([]time.Duration{0}, times...) {
		s.now = func() time.Time { return start.Add(passed) }
		if err := insist(t.Context(), time.Minute, s.pass); err != nil {
			t.Fatal(err)
		}
		between()
	}
}

func TestOneChangeOfANameAtATime(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	var inside atomic.Int64
	var changes sync.WaitGroup
	for i := range 12 {
		changes.Go(func() {
			hold, err := take(t.Context(), etcd, [][]string{{"a", "b"}, {"b", "a", "b"}, {"b"}}[i%3], "")
			if err != nil {
				t.Error(err)
				return
			}
			if inside.Add(1) != 1 {
				t.Error("two changes hold one name")
			}
			time.Sleep(5 * time.Millisecond)
			inside.Add(-1)
			hold.Release(nil)
		})
	}
	changes.Wait()
}

func TestARefusalNamesTheLinesThatAreStuck(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	mustTake(t, etcd, "", "a", "b").Release([]string{"a"})
	mustTake(t, etcd, "", "c").Release([]string{"c"})
	_, err := take(t.Context(), etcd, []string{"a", "b", "c"}, "")
	if !reflect.TypeOf(err).Comparable() {
		t.Fatal("net/http would panic when it compares this error")
	}
	if stuck, _ := errors.AsType[*stuckError](err); !slices.Equal(stuck.Stuck(), []string{"a", "c"}) {
		t.Errorf("got %v, for %v", err, stuck.Stuck())
	}
}

// electing holds its first transaction up, as an election does.
type electing struct {
	clientv3.KV
	once sync.Once
}

func (e *electing) Txn(ctx context.Context) clientv3.Txn {
	e.once.Do(func() { time.Sleep(1700 * time.Millisecond) })
	return e.KV.Txn(ctx)
}

func TestAChangeBehindADeadOneIsRefusedWithin3SecondsDespiteAnElection(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	mustTake(t, etcd, "", "k").Release([]string{"k"})
	began := time.Now()
	mustBeRefused(t, &electing{KV: etcd}, "", "k")
	if took := time.Since(began); took > 3*time.Second {
		t.Errorf("it took %v", took)
	}
}

// The holder's request is in TCP's backoff after a cut, while its gateway hears from the bucket again.
func TestAChangeBehindALiveButHeldUpOneIsAnsweredWithin3Seconds(t *testing.T) {
	t.Parallel()
	rival, catalog := behindASilentOne(t)
	var late error
	synctest.Test(t, func(t *testing.T) {
		rival.etcd = scripted{answer: func(context.Context) (*clientv3.TxnResponse, error) {
			for _, e := range catalog.answer.Responses[0].GetResponseTxn().Responses[1].GetResponseRange().Kvs {
				e.ModRevision++
			}
			return catalog.answer, nil
		}}
		began := time.Now()
		if err := rival.Await(t.Context()); !errors.Is(err, object.ErrBusy) {
			t.Fatalf("got %v", err)
		}
		if took := time.Since(began); took > 3*time.Second {
			late = fmt.Errorf("it took %v", took)
		}
	})
	knownissue.Expect(t, "bugs/linked-wait-adds-to-an-election.md", late)
}

func TestANameInDoubtAdmitsOnlyTheSameEffectUntilItLapses(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	names := []string{"k", "other"}
	for len(names) < object.MaxPage {
		names = append(names, strconv.Itoa(len(names)))
	}
	mustTake(t, etcd, "put", names...).Release([]string{"k"})
	mustTake(t, etcd, "delete", "other").Release(nil)
	for name, passes := range map[string]bool{"k": true, "other": false} {
		repeat := mustTake(t, etcd, "put", name)
		if repeat.PassedAnother() != passes {
			t.Errorf("the repeat of %q has passed another change: %v", name, !passes)
		}
		repeat.Release(nil)
	}
	sweepAt(t, etcd, func() {}, lapseTime-time.Millisecond)
	mustBeRefused(t, etcd, "delete", "k")
	sweepAt(t, etcd, func() {}, lapseTime)
	mustTake(t, etcd, "delete", "k").Release(nil)
}

func TestOnlyAHoldThatIsNotRenewedLapsesAndThenForGood(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	hold := mustTake(t, etcd, "", "k")
	hold.stop() // its gateway is paused
	renew := func() bool {
		before := hold.renewed.Load()
		if err := insist(t.Context(), time.Minute, hold.rewrite); err != nil {
			t.Fatal(err)
		}
		return hold.renewed.Load() != before
	}
	sweepAt(t, etcd, func() {
		if !renew() {
			t.Error("a hold that was renewed has lapsed")
		}
	}, lapseTime, 2*lapseTime)
	sweepAt(t, etcd, func() {}, lapseTime)
	if renew() {
		t.Error("a hold that had lapsed was renewed")
	}
}

func TestARebuiltCatalogRefusesEveryNameUntilAllLocksWouldHaveLapsed(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	if _, err := etcd.Put(t.Context(), memberclient.RebuiltPrefix+"2", ""); err != nil {
		t.Fatal(err)
	}
	mustBeRefused(t, etcd, "", "k")
	sweepAt(t, etcd, func() {}, lapseTime)
	mustTake(t, etcd, "", "k").Release(nil)
}

// The holder stands for a gateway that is cut off from the bucket alone.
func TestAChangeBehindOneThatGetsNowhereIsRefusedAsBehindADeadOne(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	holder, err := Join(t.Context(), etcd, []string{"k"}, "", func() bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	defer holder.Release(nil)
	if _, err := take(t.Context(), etcd, []string{"k"}, ""); !errors.Is(err, errStuck) {
		t.Errorf("got %v", err)
	}
}

// stillCatalog answers every transaction as etcd answered the first, so that it can be asked on the fake clock.
type stillCatalog struct {
	clientv3.KV
	answer *clientv3.TxnResponse
	// It answers nothing before elected.
	elected time.Time
}

func (c *stillCatalog) Txn(ctx context.Context) clientv3.Txn { return &stillTxn{catalog: c, ctx: ctx} }

type stillTxn struct {
	clientv3.Txn
	catalog *stillCatalog
	ctx     context.Context
	ops     []clientv3.Op
}

func (x *stillTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	x.ops = ops
	return x
}

func (x *stillTxn) Commit() (_ *clientv3.TxnResponse, err error) {
	if x.catalog.answer == nil {
		x.catalog.answer, err = x.catalog.KV.Txn(x.ctx).Then(x.ops...).Commit()
	}
	time.Sleep(time.Until(x.catalog.elected))
	return x.catalog.answer, err
}

// behindASilentOne returns a change that can wait on the fake clock.
func behindASilentOne(t *testing.T) (*Hold, *stillCatalog) {
	etcd := etcdtest.Start(t)
	mustTake(t, etcd, "", "k").Release([]string{"k"})
	joined, err := Join(t.Context(), etcd, []string{"k"}, "", func() bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { joined.Release(nil) })
	catalog := &stillCatalog{KV: etcd}
	rival := &Hold{etcd: catalog, id: joined.id, names: joined.names}
	if _, err := rival.ahead(t.Context(), nil, callTimeout); err != nil {
		t.Fatal(err)
	}
	return rival, catalog
}

// A gateway without its bucket may renew for 1 s more, and the two make the 3 s for which one node's fault may stall others.
func TestAChangeBehindASilentOneIsRefusedInTwoSeconds(t *testing.T) {
	t.Parallel()
	rival, _ := behindASilentOne(t)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := rival.Await(t.Context()); !errors.Is(err, errStuck) || time.Since(began) > 2*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

// The third second is for the change's other steps, which an election holds up too.
func TestAChangeOfALockedKeyIsRefusedInTwoSecondsAcrossAnElection(t *testing.T) {
	t.Parallel()
	rival, catalog := behindASilentOne(t)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		catalog.elected = began.Add(1200 * time.Millisecond)
		if err := rival.Await(t.Context()); !errors.Is(err, errStuck) {
			t.Fatalf("got %v", err)
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it was refused after %v", took)
		}
	})
}

// scripted is a catalog on the fake clock, whose transactions are answered by a function.
type scripted struct {
	clientv3.KV
	answer func(context.Context) (*clientv3.TxnResponse, error)
}

func (s scripted) Txn(ctx context.Context) clientv3.Txn { return scriptedTxn{scripted: s, ctx: ctx} }

func (scripted) Get(context.Context, string, ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return &clientv3.GetResponse{Header: &pb.ResponseHeader{}}, nil
}

type scriptedTxn struct {
	clientv3.Txn
	scripted scripted
	ctx      context.Context
}

func (x scriptedTxn) If(...clientv3.Cmp) clientv3.Txn        { return x }
func (x scriptedTxn) Then(...clientv3.Op) clientv3.Txn       { return x }
func (x scriptedTxn) Commit() (*clientv3.TxnResponse, error) { return x.scripted.answer(x.ctx) }

// losing answers all transactions but the first, which is lost on its way to the leader.
func losing(answer *clientv3.TxnResponse, answered *atomic.Int64) scripted {
	var lost atomic.Bool
	return scripted{answer: func(ctx context.Context) (*clientv3.TxnResponse, error) {
		if !lost.Swap(true) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		answered.Add(1)
		return answer, nil
	}}
}

func TestATransactionThatIsLostOnItsWayToTheLeaderIsSentAgain(t *testing.T) {
	t.Parallel()
	rival, catalog := behindASilentOne(t)
	calls := map[string]func(context.Context, *Hold) error{
		"join":    func(ctx context.Context, h *Hold) error { return h.join(ctx, ctx) },
		"renewal": func(ctx context.Context, h *Hold) error { return insist(ctx, callTimeout, h.rewrite) },
		"look":    func(ctx context.Context, h *Hold) error { _, err := h.ahead(ctx, nil, callTimeout); return err },
		"release": func(_ context.Context, h *Hold) error { h.Release(nil); return nil },
	}
	for name, call := range calls {
		synctest.Test(t, func(t *testing.T) {
			var answered atomic.Int64
			h := &Hold{etcd: losing(catalog.answer, &answered), id: rival.id, names: rival.names, stop: func() {}}
			began := time.Now()
			h.renewed.Store(&began)
			if err := call(t.Context(), h); err != nil || answered.Load() != 1 || time.Since(began) > time.Second/2 {
				t.Errorf("a %s got %v after %v, with %d answers", name, err, time.Since(began), answered.Load())
			}
		})
	}
}

// Otherwise every release would write the gate, and no join would get through.
func TestASlowCatalogLeavesNoStrayJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := scripted{answer: func(ctx context.Context) (*clientv3.TxnResponse, error) {
			sleep.For(ctx, time.Second)
			return &clientv3.TxnResponse{Succeeded: true}, ctx.Err()
		}}
		h, err := Join(t.Context(), slow, []string{"k"}, "", func() bool { return false })
		if err != nil {
			t.Fatal(err)
		}
		defer h.stop()
		time.Sleep(time.Second) // a look
		if strays := h.strayJoins.Load(); strays != 0 {
			t.Errorf("%d tries count as stray", strays)
		}
	})
}

func TestAnElectionAtAnyMomentOfTheWaitLeavesHalfASecondOfTheThree(t *testing.T) {
	t.Parallel()
	rival, catalog := behindASilentOne(t)
	for start := time.Duration(0); start < stuckTime; start += 50 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			h := &Hold{id: rival.id, names: rival.names, etcd: scripted{answer: func(ctx context.Context) (*clientv3.TxnResponse, error) {
				if passed := time.Since(began); passed >= start {
					sleep.For(ctx, start+1500*time.Millisecond-passed)
				}
				return catalog.answer, ctx.Err()
			}}}
			if err := h.Await(t.Context()); !errors.Is(err, errStuck) || time.Since(began) > 2500*time.Millisecond {
				t.Errorf("with an election from %v on, got %v after %v", start, err, time.Since(began))
			}
		})
	}
}

func TestAHolderHasTimeToShowLifeAfterAnElection(t *testing.T) {
	t.Parallel()
	rival, catalog := behindASilentOne(t)
	synctest.Test(t, func(t *testing.T) {
		elected := time.Now().Add(2 * time.Second)
		catalog.elected = elected
		if err := rival.Await(t.Context()); time.Since(elected) < 2*renewPeriod {
			t.Errorf("got %v, %v after the election", err, time.Since(elected))
		}
	})
}

// pausedMember takes the first transaction, and answers nothing.
type pausedMember struct {
	clientv3.KV
	taken clientv3.Txn
}

func (m *pausedMember) Txn(ctx context.Context) clientv3.Txn {
	if m.taken != nil {
		return m.KV.Txn(ctx)
	}
	m.taken = m.KV.Txn(context.WithoutCancel(ctx))
	return unanswered{m.taken}
}

type unanswered struct{ clientv3.Txn }

func (u unanswered) If(c ...clientv3.Cmp) clientv3.Txn    { return unanswered{u.Txn.If(c...)} }
func (u unanswered) Then(ops ...clientv3.Op) clientv3.Txn { return unanswered{u.Txn.Then(ops...)} }
func (unanswered) Commit() (*clientv3.TxnResponse, error) { return nil, context.DeadlineExceeded }

func TestAJoinThatAPausedMemberPassesOnAfterTheReleaseLocksNothing(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	member := &pausedMember{KV: etcd}
	mustTake(t, member, "", "k").Release(nil)
	mustTake(t, etcd, "", "k").Release(nil) // so the release has arrived
	if _, err := member.taken.Commit(); err != nil {
		t.Fatal(err)
	}
	mustTake(t, etcd, "", "k").Release(nil)
}

func TestAChangeWaitsForEarlierOnesOfANameThatItDoesNotLock(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	earlier := mustTake(t, etcd, "", "part 1")
	defer earlier.Release(nil)
	mustTake(t, etcd, "", "upload").Release([]string{"upload"})
	later := mustTake(t, etcd, "", "part 2")
	defer later.Release(nil)
	if first, second := earlier.Await(t.Context(), "upload"), later.Await(t.Context(), "upload"); first != nil || !errors.Is(second, errStuck) {
		t.Errorf("the earlier part got %v, and the later one %v", first, second)
	}
}

func TestAHoldKeepsItsPlaceForTheNamesThatAreNotStuck(t *testing.T) {
	t.Parallel()
	etcd := etcdtest.Start(t)
	mustTake(t, etcd, "", "a").Release([]string{"a"})
	batch, err := Join(t.Context(), etcd, []string{"a", "b"}, "", func() bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	defer batch.Release(nil)
	if first, second := batch.Await(t.Context()), batch.Await(t.Context()); !errors.Is(first, errStuck) || second != nil {
		t.Errorf("got %v, and then %v", first, second)
	}
}

func TestADelayedChangeWaitsLessButLeavesItsHolderTimeToShowLife(t *testing.T) {
	t.Parallel()
	rival, _ := behindASilentOne(t)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		rival.Delayed(time.Minute)
		err := rival.Await(t.Context())
		if took := time.Since(began); !errors.Is(err, errStuck) || took < leastSilence || took > time.Second {
			t.Errorf("got %v after %v", err, took)
		}
	})
}

func TestAReleaseGetsThroughAfterALongCut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		healed := time.Now().Add(30 * time.Second)
		var released atomic.Bool
		hold := &Hold{names: []string{"k"}, stop: func() {}, etcd: scripted{answer: func(context.Context) (*clientv3.TxnResponse, error) {
			if time.Now().Before(healed) {
				return nil, errors.New("cut off")
			}
			released.Store(true)
			return &clientv3.TxnResponse{}, nil
		}}}
		hold.Release(nil)
		time.Sleep(time.Until(healed) + time.Second)
		if !released.Load() {
			t.Error("the key stays locked until its entry lapses")
		}
	})
}

// releaseAndFail has a gateway lose the catalog for good just before it frees "done". "doubtful" has an unknown fate.
func releaseAndFail(t *testing.T, tellOthers func([]string)) clientv3.KV {
	etcd := etcdtest.Start(t)
	hold := mustTake(t, etcd, "", "done", "doubtful")
	lost := scripted{answer: func(ctx context.Context) (*clientv3.TxnResponse, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	(&Hold{TellOthers: tellOthers, etcd: lost, id: hold.id, names: hold.names, stop: hold.stop}).Release([]string{"doubtful"})
	return etcd
}

func TestAnotherGatewayFreesTheKeyOfOneThatFailsAfterItsChange(t *testing.T) {
	t.Parallel()
	released := NewReleased()
	etcd := releaseAndFail(t, released.Add)
	s := sweeper{etcd: etcd, now: time.Now, released: released}
	<-released.added
	if err := insist(t.Context(), time.Minute, s.pass); err != nil {
		t.Fatal(err)
	}
	mustTake(t, etcd, "", "done").Release(nil)
	mustBeRefused(t, etcd, "", "doubtful")
}

func TestAKeyIsFreedThoughItsGatewayLosesEveryOtherNodeAfterItsChange(t *testing.T) {
	t.Parallel()
	etcd := releaseAndFail(t, func([]string) {})
	sweepAt(t, etcd, func() {}, 3*time.Second)
	_, err := take(t.Context(), etcd, []string{"done"}, "")
	if err != nil && !errors.Is(err, errStuck) {
		t.Fatal(err)
	}
	knownissue.Expect(t, "bugs/failed-gateway-keeps-a-linked-key.md", err)
}
