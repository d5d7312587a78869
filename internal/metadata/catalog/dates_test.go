package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// writeOf returns ops that give a key a new version dated by clock, in one of the three ways.
func writeOf(way, n int, key string, clock time.Time) []catalog.Op {
	content := stripe.ContentID{1, byte(n), byte(n >> 8)}
	v, id := object.Version{Key: key, Modified: clock, Content: content}, object.NewUploadID(clock, content)
	switch way {
	case 0:
		return []catalog.Op{catalog.Put{Bucket: bucket, Version: v}}
	case 1:
		return []catalog.Op{
			catalog.Put{Bucket: bucket, Version: object.Version{Key: "source"}},
			catalog.Copy{Bucket: bucket, Key: key, Source: object.Copy{From: bucket, FromKey: "source"}, Time: clock},
		}
	}
	v.Parts = []object.Part{{Number: 1}}
	return []catalog.Op{
		catalog.CreateUpload{Bucket: bucket, Upload: object.Upload{Key: key, ID: id}},
		catalog.PutPart{Bucket: bucket, Key: key, ID: id, Part: v.Parts[0]},
		catalog.Complete{Bucket: bucket, ID: id, Version: v},
	}
}

func TestNoEarlierDateOfAKeyPassesForItsCurrentOne(t *testing.T) {
	for name, skews := range map[string][]time.Duration{"true clocks": {0}, "skewed clocks": {0, 3 * time.Second, -10 * time.Minute}} {
		r, log := rand.New(rand.NewPCG(1, 0)), newChain(t)
		c, head := readyCatalog(t, memkv.New())
		now, dates, current := time.Unix(1_800_000_000, 0), map[string][]time.Time{}, 0
		for n := range 1000 {
			now = now.Add(time.Duration(r.IntN(400)) * time.Millisecond)
			key, clock := fmt.Sprint(r.IntN(3)), now.Add(skews[r.IntN(len(skews))])
			if r.IntN(3) == 0 {
				log.add(log.command(catalog.Delete{Bucket: bucket, Key: key}))
			}
			var last catalog.Command
			for _, op := range writeOf(r.IntN(3), n, key, clock) {
				last = log.command(op)
				log.add(last)
			}
			applied, err := c.Apply(t.Context(), head, log.entries[head.Number:])
			must(t, err)
			head = applied.Head
			found, err := c.Lookup(t.Context(), bucket, key)
			must(t, err)

			v := found.Version
			if told := applied.Results[last.ID].Modified; !told.Equal(v.Modified) {
				t.Fatalf("%s: the writer was told %v, and a reader %v", name, told, v.Modified)
			}
			if !v.Modified.Equal(clock) {
				t.Fatalf("%s: written at %v, and dated %v", name, clock, v.Modified)
			}
			own, alone := v.Modified.Truncate(time.Second), true
			for _, earlier := range dates[key] {
				alone = alone && earlier.Before(own)
				modified := object.Condition{ModifiedSince: earlier}.Judge(v, time.Time{}) // so long ago that no client's own time counts
				unmodified := object.Condition{UnmodifiedSince: earlier}.Judge(v, time.Time{})
				if modified == object.ErrPreconditionFailed || unmodified == nil || (object.Condition{ModifiedAt: earlier}).Check(v) == nil {
					t.Fatalf("%s: a version of %v passes for the one of %v", name, v.Modified, earlier)
				}
			}
			if alone {
				current++
				if (object.Condition{UnmodifiedSince: own}).Judge(v, now) != nil {
					t.Fatalf("%s: the only version of %v does not pass for its own date", name, v.Modified)
				}
				if unmodified := (object.Condition{ModifiedSince: own}).Judge(v, now) == object.ErrPreconditionFailed; unmodified != v.First {
					t.Fatalf("%s: a version of %v is first: %t, and is known to be unmodified since its own date: %t", name, v.Modified, v.First, unmodified)
				}
			}
			dates[key] = append(dates[key], own)
		}
		if current < 100 || current > 900 {
			t.Errorf("%s: %d of 1,000 versions had a second to themselves, which tests too little", name, current)
		}
	}
}

