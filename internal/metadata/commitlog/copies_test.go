package commitlog_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func copyKey(number uint64) string { return fmt.Sprintf("log-copies/%020d", number) }

func TestLosingOrDamagingOneObjectOfAnEntryCostsNothingEvenWithoutAMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		grow(t, r, 5)
		for _, key := range under(r, "log") {
			lost := without(t, r, "marks/")
			must(t, lost.Delete(t.Context(), key))
			left := lost.Keys()
			proof, err := rebuild.Prove(t.Context(), r.Catalog, lost)
			if err != nil || !proof.Rebuilds || len(proof.Faults) != 1 || !slices.Equal(left, lost.Keys()) {
				t.Fatalf("without %s, a trial says %+v, %v, and leaves %v", key, proof, err, lost.Keys())
			}
			same(t, r.Catalog, rebuilt(t, lost))
			if !slices.Contains(lost.Keys(), key) {
				t.Errorf("the rebuild did not put %s back", key)
			}

			damaged := without(t, r, "marks/")
			must(t, damaged.Put(t.Context(), key, backing.AnyEncryption, []byte("damaged")))
			same(t, r.Catalog, rebuilt(t, damaged))
		}
	})
}

func TestNoCommitIsAnsweredBeforeItsCopyIsStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if strings.HasPrefix(c.Key, "log-copies/") && c.Op != "get" {
				return backingtest.Fail
			}
			return backingtest.None
		})
		if _, err := r.CommitLog.Commit(t.Context(), catalog.Collected{}); err == nil {
			t.Fatal("the commit was answered")
		}
	})
}

func TestARivalsCopyGivesWayToTheEntryThatWon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		synctest.Wait()
		must(t, r.Backing.Put(t.Context(), copyKey(1), backing.AnyEncryption, (&catalog.Entry{Number: 1}).Seal()))
		must(t, r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		bucket := without(t, r, "marks/")
		must(t, bucket.Delete(t.Context(), entryKey(1)))
		same(t, r.Catalog, rebuilt(t, bucket))
	})
}

func TestTheLeaderRepairsDamageByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		for i, prefix := range []string{"log/", "log-copies/", "checkpoint-parts/", "checkpoints/"} {
			for range 70 { // more than one check reads
				_, err := r.CommitLog.Commit(t.Context(), catalog.Collected{})
				must(t, err)
			}
			grow(t, r, 5) // and everything has been seen whole
			keys := under(r, prefix)
			if len(keys) == 0 {
				t.Fatalf("there is nothing under %s", prefix)
			}
			must(t, r.Backing.Put(t.Context(), slices.Max(keys), backing.AnyEncryption, []byte("damaged")))
			time.Sleep(time.Minute)
			if health := r.Upkeep.Health(); health != (upkeep.Health{Repairs: int64(i + 1)}) {
				t.Fatalf("after damage under %s: %+v", prefix, health)
			}
		}
	})
}

func TestANewLeaderClosesTheGapsInItsPredecessorsEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c, bucket := t.Context(), catalog.New(memkv.New()), backingtest.New()
		must(t, rebuild.Recover(ctx, quiet, c, bucket, 1))
		head, err := c.Head(ctx)
		must(t, err)
		judge := c.NewJudge(head)
		for i, landed := range []bool{false, true, false, false, true} {
			creation := catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: fmt.Sprint(i)}}}
			e, data, err := judge.Decide(ctx, []catalog.Command{{ID: catalog.CommandID{Nonce: [12]byte{byte(i)}}, Op: creation}})
			must(t, err)
			if landed {
				must(t, bucket.Put(ctx, entryKey(e.Number), backing.AnyEncryption, data))
			}
		}
		storetest.StartLog(t, c, bucket)
		synctest.Wait()
		if head, err := c.Head(ctx); err != nil || head.Number != 5 || head.Stamp != 0 {
			t.Errorf("the head is %+v: %v", head, err)
		}
		same(t, c, rebuilt(t, bucket))
	})
}

// openEpoch does what a new catalog's members do before they rebuild.
func openEpoch(t *testing.T, bucket backing.Bucket) uint64 {
	epochs, err := identity.ReadEpochs(t.Context(), bucket)
	must(t, err)
	record, err := epochs.Append(t.Context(), bucket, identity.EpochRecord{})
	must(t, err)
	_, err = identity.MarkOpened(t.Context(), bucket, "b", record.Epoch)
	must(t, err)
	return record.Epoch
}

func TestAReplacedCatalogAcknowledgesNothing(t *testing.T) {
	for _, unapplied := range []uint64{0, 1, 12} { // the entries that the old catalog had sent when it was cut off
		for _, written := range []int{0, 1, 20_000} { // by the new one; the last is enough for a truncation
			synctest.Test(t, func(t *testing.T) {
				old := storetest.New(t)
				openEpoch(t, old.Backing)
				grow(t, old, 5)
				head, err := old.Catalog.Head(t.Context())
				must(t, err)
				for i := range unapplied {
					e := catalog.Entry{Number: head.Number + 1 + i}
					must(t, old.Backing.Put(t.Context(), entryKey(e.Number), backing.AnyEncryption, e.Seal()))
				}

				twin := catalog.New(memkv.New())
				must(t, rebuild.Recover(t.Context(), quiet, twin, old.Backing, openEpoch(t, old.Backing)))
				log := storetest.StartLog(t, twin, old.Backing)
				for batch := range slices.Chunk(slices.Repeat([]catalog.Op{catalog.Collected{}}, written), 1000) {
					_, err := log.CommitAll(t.Context(), batch)
					must(t, err)
				}
				time.Sleep(time.Minute)
				if _, err := old.Backing.Get(t.Context(), entryKey(head.Number+1)); written > 1 && !errors.Is(err, backing.ErrNotFound) {
					t.Fatal("the log was not truncated")
				}

				if _, err := old.CommitLog.Commit(t.Context(), catalog.Collected{}); err == nil {
					t.Errorf("with %d entries unapplied and %d commands written since, the old catalog commits", unapplied, written)
				}
				_, err = log.Commit(t.Context(), catalog.Collected{})
				must(t, err)
				same(t, twin, rebuilt(t, without(t, old)))
			})
		}
	}
}

