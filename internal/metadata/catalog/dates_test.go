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
			if second := v.Modified.Unix(); second < clock.Unix() || second > now.Add(skews[min(1, len(skews)-1)]).Unix() {
				t.Fatalf("%s: dated %v at %v: before its writer's clock, or after the fastest", name, v.Modified, now)
			}
			for _, earlier := range dates[key] {
				if v.Modified.Before(earlier) || (object.Condition{ModifiedSince: earlier}).Judge(v, now) == object.ErrPreconditionFailed {
					t.Fatalf("%s: a version of %v is not modified since the one of %v", name, v.Modified, earlier)
				}
			}
			own := v.Modified.Truncate(time.Second)
			if (object.Condition{ModifiedSince: own.Add(time.Second)}).Check(v) == nil {
				t.Fatalf("%s: a version of %v is modified since the next second", name, v.Modified)
			}
			alone := len(dates[key]) == 0 || own.After(dates[key][len(dates[key])-1])
			if alone {
				current++
				if (object.Condition{ModifiedSince: own}).Check(v) == nil {
					t.Fatalf("%s: the only version of %v is modified since its own date", name, v.Modified)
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
		if !v.Modified.Equal(now) {
			t.Errorf("%s is dated %v late", v.Key, v.Modified.Sub(now))
		}
		return nil
	}))
}
