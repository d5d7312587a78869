package commitlog_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// witnessing is a gateway that confirms its clients' commits, and does no upkeep.
type witnessing struct {
	storetest.Log
	t       *testing.T
	bucket  *backingtest.Fake
	catalog *catalog.Catalog
}

func newWitnessing(t *testing.T) witnessing { return newGateway(t, false) }

func newGateway(t *testing.T, direct bool) witnessing {
	bucket, c := backingtest.New(), catalog.New(memkv.New())
	must(t, rebuild.Recover(t.Context(), quiet, c, bucket, 1))
	host := commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Direct: direct, Others: alone})
	host.Admit(c.Store())
	var leading sync.WaitGroup
	leading.Go(func() { host.Lead(t.Context(), c) })
	t.Cleanup(leading.Wait)
	cfg := commitlog.Config{Catalog: c, Bucket: bucket, Direct: direct, Members: host}
	return witnessing{storetest.NewLog(cfg, upkeep.Config{Leads: func() bool { return false }}), t, bucket, c}
}

func (w witnessing) commitForAClient() error {
	head, err := w.catalog.Head(w.t.Context())
	must(w.t, err)
	_, err = w.CommitFenced(w.t.Context(), &catalog.Fence{Began: head.Number, Wanted: head.Number}, commitlog.BytesCheck{}, []catalog.Command{{Op: catalog.Collected{}}})
	return err
}

// commitElsewhere adds entries that this gateway does not look for.
func (w witnessing) commitElsewhere(entries int) {
	for range entries {
		_, err := w.Commit(w.t.Context(), catalog.Collected{})
		must(w.t, err)
	}
}

func (w witnessing) lose(folder string, number int) {
	must(w.t, w.bucket.Delete(w.t.Context(), fmt.Sprintf("%s/%020d", folder, number)))
}

// Entry 1 is one that the gateway has found before, as in a bucket that is put back. After many entries it lists the log.
func TestNoCommitIsAcknowledgedBeyondAGapUntilThatIsRepaired(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		for lost := 1; lost <= 2; lost++ {
			for _, others := range []int{1, 100} {
				w := newGateway(t, direct)
				must(t, w.commitForAClient())
				w.commitElsewhere(others)
				w.lose("log", lost)
				w.lose("log-copies", lost)
				for _, more := range []int{0, 9 * others} {
					w.commitElsewhere(more)
					if err := w.commitForAClient(); !errors.Is(err, object.ErrUnavailable) {
						t.Errorf("without entry %d, and with %d others: %v", lost, others, err)
					}
				}
				must(t, w.Repair(t.Context()))
				must(t, w.commitForAClient())
			}
		}
	})
}

func TestAGatewayThatHasFoundNoEntryYetFindsAGapOfAnyAge(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		const entries = 2100
		w := newGateway(t, direct)
		w.commitElsewhere(entries)
		for _, lost := range []int{1, 102, 103, 1101, 1102, entries} {
			key := fmt.Sprintf("log/%020d", lost)
			entry, err := w.bucket.Get(t.Context(), key)
			must(t, err)
			w.lose("log", lost)
			w.lose("log-copies", lost)
			if w.CheckUnbroken(t.Context()) == nil || w.commitForAClient() == nil {
				t.Fatalf("entry %d is not missed", lost)
			}
			must(t, w.bucket.Put(t.Context(), key, backing.AnyEncryption, entry))
		}
		must(t, w.CheckUnbroken(t.Context()))
	})
}

func TestSlowListingsFailOnlyAGatewaysFirstWrite(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			w := newGateway(t, direct)
			w.commitElsewhere(50)
			must(t, w.Repair(t.Context()))
			w.bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
				if c.Op == "list" {
					time.Sleep(3 * time.Second)
				}
				return backingtest.None
			})
			_ = w.commitForAClient() // three listings outlast it
			must(t, w.commitForAClient())
			time.Sleep(time.Minute) // for the hedges under way
		})
	})
}

// writesAfterACheckpoint returns the outcomes of two writes in a row at a slow bucket.
func writesAfterACheckpoint(t *testing.T, direct bool) (first, second error) {
	synctest.Test(t, func(t *testing.T) {
		w := newGateway(t, direct)
		must(t, w.commitForAClient())
		must(t, w.Repair(t.Context()))
		w.lose("log", 1)
		w.lose("log-copies", 1)
		w.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			time.Sleep(2200 * time.Millisecond)
			return backingtest.None
		})
		first = w.commitForAClient()
		second = w.commitForAClient()
		time.Sleep(time.Minute) // for the hedges under way
	})
	return first, second
}

func TestACheckpointAtASlowBucketFailsOneWriteAtMost(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		_, second := writesAfterACheckpoint(t, direct)
		must(t, second)
	})
}

func TestACheckpointAtASlowBucketFailsNoWrite(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		first, _ := writesAfterACheckpoint(t, direct)
		must(t, first)
	})
}

