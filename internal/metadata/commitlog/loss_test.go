package commitlog_test

import (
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
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// without returns a copy of the rig's bucket that has lost the keys with these prefixes. Nobody repairs it.
// An entry is lost together with its copy, and a mark with its note.
func without(t *testing.T, r *storetest.Rig, prefixes ...string) *backingtest.Fake {
	return copyWhere(t, r, func(key string) bool {
		key = strings.Replace(key, "log-copies/", "log/", 1)
		key = strings.Replace(key, "-applied/", "marks/", 1)
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	})
}

func copyWhere(t *testing.T, r *storetest.Rig, kept func(key string) bool) *backingtest.Fake {
	bucket := backingtest.New()
	for _, key := range r.Backing.Keys() {
		if kept(key) {
			data, err := r.Backing.Get(t.Context(), key)
			must(t, err)
			must(t, bucket.Put(t.Context(), key, backing.AnyEncryption, data))
		}
	}
	return bucket
}

func rebuilt(t *testing.T, bucket *backingtest.Fake) *catalog.Catalog {
	t.Helper()
	c := catalog.New(memkv.New())
	must(t, rebuild.Recover(t.Context(), quiet, c, bucket, 1))
	return c
}

// expectRefusal returns the catalog that is stuck.
func expectRefusal(t *testing.T, bucket *backingtest.Fake, naming string) *catalog.Catalog {
	t.Helper()
	c := catalog.New(memkv.New())
	err := rebuild.Recover(t.Context(), quiet, c, bucket, 1)
	if !errors.Is(err, rebuild.ErrIncomplete) || !strings.Contains(err.Error(), naming) {
		t.Fatalf("without %s, the rebuild gave: %v", naming, err)
	}
	if _, err := c.Snapshot(t.Context()); !errors.Is(err, object.ErrUnavailable) {
		t.Fatalf("without %s, the catalog answered %v", naming, err)
	}
	if obstacle, err := c.Obstacle(t.Context()); !strings.Contains(obstacle, naming) {
		t.Fatalf("without %s, gateways are told %q, %v", naming, obstacle, err)
	}
	return c
}

func entryKey(number uint64) string { return fmt.Sprintf("log/%020d", number) }

// checkpointed has a first checkpoint, of several parts, and entries after it.
func checkpointed(t *testing.T) *storetest.Rig {
	r := storetest.New(t)
	grow(t, r, 20_000)
	grow(t, r, 10)
	return r
}

func TestARebuildRefusesToGoOnWithoutAnyOneEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		for range 3 {
			grow(t, r, 5)
		}
		for _, key := range under(r, "log/") { // the first and the last too
			bucket := without(t, r, key)
			stuck := expectRefusal(t, bucket, key)

			data, err := r.Backing.Get(t.Context(), key)
			must(t, err)
			must(t, bucket.Put(t.Context(), key, backing.AnyEncryption, data))
			must(t, rebuild.Recover(t.Context(), quiet, stuck, bucket, 1))
			same(t, r.Catalog, stuck)
			if obstacle, _ := stuck.Obstacle(t.Context()); obstacle != "" {
				t.Errorf("gateways are still told %q", obstacle)
			}
		}
	})
}

// That is also the state of a bucket that was written before there were marks.
func TestALossIsKnownWithoutMarksToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		entries := under(r, "log/")
		expectRefusal(t, without(t, r, "marks/", entries[len(entries)-2]), entries[len(entries)-2])
		expectRefusal(t, without(t, r, "marks/", "checkpoints/"), "manifest")
		expectRefusal(t, without(t, r, "marks/", "checkpoints/", "log/"), "manifest")
	})
}

func TestAnEntryThatNeverLandedIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		head, err := r.Catalog.Head(t.Context())
		must(t, err)
		bucket := without(t, r)
		beyond := catalog.Entry{Number: head.Number + 2, Applied: head.Number}
		must(t, bucket.Put(t.Context(), entryKey(beyond.Number), backing.AnyEncryption, beyond.Seal()))
		same(t, r.Catalog, rebuilt(t, bucket))
	})
}

