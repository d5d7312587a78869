package catalog_test

import (
	"slices"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
)

const firstDate = 1_800_000_000

// afterManyChanges deletes some keys at firstDate, and then so many others that the date of "k" is forgotten.
// It returns a function that reports whether a PUT of "k" with some date is refused as late.
func afterManyChanges(t *testing.T, deleted ...string) func(signed uint64) bool {
	const signer = 7
	c, head := readyCatalog(t, memkv.New())
	log := newChainOn(c, head)
	remove := func(key string, signed uint64) {
		log.deleteSigned(key, catalog.Origin{Signer: signer, Signed: signed})
	}
	for _, key := range deleted {
		remove(key, firstDate)
	}
	for i, key := range catalog.KeysInTheDateSlotOf(signer, bucket, "k", 80) {
		remove(key, firstDate-100+uint64(i%2)*200) // every other comes from a slow clock
	}
	_, err := c.Apply(t.Context(), head, log.entries)
	must(t, err)
	return func(signed uint64) bool {
		put := catalog.Put{Bucket: bucket, Version: object.Version{Key: "k"}}
		dates, err := c.DatesSince(t.Context(), catalog.Origin{Signer: signer, Signed: signed + catalog.ClearlyLater}, []catalog.Op{put})
		must(t, err)
		return slices.Max(dates) != 0
	}
}

func TestAForgottenDateIsNotTakenForNone(t *testing.T) {
	isLate := afterManyChanges(t, "k")
	if before, after := isLate(firstDate-4), isLate(firstDate+100); !before || after {
		t.Errorf("that a PUT is late is %v if it was signed before the delete, and %v if after all changes", before, after)
	}
}

func TestASlowClockCanWriteAKeyThatNobodyHasChanged(t *testing.T) {
	isLate := afterManyChanges(t)
	for _, behind := range []uint64{0, 300, 800} {
		if isLate(firstDate - behind) {
			t.Errorf("a PUT that is %d s behind is refused as late", behind)
		}
	}
	if !isLate(firstDate - 3600) {
		t.Error("a PUT passes that is older than all the dates that are kept")
	}
}

func TestADateIsNotTakenForNoneOnceAnEarlierLeaderHasTrimmedItsSlotOrItsSpillIsCleared(t *testing.T) {
	const signer = 7
	for _, trimmed := range []bool{true, false} {
		c, head := readyCatalog(t, memkv.New())
		log := newChainOn(c, head)
		remove := func(signed uint64, keys ...string) {
			for _, key := range keys {
				log.deleteSigned(key, catalog.Origin{Signer: signer, Signed: signed})
			}
		}
		if !trimmed {
			remove(firstDate, "k")
		}
		remove(firstDate+1, catalog.KeysInTheDateSlotOf(signer, bucket, "k", 40)...)
		if trimmed {
			catalog.TrimDateSlots(log.entries[len(log.entries)-1])
		} else {
			remove(firstDate+3600, catalog.KeysInTheDateSlotOf(signer, bucket, "other", 40)...)
		}
		_, err := c.Apply(t.Context(), head, log.entries)
		must(t, err)
		put := catalog.Put{Bucket: bucket, Version: object.Version{Key: "k"}}
		if dates, err := c.DatesSince(t.Context(), catalog.Origin{Signer: signer, Signed: firstDate - 2}, []catalog.Op{put}); err != nil || slices.Max(dates) == 0 {
			t.Errorf("trimmed %v: the PUT passes: %v", trimmed, err)
		}
	}
}

func (log *chain) deleteSigned(key string, o catalog.Origin) {
	command := log.command(catalog.Delete{Bucket: bucket, Key: key})
	command.Fence = &catalog.Fence{Began: command.ID.Seen, Wanted: command.ID.Seen, Origin: o}
	log.add(command)
}

// A gateway of release 62376a93 looks only for the first.
func TestAFastClocksWriteIsNotedByItsArrivalAndByItsDate(t *testing.T) {
	c, head := readyCatalog(t, memkv.New())
	log := newChainOn(c, head)
	log.deleteSigned("k", catalog.Origin{Signer: 7, Signed: firstDate, Lead: 60})
	_, err := c.Apply(t.Context(), head, log.entries)
	must(t, err)
	dates, err := c.DatesSince(t.Context(), catalog.Origin{Signer: 7, Signed: firstDate - 8}, []catalog.Op{catalog.Delete{Bucket: bucket, Key: "k"}})
	if err != nil || !slices.Equal(dates, []uint64{firstDate, firstDate + 60}) {
		t.Errorf("the table has %d: %v", dates, err)
	}
}

func TestASlotThatIsFullOfAFastClocksDatesStaysExactForOthers(t *testing.T) {
	const signer = uint64(7)
	c, head := readyCatalog(t, memkv.New())
	log := newChainOn(c, head)
	for _, key := range catalog.KeysInTheDateSlotOf(signer, bucket, "k", 80) {
		log.deleteSigned(key, catalog.Origin{Signer: ^signer, Signed: firstDate, Lead: 880}) // whose whole dates go into that slot
	}
	applied := 0
	for _, want := range []uint64{0, firstDate + 3} {
		if want != 0 {
			log.deleteSigned("k", catalog.Origin{Signer: signer, Signed: want})
		}
		done, err := c.Apply(t.Context(), head, log.entries[applied:])
		must(t, err)
		head = done.Head
		applied = len(log.entries)
		dates, err := c.DatesSince(t.Context(), catalog.Origin{Signer: signer, Signed: firstDate - 870}, []catalog.Op{catalog.Delete{Bucket: bucket, Key: "k"}})
		if err != nil || slices.Max(dates) != want {
			t.Errorf("a slow clock finds the dates %d, want %d: %v", dates, want, err)
		}
	}
}
