package backing

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
)

const (
	// reachKey is the object that a probe writes.
	reachKey = "probe/reach"
	// mockSegmentKey is in a segment's folder, and is no segment's key. Its body is larger than any packet.
	mockSegmentKey  = "00/-probe"
	mockSegmentSize = 16 << 10
	// Probes read in the log's folder, since a gateway that cannot read there can acknowledge no write.
	logFolder = "log/"
	absentKey = logFolder + "-absent"
)

// Watched is a bucket that keeps evidence of whether this node can use it, so that a busy
// node need not probe, and so that a probe which is merely slow is not taken for an outage.
type Watched struct {
	Bucket
	answers, rejections        atomic.Uint64
	writes, logReads, segments counter
}

// Evidence counts reads and writes. Only the difference between two has a meaning.
type Evidence struct {
	// Answers show that the bucket serves this node, though perhaps by asking it to slow down.
	Answers    uint64
	Rejections uint64
	// Other answers do not show that these get through, so they are also counted apart.
	Writes, LogReads, Segments Tally
}

// Tally counts the requests of one kind.
type Tally struct{ Begun, Answered uint64 }

type counter struct{ begun, answered atomic.Uint64 }

func (c *counter) tally() Tally { return Tally{Begun: c.begun.Load(), Answered: c.answered.Load()} }

func (c *counter) end(err error) {
	if isAnswer(err) {
		c.answered.Add(1)
	}
}

// WithWatching counts the outcomes of reads and writes. Put it inside WithRetry, so that
// each attempt counts.
func WithWatching(b Bucket) *Watched { return &Watched{Bucket: b} }

// Also returns another way to the same bucket, whose Gets count too.
func (w *Watched) Also(other Bucket) Bucket { return alsoWatched{other, w} }

type alsoWatched struct {
	Bucket
	counts *Watched
}

func (a alsoWatched) Get(ctx context.Context, key string) ([]byte, error) {
	return a.counts.get(ctx, a.Bucket, key)
}

// Evidence returns the counts so far.
func (w *Watched) Evidence() Evidence {
	return Evidence{
		Answers: w.answers.Load(), Rejections: w.rejections.Load(),
		Writes: w.writes.tally(), LogReads: w.logReads.tally(), Segments: w.segments.tally(),
	}
}

func (w *Watched) count(err error) error {
	switch {
	case isAnswer(err):
		w.answers.Add(1)
	case errors.Is(err, ErrRejected):
		w.rejections.Add(1)
	}
	return err
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists) || errors.Is(err, ErrThrottled)
}

func (w *Watched) write(request func() error) error {
	w.writes.begun.Add(1)
	err := request()
	w.writes.end(err)
	return w.count(err)
}

// Put implements Bucket.
func (w *Watched) Put(ctx context.Context, key string, body ...[]byte) error {
	if isSegment(key) && key != mockSegmentKey { // a probe that fails must not be the reason for the next
		w.segments.begun.Add(1)
	}
	err := w.write(func() error { return w.Bucket.Put(ctx, key, body...) })
	if isSegment(key) {
		w.segments.end(err)
	}
	return err
}

// Create implements Bucket.
func (w *Watched) Create(ctx context.Context, key string, body ...[]byte) error {
	return w.write(func() error { return w.Bucket.Create(ctx, key, body...) })
}

// Get implements Bucket.
func (w *Watched) Get(ctx context.Context, key string) ([]byte, error) {
	return w.get(ctx, w.Bucket, key)
}

func (w *Watched) get(ctx context.Context, from Bucket, key string) ([]byte, error) {
	ofTheLog := strings.HasPrefix(key, logFolder)
	if ofTheLog {
		w.logReads.begun.Add(1)
	}
	data, err := from.Get(ctx, key)
	if ofTheLog {
		w.logReads.end(err)
	}
	return data, w.count(err)
}

// GetRange implements Bucket.
func (w *Watched) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, err := w.Bucket.GetRange(ctx, key, offset, length)
	return body, w.count(err)
}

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
	if err := b.Put(ctx, reachKey, []byte("reached")); err != nil {
		return err
	}
	if err := readAnEntry(ctx, b); errors.Is(err, ErrRejected) {
		return err
	}
	return nil
}

// ProbeSegment returns nil if the bucket takes something like a segment. A policy, or a
// path that drops large packets, may stop those and let the other probes through.
func ProbeSegment(ctx context.Context, b Bucket) error {
	err := b.Put(ctx, mockSegmentKey, make([]byte, mockSegmentSize))
	if err == nil {
		_ = b.Delete(ctx, mockSegmentKey) // whoever finds it ignores it
	}
	return err
}

// readAnEntry is needed because S3 tells a role that may list, and not read, which keys are absent.
func readAnEntry(ctx context.Context, b Bucket) error {
	page, err := b.List(ctx, logFolder, "")
	if err != nil || len(page.Entries) == 0 {
		return err
	}
	_, err = b.Get(ctx, page.Entries[0].Key)
	return err
}