func TestARebuildRefusesAnotherEntryInALostOnesPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		bucket := without(t, r)
		must(t, bucket.Put(t.Context(), entryKey(1), backing.AnyEncryption, (&catalog.Entry{Number: 1}).Seal()))
		expectRefusal(t, bucket, "is not the one that was applied")
	})
}

func TestLosingAnyOneObjectOfTheFirstCheckpointCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		for _, lost := range under(r, "checkpoint") {
			same(t, r.Catalog, rebuilt(t, copyWhere(t, r, func(key string) bool { return key != lost })))
		}
	})
}

func TestARebuildRefusesToGoOnWithoutBothCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		part := under(r, "checkpoint-parts/")[0]
		expectRefusal(t, without(t, r, part), part)
		expectRefusal(t, without(t, r, "checkpoints/"), "manifest")
		expectRefusal(t, without(t, r, "checkpoint", "log/"), "manifest")
	})
}

func TestTheLeaderRepairsALossByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		for i, choose := range []func() []string{
			func() []string { grow(t, r, 5); return under(r, "log/")[:1] },
			func() []string { return under(r, "checkpoint-parts/")[:1] },
			func() []string { return under(r, "checkpoint-parts/") },
			func() []string { return under(r, "checkpoints/")[1:] },
			func() []string { return under(r, "checkpoints/") },
		} {
			lost := choose()
			must(t, r.Backing.Delete(t.Context(), lost...))
			time.Sleep(time.Minute)
			if health := r.Upkeep.Health(); health != (upkeep.Health{Repairs: int64(i + 1)}) {
				t.Fatalf("after losing %v: %+v", lost, health)
			}
			if proof, err := rebuild.Prove(t.Context(), r.Catalog, r.Backing); err != nil || len(proof.Faults) > 0 {
				t.Fatalf("after losing %v: %+v, %v", lost, proof, err)
			}
			same(t, r.Catalog, rebuilt(t, r.Backing))
		}
	})
}

func TestALossThatCannotBeRepairedRaisesTheAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		must(t, r.Backing.Delete(t.Context(), entryKey(1)))
		r.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if strings.HasPrefix(c.Key, "checkpoint") && c.Op != "list" {
				return backingtest.Fail
			}
			return backingtest.None
		})
		time.Sleep(time.Minute)
		if !r.Upkeep.Health().AtRisk {
			t.Error("no alert")
		}
	})
}

func TestProve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		expect := func(what string, bucket *backingtest.Fake, rebuilds bool, fault string) {
			t.Helper()
			proof, err := rebuild.Prove(t.Context(), r.Catalog, bucket)
			faults := strings.Join(proof.Faults, "; ")
			if err != nil || proof.Rebuilds != rebuilds || !strings.Contains(faults, fault) || (faults == "") != (fault == "") {
				t.Errorf("%s: %+v, %v", what, proof, err)
			}
		}
		expect("a whole bucket", r.Backing, true, "")

		entries, part := under(r, "log/"), under(r, "checkpoint-parts/")[0]
		last := entries[len(entries)-1]
		expect("no last entry, and no marks", without(t, r, last, "marks/"), false, last)
		expect("no copy of a part", without(t, r, part+".copy"), true, part+".copy is missing")
		damaged := without(t, r)
		must(t, damaged.Put(t.Context(), part, backing.AnyEncryption, []byte("damaged")))
		expect("a damaged part", damaged, true, part+" is unreadable")

		head, err := r.Catalog.Head(t.Context())
		must(t, err)
		stray := catalog.VersionRecord("b", object.Version{Key: "in no entry"})
		must(t, r.Catalog.Load(t.Context(), head, []catalog.Pair{stray}))
		expect("a record that the log does not explain", r.Backing, false, "in no entry")
	})
}

