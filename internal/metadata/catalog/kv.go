package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// KV is the ordered, linearizable key-value store that holds a catalog.
type KV interface {
	// Get returns each key's value, or nil, and the revision at which it read them all.
	Get(ctx context.Context, keys ...string) (values [][]byte, revision int64, err error)
	// Peek is Get, but need not be linearizable: it may lack what was written through another KV.
	// So a member answers it from its own tables, without asking the others.
	Peek(ctx context.Context, keys ...string) (values [][]byte, revision int64, err error)
	// Scan returns the first pairs of a range, and at least one if there are any.
	// more is false only if the range holds no others.
	Scan(ctx context.Context, q Query) (pairs []Pair, more bool, err error)
	// Write performs a whole batch, or none of it and returns ErrConflict. After
	// ErrConflict, as after any error, an earlier try may have performed it.
	Write(ctx context.Context, b Batch) error
	// Usage returns the bytes in use and the most that there is room for.
	Usage(ctx context.Context) (used, quota int64, err error)
}

// Query is what a Scan asks for.
type Query struct {
	Range
	Revision int64 // 0 is the latest
	// Head, if set, is the head that was read at Revision. The scan fails if it finds another
	// there, since the KV may have been swapped for one that has a revision of the same number.
	Head  []byte
	Limit int
	// Groups lets the scan leave out all keys of a group but its first.
	Groups Groups
	// Bulk marks upkeep that no client waits for. It may take seconds longer while a member fails.
	Bulk bool
}

// A batch stays within these, so that one request to etcd can carry it.
const (
	MaxBatchWrites = 8192
	MaxBatchBytes  = 1700 << 10
)

// ErrOtherHead is the failure of a scan that has not found Query.Head.
var ErrOtherHead = fmt.Errorf("%w: the catalog has been rebuilt since the scan began", object.ErrUnavailable)

// ErrConflict means that the catalog's head is not the one that a writer expected.
var ErrConflict = errors.New("the catalog has moved on")

// Pair is a key and its value, which is never empty. A nil value means absent.
type Pair struct {
	Key   string
	Value []byte
}

// Range is the keys from From up to, and without, To.
type Range struct{ From, To string }

// Contains reports whether key is in the range.
func (r Range) Contains(key string) bool { return r.From <= key && key < r.To }

// HeadKey is the key of the head, which is the condition of every batch.
const HeadKey = headKey

// Batch is a conditional write. Its Clears come first, and then its Writes, in order.
type Batch struct {
	If     Pair
	Clears []Range
	Writes []Pair
}

// The first byte of a key says what it holds. A store of format 7 may also have the key "k", which nothing reads.
const (
	stallKey     = "?" // the entry after which commits were found stuck; not among the records
	obstacleKey  = "!" // why a rebuild is stuck; not among the records
	voidsKey     = "#" // the intents that are void, and not yet cancelled in the log; not among the records; see verdicts.go
	promiseKeys  = "$" // command id; a Create that 62376a93 has answered, and not logged; not among the records; see promised.go
	headKey      = "@" // sorts before the rest, so that they can be cleared without it
	bucketKeys   = "b" // bucket
	aclKeys      = "c" // slot; the latest entries that changed objects' ACLs; see acls.go
	releaseKeys  = "g" // id
	missingKeys  = "h" // bucket / key; see missing.go
	intentKeys   = "i" // command id; see intents.go
	judgeKeys    = "j" // a judge's name; only ever deleted; see judge.go
	linkKeys     = "l" // the name of a linked bucket
	sourceKeys   = "m" // hash of an upload in a linked bucket; the ETag of its own key, if it copies that
	tokenKeys    = "n" // slot; the client tokens of the latest renames; see ops_rename.go
	versionKeys  = "o" // bucket / key
	partKeys     = "p" // content, number
	receiptKeys  = "r" // entry last seen by the sender, command id
	shareKeys    = "s" // content; present only while it has more than one version or loan
	deletedKeys  = "t" // slot; the deletions of the keys that hash to it
	uploadKeys   = "u" // bucket / key NUL upload id
	attemptKeys  = "v" // slot; the latest attempts at calls; see origin.go
	beganKeys    = "w" // span of entries, hash of a subject; see fence.go
	condemnedKey = "x" // content, attempt
	signedKeys   = "y" // slot; the latest dates of signatures; see origin.go
	accountKeys  = "z" // "b" and a bucket, or "u" and a user; see quota.go
)

// AllRecords is the keys that a checkpoint must hold.
func AllRecords() Range { return Range{"a", "{"} }

// under returns the range of keys that start with prefix.
func under(prefix string) Range {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff { // the first byte of a key is a letter
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return Range{prefix, string(end)}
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

// attemptAt is the inverse of tombstoneKey.
func attemptAt(tombstoneKey string) (a Attempt) {
	name := []byte(tombstoneKey[len(condemnedKey):])
	copy(a.Content[:], name)
	a.Attempt = binary.BigEndian.Uint64(name[len(a.Content):])
	return a
}
