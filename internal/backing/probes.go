package backing

import (
	"context"
	"errors"
)

const (
	// reachKey is the object that a probe writes.
	reachKey = "probe/reach"
	// mockSegmentKey lies in a segments' folder, but no real segment has it. mockSegmentSize is larger than any packet.
	mockSegmentKey  = "00/-probe"
	mockSegmentSize = 16 << 10
	// largestMockSegment bounds the memory that another gateway can ask for. A segment has about 5 MiB.
	largestMockSegment = 16 << 20
	// Probes read in the log's folder, since a gateway that cannot read there can acknowledge no write.
	absentKey = LogFolder + "-absent"
)

// ProbeRead returns nil if the bucket answers a read.
func ProbeRead(ctx context.Context, b Bucket) error {
	_, err := b.Get(ctx, absentKey)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// ProbeBoth returns nil if the bucket answers a read and takes a write. That costs
// some thirty times as much as a read alone.
func ProbeBoth(ctx context.Context, b Bucket) error {
	if err := ProbeRead(ctx, b); err != nil {
		return err
	}
	if err := b.Put(ctx, reachKey, AnyEncryption, []byte("reached")); err != nil {
		return err
	}
	if err := readAnEntry(ctx, b); errors.Is(err, ErrRejected) {
		return err
	}
	return nil
}

// ProbeSegment returns nil if the bucket takes something like a segment. A policy, or a
// path that drops large packets, may stop those and let the other probes through.
func ProbeSegment(ctx context.Context, b Bucket) error { return ProbeSize(ctx, b, mockSegmentSize) }

// ProbeSpeed stores the smallest body whose time shows the bucket's bandwidth. If that is quick, the uploads that have
// long been silent are taken for hung, and sent again (stallDetector.mayJustBeSlow).
func ProbeSpeed(ctx context.Context, b Bucket) { _ = ProbeSize(ctx, b, largeUpload) } // a failure shows nothing new

// ProbeSize is ProbeSegment with a body of that size, which a proxy's limit may stop.
func ProbeSize(ctx context.Context, b Bucket, size int64) error {
	err := b.Put(ctx, mockSegmentKey, AnyEncryption, make([]byte, min(max(size, mockSegmentSize), largestMockSegment)))
	if err == nil {
		_ = b.Delete(ctx, mockSegmentKey) // whoever finds it ignores it
	}
	return err
}

// readAnEntry reads an entry of the log. Reading an absent key is not enough: a role that may list but not read gets
// the same 404 as any other.
func readAnEntry(ctx context.Context, b Bucket) error {
	entry, exists, err := First(ctx, b, LogFolder)
	if !exists {
		return err
	}
	_, err = b.Get(ctx, entry.Key)
	return err
}
