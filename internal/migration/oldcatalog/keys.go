package oldcatalog

import (
	"encoding/binary"

	"mayfly/internal/stripe"
)

// The first byte of a key says what it holds.
const (
	bucketKeys   = "b" // bucket
	aclKeys      = "c" // slot; the latest entries that changed objects' ACLs; see acls.go
	releaseKeys  = "g" // id
	linkKeys     = "l" // the name of a linked bucket
	sourceKeys   = "m" // hash of an upload in a linked bucket; the ETag of its own key, if it copies that
	versionKeys  = "o" // bucket / key
	partKeys     = "p" // content, number
	receiptKeys  = "r" // entry last seen by the sender, command id
	shareKeys    = "s" // content; present only while it has more than one version
	deletedKeys  = "t" // slot; the deletions of the keys that hash to it
	uploadKeys   = "u" // bucket / key NUL upload id
	attemptKeys  = "v" // slot; the latest attempts at calls; see origin.go
	beganKeys    = "w" // span of entries, hash of a subject; see fence.go
	condemnedKey = "x" // content, attempt
	signedKeys   = "y" // slot; the latest dates of signatures; see origin.go
)

// under returns the range of keys that start with prefix.
func under(prefix string) keyRange {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff { // the first byte of a key is a letter
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return keyRange{prefix, string(end)}
}

func ordered(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func bucketKey(name string) string            { return bucketKeys + name }
func versionKey(bucket, key string) string    { return versionKeys + bucket + "/" + key }
func uploadsOf(bucket string) string          { return uploadKeys + bucket + "/" }
func uploadKey(bucket, key, id string) string { return uploadsOf(bucket) + key + "\x00" + id }
func partsOf(c stripe.ContentID) string       { return partKeys + string(c[:]) }
func shareKey(c stripe.ContentID) string      { return shareKeys + string(c[:]) }
func releaseKey(id uint64) string             { return releaseKeys + ordered(id) }
func receiptsAt(seen uint64) string           { return receiptKeys + ordered(seen) }

func partKey(c stripe.ContentID, number int) string {
	return partsOf(c) + string([]byte{byte(number >> 8), byte(number)})
}

func tombstoneKey(c stripe.ContentID, attempt uint64) string {
	return condemnedKey + string(c[:]) + ordered(attempt)
}
