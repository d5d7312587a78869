package catalog

import (
	"slices"

	"mayfly/internal/object"
)

// An entry in the log can never be taken back, and nothing after it can be applied until it has been.
// So one entry that the KV refuses would stop all writes for good. Therefore a command is sent only within
// the limits below (Command.AsSent), which bound what it can write, and the judge adds a command to
// an entry only while a batch has that much room left. See journal/unappliable-entries.md.
const (
	// MaxCommand is the size of the largest encoded command, and of the largest record.
	MaxCommand = 700 << 10
	// maxKey is above a bucket's name, an S3 key and an upload id together.
	maxKey = 2 << 10
	// maxDigest bounds an ETag and a checksum, which the receipt of a copy repeats.
	maxDigest = 1 << 10
	// maxRelease is the record of object.MaxParts blobs that have nothing in common.
	maxRelease = 28*object.MaxParts + 64

	// One command makes a page of small writes at most. Or else it writes one record, the small ones beside
	// it, and the blobs of two releases: a Complete gives up the parts that it leaves out, and the old version.
	mostWrites = 2 * object.MaxPage
	mostBytes  = MaxCommand + 2*maxRelease + 16*maxKey
)

// batchSize measures the writes of a batch.
type batchSize struct{ writes, bytes int }

func (b *batchSize) add(p Pair) {
	b.writes++
	b.bytes += len(p.Key) + len(p.Value)
}

// full reports whether one more command might not fit.
func (b batchSize) full() bool {
	return b.writes > MaxBatchWrites-mostWrites || b.bytes > MaxBatchBytes-mostBytes
}

func (sc scope) withinLimits() bool {
	return !sc.oversize && !slices.ContainsFunc(sc.reads, func(key string) bool { return len(key) > maxKey })
}

func oversize(d object.Digest) bool {
	return len(d.ETag)+len(d.Checksum.Algorithm)+len(d.Checksum.Type)+len(d.Checksum.Value) > maxDigest
}
