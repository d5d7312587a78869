package directory_test

import (
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func failPinCopies(call backingtest.Call) backingtest.Fault {
	if strings.HasPrefix(call.Key, "pins/") {
		return backingtest.Fail
	}
	return backingtest.None
}

func (c *cluster) bucketHasPins() bool {
	for _, key := range c.bucket.Keys() {
		if !strings.HasPrefix(key, "pins/") {
			continue
		}
		if record, err := c.bucket.Get(c.Context(), key); err != nil || len(record) > 0 {
			return true
		}
	}
	return false
}

func TestTheNextOwnerReplacesACopyOfThePinsThatIsBehind(t *testing.T) {
	c, a, b := pinnedCluster(t)
	c.bucket.SetHook(failPinCopies)
	for i := range c.blob.Stripes() {
		c.must(a.Pin(t.Context(), c.blob.Stripe(i), 0))
	}
	c.awaitPins(a, func(int) bool { return false })
	c.awaitSaved(a, b)
	a.crash()
	c.readFromMemory(b)
	c.settle(b)
	c.bucket.SetHook(nil)
	c.eventually("the bucket has no pins", func() bool { return !c.bucketHasPins() })
}

func TestACopyOfThePinsUnderADisabledKeyIsReplaced(t *testing.T) {
	c, a, b := pinnedCluster(t)
	_, err := c.etcd.Delete(t.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	c.awaitSaved(a, b)
	refused := c.bucket.Keys()
	var written atomic.Bool
	c.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		if !strings.HasPrefix(call.Key, "pins/") {
			return backingtest.None
		}
		if call.Op == "put" {
			written.Store(true)
		}
		if call.Op == "get" && slices.Contains(refused, call.Key) {
			return backingtest.RefuseKey
		}
		return backingtest.None
	})
	a.crash()
	c.readFromMemory(b)
	c.settle(b)
	c.must(b.Pin(t.Context(), c.blob.Stripe(0), time.Hour))
	c.eventually("a new copy is written", written.Load)
}

func TestACopyOfThePinsIsReadOnceItCanBeAndRevivesNoneThatWasEnded(t *testing.T) {
	c, a, b := pinnedCluster(t)
	_, err := c.etcd.Delete(t.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	c.bucket.SetHook(failPinCopies)
	c.awaitSaved(a, b)
	a.crash()
	c.readFromMemory(b)
	c.settle(b)
	const ended = 6
	for i := range ended {
		c.must(b.Pin(t.Context(), c.blob.Stripe(i), 0))
	}
	c.bucket.SetHook(nil)
	c.awaitPins(b, func(i int) bool { return i >= ended })
}

// awaitPins waits until just the wanted stripes of the blob are pinned.
func (c *cluster) awaitPins(g *gateway, wanted func(stripe int) bool) {
	c.Helper()
	c.eventually("the right stripes are pinned", func() bool {
		for i := range c.blob.Stripes() {
			if state, err := g.Stat(c.Context(), c.blob.Stripe(i)); err != nil || state.PinnedFor > 0 != wanted(i) {
				return false
			}
		}
		return true
	})
}

// replace crashes the owners, calls between, and returns a new gateway that has taken all their shards.
func (c *cluster) replace(between func(), owners ...*gateway) *gateway {
	c.awaitSaved(owners...)
	for _, g := range owners {
		g.crash()
	}
	between()
	next := c.start(owners[0].name + "-next")
	c.readFromMemory(next)
	c.settle(next)
	return next
}

func TestPinsOutlastAnOwnerThatNeverReadTheirCopy(t *testing.T) {
	c, a, b := pinnedCluster(t)
	_, err := c.etcd.Delete(t.Context(), "shards/pins/", clientv3.WithPrefix())
	c.must(err)
	c.bucket.SetHook(failPinCopies)
	second := c.replace(func() {}, a, b)
	const ended, marks = 6, 2
	for i := range ended {
		c.must(second.Pin(t.Context(), c.blob.Stripe(i), 0))
	}
	c.eventually("the ended pins are on record", func() bool { return c.pinsOnRecord() == ended+marks })
	third := c.replace(func() { c.bucket.SetHook(nil) }, second)
	c.awaitPins(third, func(i int) bool { return i >= ended })
}

// An owner of 505ead59 changes the catalog's record, and knows of no copy.
func TestTheCopyFollowsAnEarlierReleaseThatEndedAllPins(t *testing.T) {
	c, a, b := pinnedCluster(t)
	c.replace(func() {
		for _, key := range []string{"shards/pins/0", "shards/pins/1"} {
			_, err := c.etcd.Put(t.Context(), key, "")
			c.must(err)
		}
	}, a, b)
	c.eventually("the bucket has no pins", func() bool { return !c.bucketHasPins() })
}

func TestAForeignObjectBesideTheCopiesOfThePinsIsLeftAlone(t *testing.T) {
	c, a, b := pinnedCluster(t)
	var foreign []string
	for _, key := range c.bucket.Keys() {
		if strings.HasPrefix(key, "pins/") {
			foreign = append(foreign, path.Dir(key)+"/.keep")
			c.must(c.bucket.Put(t.Context(), path.Dir(key)+"/.keep", backing.AnyEncryption))
		}
	}
	for i := range c.blob.Stripes() {
		c.must(a.Pin(t.Context(), c.blob.Stripe(i), 0))
	}
	c.awaitSaved(a, b)
	c.eventually("the bucket has no pins", func() bool { return !c.bucketHasPins() })
	if len(foreign) == 0 || slices.ContainsFunc(foreign, func(key string) bool { return !slices.Contains(c.bucket.Keys(), key) }) {
		t.Errorf("of %q, the bucket has %q", foreign, c.bucket.Keys())
	}
}
