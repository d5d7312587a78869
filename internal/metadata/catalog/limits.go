package catalog

import (
	"mayfly/internal/object"
)

// An entry in the log can never be taken back, and nothing after it can be applied until
// it has been. So one command that the KV refuses would stop all writes for good. Two
// things rule that out:
//
//   - A command enters the log only within the limits below (Command.AsLogged). Those bound
//     what it can write, and the applier leaves that much room in a batch before each command.
//   - Applying does not depend on how much a group of commands reads, so that entries from
//     before these limits replay as well: see state.prefetch and KV.Get.
//
// journal/unappliable-entries.md has the history.
const (
	// MaxCommand is the size of the largest encoded command, and of the largest record.
	MaxCommand = 700 << 10
	// maxKey is above a bucket's name, an S3 key and an upload id together.
	maxKey = 2 << 10
	// maxDigest bounds an ETag and a checksum, which the receipt of a copy repeats.
	maxDigest = 1 << 10
	// maxRelease is the record of object.MaxParts blobs that have nothing in common.
	maxRelease = 28*object.MaxParts + 64

	// Pending writes are sent once they pass these. The room that is left in a batch is enough
	// for a page of writes, or for a record, a release, and the small records beside them.
	flushWrites = MaxBatchWrites - 2*object.MaxPage
	flushBytes  = MaxBatchBytes - MaxCommand - maxRelease - 16*maxKey
)

// mayPrecede is the most bytes of pending writes that leave room for op in their batch.
func mayPrecede(op Op) int {
	switch op.(type) {
	case Complete, undated[Complete]:
		return flushBytes - maxRelease // it releases twice: the parts left out, and the old version
	}
	return flushBytes
}

// withinLimits reports whether the records that op writes are as small as the limits assume.
func withinLimits(op Op) bool {
	for _, key := range op.touches() {
		if len(key) > maxKey {
			return false
		}
	}
	switch op := op.(type) {
	case CreateUpload:
		return len(uploadKey(op.Bucket.Name, op.Upload.Key, op.Upload.ID)) <= maxKey
	case PutPart:
		return op.Part.Number >= 1 && op.Part.Number <= object.MaxParts // or a release could not hold them all
	case AnnouncePart:
		return withinLimits(PutPart(op))
	case Put:
		return len(encode(op.Version.Digest, codeDigest)) <= maxDigest
	case Complete:
		return len(encode(op.Version.Digest, codeDigest)) <= maxDigest
	}
	return true
}
