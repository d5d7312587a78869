package commitlog_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// elections is a catalog whose leader can be changed.
type elections struct {
	t       *testing.T
	catalog *catalog.Catalog
	leader  *commitlog.Host
	resign  context.CancelFunc
}

func (e *elections) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	return e.leader.Submit(ctx, offer)
}

func (e *elections) elect(bucket backing.Bucket, direct bool) {
	e.resign()
	e.leader = commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Direct: direct, Others: alone})
	e.leader.Admit(e.catalog.Store())
	var term context.Context
	term, e.resign = context.WithCancel(e.t.Context())
	go e.leader.Lead(term, e.catalog)
	time.Sleep(time.Second)
}

// counted counts the requests of one node that look for entries.
type counted struct {
	backing.Bucket
	listings *atomic.Int64
	keys     *sync.Map // that were read
}

func count(b backing.Bucket) counted { return counted{b, new(atomic.Int64), new(sync.Map)} }

func (c counted) Get(ctx context.Context, key string) ([]byte, error) {
	c.keys.Store(key, true)
	return c.Bucket.Get(ctx, key)
}

func (c counted) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	c.listings.Add(1)
	return c.Bucket.List(ctx, prefix, after)
}

// newDirect returns a direct gateway with a direct leader, and what that gateway asks of the bucket.
func newDirect(t *testing.T) (witnessing, *elections, counted) {
	bucket, c := backingtest.New(), catalog.New(memkv.New())
	must(t, rebuild.Recover(t.Context(), quiet, c, bucket, 1))
	members := &elections{t: t, catalog: c, resign: func() {}}
	members.elect(bucket, true)
	asked := count(bucket)
	return witnessing{storetest.NewLog(commitlog.Config{Catalog: c, Bucket: asked, Direct: true, Members: members}, upkeep.Config{}), t, bucket, c}, members, asked
}

func TestADirectGatewayReadsEntriesBackOnlyUnderALeaderThatIsNotDirect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, members, asked := newDirect(t)
		for _, direct := range []bool{true, false, true} {
			members.elect(w.bucket, direct)
			must(t, w.commitForAClient())
			if _, readBack := asked.keys.Load(entryKey(w.catalog.Furthest().Number)); readBack == direct {
				t.Errorf("the leader is direct: %v; the gateway read its entry back: %v", direct, readBack)
			}
		}
	})
}

func TestAGatewayReadsTheLastEntrysCopyAtOnceOnlyForACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, members, asked := newDirect(t)
		w.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			time.Sleep(20 * time.Millisecond)
			return backingtest.None
		})
		members.elect(w.bucket, true)
		must(t, w.commitForAClient())
		for _, commits := range []int{2, 30, 2} {
			last := w.catalog.Furthest().Number
			var all sync.WaitGroup
			for range commits {
				all.Go(func() { must(t, w.commitForAClient()) })
			}
			all.Wait()
			if _, read := asked.keys.Load(history.EntryKeys(last)[1]); read != (commits == 30) {
				t.Errorf("beside %d commits, the gateway read the copy: %v", commits, read)
			}
			time.Sleep(time.Second) // for the reads that lost
		}
	})
}

func TestANewLeaderGoesOnWithTheSearchOfTheLastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, members, asked := newDirect(t)
		for range 100 {
			must(t, w.commitForAClient())
		}
		byLeader := count(w.bucket)
		members.elect(byLeader, true)
		byLeader.listings.Store(0)
		must(t, w.commitForAClient())
		if listings := byLeader.listings.Load() + asked.listings.Load(); listings > 0 {
			t.Errorf("the first write took %d listings", listings)
		}

		members.elect(w.bucket, true)
		w.lose("log", 101)
		w.lose("log-copies", 101)
		if err := w.commitForAClient(); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("without the last leader's last entry: %v", err)
		}
	})
}

// The old leader is led to a copy of the bucket. It applies one more entry after a commit has reached the new one.
func TestNoCommitIsVouchedForBeyondAnEntryThatItsLeaderInheritsMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, members, _ := newDirect(t)
		must(t, w.commitForAClient())
		head, err := w.catalog.Head(t.Context())
		must(t, err)

		astray, _, err := w.catalog.NewJudge(head).Decide(t.Context(), []catalog.Command{{Op: catalog.Collected{}}})
		must(t, err)
		members.elect(w.bucket, true)
		_, err = w.catalog.Apply(t.Context(), head, []catalog.Entry{astray})
		must(t, err)

		_, err = w.CommitFenced(t.Context(), &catalog.Fence{Began: head.Number, Wanted: head.Number}, commitlog.BytesCheck{}, []catalog.Command{{Op: catalog.Collected{}}})
		if !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALeaderThatCannotReadTheLogLeavesTheSearchToTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, members, asked := newDirect(t)
		must(t, w.commitForAClient())
		leaders := &deaf{Bucket: w.bucket}
		members.elect(leaders, true)
		leaders.fromNow.Store(true)
		began := time.Now()
		must(t, w.commitForAClient())
		_, readBack := asked.keys.Load(entryKey(w.catalog.Furthest().Number))
		if took := time.Since(began); took > 2*time.Second || !readBack {
			t.Errorf("it took %v; the gateway read its entry back: %v", took, readBack)
		}
		time.Sleep(time.Minute) // for the leader's reads
	})
}

// deaf answers no read of an entry.
type deaf struct {
	backing.Bucket
	fromNow atomic.Bool
}

func (d *deaf) Get(ctx context.Context, key string) ([]byte, error) {
	if d.fromNow.Load() && strings.HasPrefix(key, "log") {
		<-ctx.Done()
	}
	return d.Bucket.Get(ctx, key)
}