// 20,000 other deletes push the key's name out of its slot.
func TestAVersionIsFirstUnlessItsKeyMayHaveBeenDeletedSinceItWasDated(t *testing.T) {
	log := newChain(t)
	c, head := readyCatalog(t, memkv.New())
	now := time.Unix(1_800_000_000, 0)
	apply := func(commands ...catalog.Command) {
		log.add(commands...)
		applied, err := c.Apply(t.Context(), head, log.entries[head.Number:])
		must(t, err)
		head = applied.Head
	}
	put := func(key string) catalog.Command {
		command := log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: key}})
		command.Date(head.Number, now)
		return command
	}
	remove := func(key string) catalog.Command { return log.command(catalog.Delete{Bucket: bucket, Key: key}) }
	demandFirst := func(key string, want bool) {
		t.Helper()
		found, err := c.Lookup(t.Context(), bucket, key)
		must(t, err)
		if found.Version.First != want {
			t.Errorf("%q is First: %v", key, !want)
		}
	}

	apply(log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: "undated", Modified: now}}))
	demandFirst("undated", false)
	apply(put("k"))
	demandFirst("k", true)

	heldUp := put("k")
	apply(remove("k"))
	for round := range 40 {
		var others []catalog.Command
		for i := range 500 {
			key := fmt.Sprint("other/", round, "/", i)
			others = append(others, put(key), remove(key))
		}
		apply(others...)
	}
	apply(heldUp)
	demandFirst("k", false)

	for i := range 100 {
		key := fmt.Sprint("new/", i)
		apply(put(key))
		demandFirst(key, true)
	}
}

func TestAFirstVersionIsNotDatedAheadForAnotherKeysDeletion(t *testing.T) {
	log := newChain(t)
	now := time.Unix(1_800_000_000, 5e8)
	put := func(key string) catalog.Command {
		return log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: key, Modified: now}})
	}
	const keys = 300 // so that about 20 share a slot
	for i := range keys {
		key := fmt.Sprint("scratch/", i*i)
		log.add(put(key), log.command(catalog.Delete{Bucket: bucket, Key: key}))
	}
	for i := range keys {
		log.add(put(fmt.Sprint("result/", i)))
	}
	c, head := readyCatalog(t, memkv.New())
	_, err := c.Apply(t.Context(), head, log.entries)
	must(t, err)
	must(t, c.Versions(t.Context(), bucket.Name, "", func(v object.Version) error {
		if !v.Modified.Equal(now) || v.SharesDate() {
			t.Errorf("%s is dated %v late, and has the rival %v", v.Key, v.Modified.Sub(now), v.Rival)
		}
		return nil
	}))
}

// The writer's gateway has started while the bucket's clock was 14 minutes ahead. The other deletions push the key's name out of its slot.
func TestALeapOfTheClockDatesNoLaterVersionAndItsDatePassesForNone(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	leap := now.Add(14 * time.Minute)
	for _, deleted := range [][]string{nil, {"k"}, append([]string{"k"}, catalog.KeysInTheDeletionSlotOf(bucket.Name, "k", 5)...)} {
		log := newChain(t)
		c, head := readyCatalog(t, memkv.New())
		put := func(key string, date time.Time) {
			log.add(log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: key, Modified: date}}))
		}
		put("k", leap)
		for _, key := range deleted {
			put(key, now)
			log.add(log.command(catalog.Delete{Bucket: bucket, Key: key}))
		}
		for _, date := range []time.Time{now.Add(time.Second), leap.Add(-time.Second), leap, leap.Add(time.Second)} {
			put("k", date)
			applied, err := c.Apply(t.Context(), head, log.entries[head.Number:])
			must(t, err)
			head = applied.Head
			found, err := c.Lookup(t.Context(), bucket, "k")
			must(t, err)
			want := object.ErrDateUncertain
			if date.After(leap) {
				want = object.ErrPreconditionFailed
			}
			if err := (object.Condition{ModifiedAt: leap}).Check(found.Version); err != want || !found.Version.Modified.Equal(date) {
				t.Errorf("after %d deletions, a write of %v is dated %v, and the leap's date gets %v", len(deleted), date, found.Version.Modified, err)
			}
		}
	}
}