func acceptLoss(t *testing.T, bucket *backingtest.Fake, stuck *catalog.Catalog, naming string) *catalog.Snapshot {
	t.Helper()
	salvaged, err := salvage.Read(t.Context(), bucket)
	if err != nil || len(salvaged.Lost) != 1 || !strings.Contains(salvaged.Lost[0], naming) {
		t.Fatalf("without %s: %+v, %v", naming, salvaged, err)
	}
	must(t, salvaged.GiveBuckets(t.Context(), toHeir))
	if salvaged.Accept(t.Context(), func() error { return errors.New("it serves again") }) == nil {
		t.Fatal("the loss was accepted beside a catalog that serves")
	}
	expectRefusal(t, bucket, naming)
	must(t, salvaged.Accept(t.Context(), func() error { return nil }))
	must(t, rebuild.Recover(t.Context(), quiet, stuck, bucket, 1))
	snapshot, err := stuck.Snapshot(t.Context())
	must(t, err)
	return snapshot
}

func keysOf(t *testing.T, s *catalog.Snapshot, bucket string) (keys []string) {
	must(t, s.Versions(t.Context(), bucket, "", func(v object.Version) error {
		keys = append(keys, v.Key)
		return nil
	}))
	return keys
}

func TestSalvageLosesOnlyTheLostEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		put := func(bucket, key string) {
			r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: bucket}})
			b, err := r.Bucket(t.Context(), bucket)
			must(t, err)
			_, err = r.Put(t.Context(), b.BucketRef, key, object.Attributes{}, object.Condition{}, storetest.Body([]byte(key)))
			must(t, err)
			time.Sleep(time.Second)
		}
		put("b", "before")
		put("b", "lost")
		lost := slices.Max(under(r, "log/"))
		put("b", "after")
		put("newer", "after") // its incarnation follows from the number of commands before it

		bucket := without(t, r, lost)
		s := acceptLoss(t, bucket, expectRefusal(t, bucket, lost), lost)
		if got := fmt.Sprint(keysOf(t, s, "b"), keysOf(t, s, "newer"), s.Head.Objects); got != "[.salvaged/after/1 after before] [.salvaged/after/1 after] 5" {
			t.Error(got)
		}
	})
}

func TestSalvageOfACheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		bucket := without(t, r, "checkpoints/")
		s := acceptLoss(t, bucket, expectRefusal(t, bucket, "manifest"), "manifest")
		if keys := keysOf(t, s, "b"); len(keys) != 20_020 || s.Head.Objects != 20_020 { // the last ten have a candidate each
			t.Errorf("without the manifest: %d keys, counted as %d", len(keys), s.Head.Objects)
		}

		part := under(r, "checkpoint-parts/")[2]
		bucket = without(t, r, part)
		s = acceptLoss(t, bucket, expectRefusal(t, bucket, part), part)
		if keys := keysOf(t, s, "b"); len(keys) < 10_000 || len(keys) >= 20_010 || s.Head.Objects != int64(len(keys)) {
			t.Errorf("without a part: %d keys, counted as %d", len(keys), s.Head.Objects)
		}
	})
}

func TestACatalogAnswersOnlyItsOwnStore(t *testing.T) {
	kv, bucket := memkv.New(), backingtest.New()
	ours, theirs := catalog.New(kv), catalog.New(kv)
	ours.Expect(10)
	theirs.Expect(20)
	must(t, rebuild.Recover(t.Context(), quiet, ours, bucket, 1))
	_, err := ours.Snapshot(t.Context())
	must(t, err)
	if _, err := theirs.Snapshot(t.Context()); !errors.Is(err, catalog.ErrOtherStore) {
		t.Errorf("another store's read: %v", err)
	}
	if err := rebuild.Recover(t.Context(), quiet, theirs, bucket, 2); !errors.Is(err, catalog.ErrOtherStore) {
		t.Errorf("another store's rebuild: %v", err)
	}
}

