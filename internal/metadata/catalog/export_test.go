package catalog

import (
	"slices"
	"strconv"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// KeysInTheDateSlotOf returns keys whose deletions are noted in a slot that a PUT of key is checked against, count for each such slot.
func KeysInTheDateSlotOf(signer uint64, b object.BucketRef, key string, count int) (keys []string) {
	o := Origin{Signer: signer, Signed: 1}
	for _, wanted := range o.datePlaces(Put{Bucket: b, Version: object.Version{Key: key}}.scope().undoes) {
		for i, found := 0, 0; found < count; i++ {
			noted := o.datePlaces(Delete{Bucket: b, Key: strconv.Itoa(i)}.scope().makes)
			if slices.ContainsFunc(noted, func(p place) bool { return p.slot == wanted.slot }) {
				keys = append(keys, strconv.Itoa(i))
				found++
			}
		}
	}
	return keys
}

// TrimDateSlots cuts the slots of dates that an entry writes as a leader of 505ead59 would.
func TrimDateSlots(e Entry) {
	writes := e.writesIn(Range{signedKeys, spillStartKey})
	for i, p := range writes {
		slot, _ := parseSlot(p.Key, p.Value)
		writes[i].Value = codec.Encode(slot[max(0, len(slot)-slotDepth):], codeSlot)
	}
}

// KeysInTheDeletionSlotOf returns other keys whose deletions share a slot with key's.
func KeysInTheDeletionSlotOf(bucket, key string, count int) (keys []string) {
	for i := 0; len(keys) < count; i++ {
		if deletedKey(bucket, strconv.Itoa(i)) == deletedKey(bucket, key) {
			keys = append(keys, strconv.Itoa(i))
		}
	}
	return keys
}

// DropFilters makes an entry note its deletions as a leader of 505ead59 would.
func DropFilters(e *Entry) {
	e.Writes = slices.DeleteFunc(e.Writes, func(p Pair) bool { return under(deletedKeys).Contains(p.Key) && len(p.Key) > len(deletedKey("", "")) })
}
