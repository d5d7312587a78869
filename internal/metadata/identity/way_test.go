package identity_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

func TestNoRequestFollowsAnAddressToAnotherStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		other := newStore(t)
		before := other.Keys()
		a := addressOf(startServer(t, newStore(t)))
		n := startNode(t, a)
		a.Store(startServer(t, other))

		// One of these gets the open connection. The others must dial.
		var requests sync.WaitGroup
		for range 3 {
			requests.Go(func() { n.Bucket.Put(t.Context(), "ab/segment", backing.AnyEncryption) })
			requests.Go(func() { n.Bucket.Create(t.Context(), "log/2") })
			requests.Go(func() { n.Bucket.Delete(t.Context(), "log/1") })
		}
		requests.Wait()
		if after := other.Keys(); !slices.Equal(before, after) {
			t.Errorf("the other store had %v, and has %v", before, after)
		}
		if err := n.exit.Load(); err == nil || !errors.Is(*err, identity.ErrMismatch) {
			t.Error("the node does not exit")
		}
	})
}

func TestAChangeBehindAnOpenConnectionIsNoticedAtOnceByCommitsAndDeletes(t *testing.T) {
	for name, change := range map[string]func(*testing.T, backing.Bucket) error{
		"create": func(t *testing.T, b backing.Bucket) error { return b.Create(t.Context(), "log/2") },
		"delete": func(t *testing.T, b backing.Bucket) error { return b.Delete(t.Context(), "log/1") },
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startServer(t, newStore(t))
			n := startNode(t, addressOf(s))
			other := newStore(t)
			s.disk.Store(other)
			if err := change(t, n.Bucket); !errors.Is(err, backing.ErrNotOurs) || !slices.Contains(other.Keys(), "log/1") {
				t.Errorf("%s: %v, and the other store has %v", name, err, other.Keys())
			}
		})
	}
}

func TestAnEmptyBucketIsRefusedUntilTheStoreIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		own := newStore(t)
		s := startServer(t, own)
		n := startNode(t, addressOf(s))
		s.disk.Store(backingtest.New())
		time.Sleep(time.Second)

		_, getErr := n.Bucket.Get(ctx, "log/1")
		_, rangeErr := n.Bucket.GetRange(ctx, "ab/segment", 0, 1)
		_, listErr := n.Bucket.List(ctx, "log/", "")
		for i, err := range []error{getErr, rangeErr, listErr, n.Bucket.Put(ctx, "ab/segment", backing.AnyEncryption), n.Bucket.Create(ctx, "log/2")} {
			if !errors.Is(err, backing.ErrNotOurs) || errors.Is(err, backing.ErrNotFound) {
				t.Errorf("request %d: %v", i, err)
			}
		}
		if written := s.disk.Load().Keys(); len(written) > 0 || n.exit.Load() != nil {
			t.Errorf("wrote %v, exits: %v", written, n.exit.Load() != nil)
		}

		s.disk.Store(own)
		time.Sleep(time.Second)
		must(t, n.Bucket.Create(ctx, "log/2"))
	})
}

func TestOneOfSeveralServersThatComesUpEmptyIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := addressOf(startServer(t, newStore(t)))
		second := startServer(t, backingtest.New())
		running := startNode(t, first, addressOf(second))
		must(t, running.Label(t.Context()))
		must(t, backing.Servers(running.Bucket)[1].Put(t.Context(), "ab/segment", backing.AnyEncryption))

		second.disk.Store(backingtest.New())
		restarted := startNode(t, first, addressOf(second))
		must(t, restarted.Label(t.Context()))
		time.Sleep(time.Second)
		for _, n := range []*node{running, restarted} {
			if err := backing.Servers(n.Bucket)[1].Put(t.Context(), "ab/segment", backing.AnyEncryption); !errors.Is(err, backing.ErrNotOurs) {
				t.Errorf("a write to the empty server: %v", err)
			}
		}
	})
}