// The new catalog finds the old one's entry, and mends the copy that its own rebuild had left empty. The old
// leader's request for that copy then finds its own bytes there.
func TestAReplacedCatalogDoesNotTakeAMendedCopyForItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, old := t.Context(), storetest.NewIn(t, true)
		openEpoch(t, old.Backing)
		must(t, old.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
		b, last, err := old.Catalog.BucketAt(ctx, "b")
		must(t, err)
		twin := catalog.New(memkv.New())
		must(t, rebuild.Recover(ctx, quiet, twin, old.Backing, openEpoch(t, old.Backing)))

		old.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "create" && c.Key == copyKey(last+1) {
				time.Sleep(time.Second)
			}
			return backingtest.None
		})
		answer := make(chan error)
		go func() {
			_, err := old.Put(ctx, b.BucketRef, "k", object.Attributes{}, object.Condition{}, storetest.Body(make([]byte, object.MaxInline+1)))
			answer <- err
		}()
		time.Sleep(time.Second / 2)
		storetest.StartLog(t, twin, old.Backing)
		if <-answer == nil {
			found, err := twin.Lookup(ctx, b.BucketRef, "k")
			t.Errorf("the old catalog acknowledged a write, of which the new one has the version %v (%v)", found.Version, err)
		}
		time.Sleep(time.Minute) // for the late requests
	})
}

// Every leader fills a gap with the same bytes.
func TestAReplacedCatalogDoesNotTakeItsSuccessorsFillerForItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, old, bucket := t.Context(), catalog.New(memkv.New()), backingtest.New()
		must(t, rebuild.Recover(ctx, quiet, old, bucket, openEpoch(t, bucket)))
		beyondAGap := catalog.Entry{Number: 2, Previous: catalog.Hash{1}}
		for _, key := range []string{entryKey(2), copyKey(2)} {
			must(t, bucket.Put(ctx, key, backing.AnyEncryption, beyondAGap.Seal()))
		}
		log := storetest.StartLog(t, old, slowToCreate{bucket})
		time.Sleep(time.Second / 2)
		twin := catalog.New(memkv.New())
		must(t, rebuild.Recover(ctx, quiet, twin, bucket, openEpoch(t, bucket)))
		storetest.StartLog(t, twin, bucket)
		if _, err := log.Commit(ctx, catalog.Collected{}); err == nil {
			t.Error("the old catalog commits")
		}
		time.Sleep(time.Minute) // for the late requests
	})
}

type slowToCreate struct{ backing.Bucket }

func (b slowToCreate) Create(ctx context.Context, key string, body ...[]byte) error {
	if key == entryKey(1) || key == copyKey(1) {
		time.Sleep(time.Second)
	}
	return b.Bucket.Create(ctx, key, body...)
}

func TestACopyOfTheBucketThatHasNotEndedIsNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		openEpoch(t, r.Backing)
		keys := r.Backing.Keys()
		afterEpochs := slices.Index(keys, slices.Max(under(r, "epochs/"))) + 1
		for _, firstLeftOut := range []string{keys[afterEpochs], "log/", "marks/"} {
			bucket := copyWhere(t, r, func(key string) bool { return key < firstLeftOut })
			stuck := expectRefusal(t, bucket, "has not ended")
			for _, key := range keys {
				data, err := r.Backing.Get(t.Context(), key)
				must(t, errors.Join(err, bucket.Put(t.Context(), key, backing.AnyEncryption, data)))
			}
			must(t, rebuild.Recover(t.Context(), quiet, stuck, bucket, 1))
			same(t, r.Catalog, stuck)
		}

		same(t, r.Catalog, rebuilt(t, without(t, r, "whole/end.copy")))
		bucket := without(t, r, "whole/")
		acceptLoss(t, bucket, expectRefusal(t, bucket, "whole/end"), "whole/end")
	})
}

// No node is stopped in good order.
func TestASecondSyncOfTheBucketThatHasNotEndedIsNotServed(t *testing.T) {
	for _, later := range []int{5, 20_000} { // so many bring a checkpoint
		synctest.Test(t, func(t *testing.T) {
			r := storetest.New(t)
			grow(t, r, 5)
			replica := without(t, r)
			grow(t, r, later)
			grow(t, r, 5)
			syncUpTo := func(end string) {
				for _, key := range r.Backing.Keys() {
					if key < end {
						data, err := r.Backing.Get(t.Context(), key)
						must(t, errors.Join(err, replica.Put(t.Context(), key, backing.AnyEncryption, data)))
					}
				}
			}
			for _, end := range []string{"00", "checkpoints/", "log", slices.Max(under(r, "log-copies/"))} {
				syncUpTo(end)
				expectRefusal(t, replica, "is missing")
			}
			syncUpTo("~")
			same(t, r.Catalog, rebuilt(t, replica))
		})
	}
}