// Beside the parts of the checkpoint whose manifests are lost, the bucket may hold those of others.
func TestSalvageTrustsTheRightCheckpointWithoutItsManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := checkpointed(t)
		older := without(t, r)
		grow(t, r, 20_000)
		grow(t, r, 10)
		unfinished := without(t, r, "checkpoint")
		now, err := r.Catalog.Snapshot(t.Context())
		must(t, err)
		must(t, history.WriteCheckpoint(t.Context(), unfinished, now.Head.Position, now.Records))

		for what, others := range map[string]struct {
			from   *backingtest.Fake
			suffix string // of the keys that are there
		}{
			"the start of an older one, which a paused gateway wrote":     {older, "/000000"},
			"the end of an older one, which truncation has yet to delete": {older, "/manifest"},
			"the end of a newer one, whose writer is deleting it":         {unfinished, "/manifest"},
			"a whole older one, with its manifests":                       {older, ""},
			"the start of a newer one, whose writer died":                 {unfinished, "/000000"},
		} {
			bucket := without(t, r, "checkpoints/")
			for _, key := range others.from.Keys() {
				if strings.HasPrefix(key, "checkpoint") && strings.HasSuffix(key, others.suffix) {
					data, err := others.from.Get(t.Context(), key)
					must(t, err)
					must(t, bucket.Put(t.Context(), key, backing.AnyEncryption, data))
				}
			}
			if len(bucket.Keys()) == len(without(t, r, "checkpoints/").Keys()) {
				t.Fatalf("the bucket does not hold %s", what)
			}
			salvaged, err := salvage.Read(t.Context(), bucket)
			if err != nil || len(salvaged.Doubts) != 10 || salvaged.Objects != now.Head.Objects+10 || len(salvaged.Lost) != 1 {
				t.Errorf("beside %s: %d of %d objects are left, without %v: %v", what, salvaged.Objects, now.Head.Objects, salvaged.Lost, err)
			}
		}
	})
}

func TestSalvageKeepsTheObjectsOfABucketWhoseRecordIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 20_000)
		bucket := without(t, r, under(r, "checkpoint-parts/")[0]) // buckets sort first
		salvaged, err := salvage.Read(t.Context(), bucket)
		must(t, err)
		if salvaged.Accept(t.Context(), func() error { return nil }) == nil {
			t.Fatal("the loss was accepted, although nobody could reach the bucket")
		}
		must(t, salvaged.GiveBuckets(t.Context(), toHeir))
		must(t, salvaged.Accept(t.Context(), func() error { return nil }))
		c := rebuilt(t, bucket)
		b, err := c.Bucket(t.Context(), "b")
		must(t, err)
		s, err := c.Snapshot(t.Context())
		must(t, err)
		if lost, err := s.BlobsIn(t.Context(), stripe.Minutes{}, nil); lost != 0 || err != nil {
			t.Fatalf("the head counts %d records too many: %v", lost, err)
		}
		if keys := keysOf(t, s, "b"); b.Owner != "heir" || len(keys) < 10_000 {
			t.Errorf("%q owns the bucket, and it has %d keys", b.Owner, len(keys))
		}
	})
}

func TestADeathBetweenAManifestAndItsCopyRaisesNoAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		s, err := r.Catalog.Snapshot(t.Context())
		must(t, err)
		must(t, history.WriteCheckpoint(t.Context(), r.Backing, s.Head.Position, s.Records))
		must(t, r.Backing.Delete(t.Context(), under(r, "checkpoints/")[1]))
		if proof, err := rebuild.Prove(t.Context(), r.Catalog, r.Backing); err != nil || len(proof.Faults) > 0 {
			t.Errorf("%+v, %v", proof, err)
		}

		time.Sleep(time.Minute)
		if health := r.Upkeep.Health(); health != (upkeep.Health{}) {
			t.Errorf("%+v", health)
		}
		if manifests, entries := under(r, "checkpoints/"), under(r, "log/"); len(manifests) != 2 || len(entries) != 0 {
			t.Errorf("the checkpoint was left unfinished: %v, %v", manifests, entries)
		}
	})
}

func toHeir(string) string { return "heir" }

func TestATrialFailsLikeARebuildForAMarkBeyondTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := storetest.New(t)
		grow(t, r, 5)
		must(t, history.Mark{Number: 1000}.Write(t.Context(), r.Backing))
		if proof, err := rebuild.Prove(t.Context(), r.Catalog, r.Backing); err != nil || proof.Rebuilds || len(proof.Faults) == 0 {
			t.Errorf("the trial says %+v, %v", proof, err)
		}
	})
}
