package catalog_test

import (
	"errors"
	"testing"

	"mayfly/internal/base/knownissue"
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
		command := log.command(catalog.Delete{Bucket: bucket, Key: key})
		command.Fence = &catalog.Fence{Began: command.ID.Seen, Wanted: command.ID.Seen, Origin: catalog.Origin{Signer: signer, Signed: signed}}
		log.add(command)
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
		late, err := c.SignedLater(t.Context(), catalog.Origin{Signer: signer, Signed: signed}, []catalog.Op{put})
		must(t, err)
		return late
	}
}

func TestAForgottenDateIsNotTakenForNone(t *testing.T) {
	isLate := afterManyChanges(t, "k")
	if before, after := isLate(firstDate-4), isLate(firstDate+100); !before || after {
		t.Errorf("that a PUT is late is %v if it was signed before the delete, and %v if after all changes", before, after)
	}
}

func TestASlowClockCanWriteAKeyThatNobodyHasChanged(t *testing.T) {
	var failure error
	if afterManyChanges(t)(firstDate - 300) {
		failure = errors.New("the PUT is refused as late")
	}
	knownissue.Expect(t, "bugs/slow-clock-is-refused-in-a-busy-store.md", failure)
}