func TestACheckpointAtASlowBucketHidesNoGapBeyondIt(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			w := newGateway(t, direct)
			must(t, w.commitForAClient())
			must(t, w.Repair(t.Context()))
			w.commitElsewhere(1)
			head, err := w.catalog.Head(t.Context())
			must(t, err)
			for _, number := range []int{1, int(head.Number)} {
				w.lose("log", number)
				w.lose("log-copies", number)
			}
			w.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
				time.Sleep(1500 * time.Millisecond)
				return backingtest.None
			})
			for range 2 {
				if err := w.commitForAClient(); !errors.Is(err, object.ErrUnavailable) {
					t.Errorf("got %v", err)
				}
			}
			time.Sleep(time.Minute) // for the hedges under way
		})
	})
}

// So it is when a bucket is put back object by object, and later entries are written meanwhile.
func TestAGapBehindTheLastEntryFoundStopsTheCollector(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		if gapBehind(t, direct).CheckUnbroken(t.Context()) == nil {
			t.Error("the collector would go on")
		}
	})
}

func gapBehind(t *testing.T, direct bool) witnessing {
	w := newGateway(t, direct)
	for range map[bool]int{false: 3, true: 4}[direct] { // a direct leader searches only up to the entry before its own
		must(t, w.commitForAClient())
	}
	w.lose("log", 2)
	w.lose("log-copies", 2)
	return w
}

func TestAGatewayThatDoesNotLeadSoonFindsAGapBehindIt(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			w := gapBehind(t, direct)
			var running sync.WaitGroup
			running.Go(func() { w.Run(t.Context()) })
			t.Cleanup(running.Wait)
			time.Sleep(15 * time.Second)
			if err := w.commitForAClient(); !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("got %v", err)
			}
			must(t, w.Repair(t.Context()))
			must(t, w.commitForAClient())
		})
	})
}

// A gateway does not look again at the entries that it has found, so it may acknowledge a write beyond a gap that
// opens among them (see docs/limits.md). But no rebuild passes over that write, and a salvage keeps its bytes.
func TestAWriteThatIsAcknowledgedBeyondAGapIsNeverLostInSilence(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		ctx, w := t.Context(), gapBehind(t, direct)
		_, err := w.Commit(ctx, catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "a"}, Owner: "owner"}})
		must(t, err)
		must(t, w.commitForAClient())
		b, err := w.catalog.Bucket(ctx, "a")
		must(t, err)
		head, err := w.catalog.Head(ctx)
		must(t, err)
		put := catalog.Put{Bucket: b.BucketRef, Version: object.Version{Key: "k", Size: 1, Inline: []byte("x"), Digest: object.Digest{ETag: "x"}}}
		_, err = w.CommitFenced(ctx, &catalog.Fence{Began: head.Number, Wanted: head.Number}, commitlog.BytesCheck{}, []catalog.Command{{Op: put}})
		must(t, err)

		salvaged := acceptLoss(t, w.bucket, expectRefusal(t, w.bucket, entryKey(2)), entryKey(2))
		var held []string
		must(t, salvaged.Versions(ctx, "a", "", func(v object.Version) error {
			held = append(held, v.Key+"="+v.ETag)
			return nil
		}))
		if got := fmt.Sprint(held); got != "[.salvaged/k/1=x k=in-doubt]" {
			t.Errorf("the salvage leaves %s", got)
		}
	})
}

// All nodes die before a mark is written. The id of a command may be a second old, but its fence is not.
func TestARebuildDoesNotPassOverAWriteThatWasAcknowledgedBeyondAGap(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		synctest.Test(t, func(t *testing.T) {
			w := newGateway(t, direct)
			w.bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
				if strings.HasPrefix(c.Key, "marks/1") || strings.HasPrefix(c.Key, "-applied/0") {
					return backingtest.Fail
				}
				return backingtest.None
			})
			for range 3 {
				must(t, w.commitForAClient())
			}
			w.lose("log", 2)
			w.lose("log-copies", 2)
			expectRefusal(t, w.bucket, entryKey(2))
		})
	})
}

func TestOneLostObjectOfEachEntryIsNoGap(t *testing.T) {
	storetest.InBothWays(t, func(t *testing.T, direct bool) {
		for _, others := range []int{4, 100} {
			w := newGateway(t, direct)
			w.commitElsewhere(others)
			for n := 1; n <= others; n++ {
				w.lose([]string{"log", "log-copies"}[n%2], n)
			}
			must(t, w.commitForAClient())
		}
	})
}

// The leader applies entry 2, which only a copy of the bucket gets, and returns. All nodes restart before the repair.
func TestARebuildJustAfterTheReturnFromACopyNeedsNoOperator(t *testing.T) {
	w := newWitnessing(t)
	must(t, w.commitForAClient())
	w.commitElsewhere(1)
	inTheCopy, err := w.bucket.Get(t.Context(), entryKey(2))
	must(t, err)
	w.lose("log", 2)
	w.lose("log-copies", 2)
	if w.commitForAClient() == nil {
		t.Fatal("a write is acknowledged beyond the gap")
	}

	failure := rebuild.Recover(t.Context(), quiet, catalog.New(memkv.New()), w.bucket, 1)
	if !errors.Is(failure, rebuild.ErrIncomplete) {
		must(t, failure)
	}
	must(t, w.bucket.Put(t.Context(), entryKey(2), backing.AnyEncryption, inTheCopy))
	same(t, w.catalog, rebuilt(t, w.bucket))
	knownissue.Expect(t, "bugs/restart-after-the-return-from-a-copy.md", failure)
}