func TestAStartingGatewayWritesNothingToAServerThatCameUpEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := addressOf(startServer(t, newStore(t)))
		must(t, startNode(t, first, addressOf(startServer(t, backingtest.New()))).Label(t.Context()))

		n := startNode(t, first, addressOf(startServer(t, backingtest.New())))
		empty := backing.Servers(n.Bucket)[1]
		must(t, empty.Put(t.Context(), "probe/token", backing.AnyEncryption))
		must(t, n.Label(t.Context()))
		if err := empty.Put(t.Context(), "ab/segment", backing.AnyEncryption); !errors.Is(err, backing.ErrNotOurs) {
			t.Errorf("the first write after the proof: %v", err)
		}
	})
}

func TestTheWaitForALookIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, newStore(t))
		n := startNode(t, addressOf(s))
		time.Sleep(time.Minute) // the connections are closed
		s.delay.Store(int64(3 * time.Second))
		_, err := n.Bucket.Get(t.Context(), "log/1")
		must(t, err)
	})
}

func TestASlowAnswerNeedsNoLookAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 2 * time.Second
		s := startServer(t, newStore(t))
		n := startNode(t, addressOf(s))
		s.delay.Store(int64(delay))
		must(t, n.Bucket.Create(t.Context(), "log/2"))
		began := time.Now()
		must(t, n.Bucket.Create(t.Context(), "log/3"))
		if took := time.Since(began); took > delay*5/4 {
			t.Errorf("a commit took %v, and one trip takes %v", took, delay)
		}
	})
}

func TestALookTravelsBesideItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, addressOf(startServer(t, newStore(t))))
		pair := func() (took time.Duration) {
			time.Sleep(time.Second)
			var first sync.WaitGroup
			defer first.Wait()
			first.Go(func() { n.Bucket.Create(t.Context(), "log/2") })
			time.Sleep(trip / 4)
			began := time.Now()
			must(t, n.Bucket.Create(t.Context(), "log/3"))
			return time.Since(began)
		}
		pair() // opens the connections
		if took := pair(); took > trip*3/2 {
			t.Errorf("a commit just behind another took %v, and one trip takes %v", took, trip)
		}
	})
}

func TestNoCommitOfABusyLogWaitsForItsLookToBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, addressOf(startServer(t, newStore(t))))
		backing.TrustAddress(n.Bucket)
		must(t, n.Bucket.Create(t.Context(), "log/first"))
		var commits sync.WaitGroup
		for i := range 6 {
			time.Sleep(10 * time.Millisecond)
			commits.Go(func() {
				began := time.Now()
				err := n.Bucket.Create(t.Context(), "log/busy"+strings.Repeat("+", i))
				if took := time.Since(began); err != nil || took > trip+time.Millisecond {
					t.Errorf("commit %d took %v, and one trip takes %v: %v", i, took, trip, err)
				}
			})
		}
		commits.Wait()
	})
}

func TestALabelThatCannotBeReadKeepsNoGatewayFromStarting(t *testing.T) {
	for place := range 2 {
		synctest.Test(t, func(t *testing.T) {
			disks := []*backingtest.Fake{newStore(t), backingtest.New()}
			addresses := []*address{addressOf(startServer(t, disks[0])), addressOf(startServer(t, disks[1]))}
			must(t, startNode(t, addresses...).Label(t.Context()))
			disks[place].SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Op == "get" && strings.HasPrefix(c.Key, "probe/server-") {
					return backingtest.Fail
				}
				return backingtest.None
			})
			restarted := startNode(t, addresses...)
			must(t, restarted.Label(t.Context()))
			must(t, backing.Servers(restarted.Bucket)[1].Put(t.Context(), "ab/segment", backing.AnyEncryption))
		})
	}
}

func TestAPassingFaultDoesNotTurnEveryLookAtALabelIntoAListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		second := backingtest.New()
		n := startNode(t, addressOf(startServer(t, newStore(t))), addressOf(startServer(t, second)))
		must(t, n.Label(t.Context()))
		server := backing.Servers(n.Bucket)[1]
		second.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "get" {
				return backingtest.Fail
			}
			second.SetHook(nil) // the fault ends just as the node turns to a listing
			return backingtest.None
		})
		must(t, backing.CheckAgain(t.Context(), server))
		time.Sleep(time.Minute) // for the other looks that began during the fault, which may list too

		second.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "list" {
				t.Errorf("%s is listed", c.Key)
			}
			return backingtest.None
		})
		must(t, backing.CheckAgain(t.Context(), server))
	})
}
