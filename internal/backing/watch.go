package backing

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
)

const (
	// reachKey is the object that a probe writes.
	reachKey = "probe/reach"
	// absentKey is what a probe reads. It is in the log's folder, since a gateway that cannot read there can acknowledge no write.
	absentKey = "log/-absent"
)

// Watched is a bucket that keeps evidence of whether this node can use it, so that a busy
// node need not probe, and so that a probe which is merely slow is not taken for an outage.
type Watched struct {
	Bucket
	answers, rejections         atomic.Uint64
	writesBegun, writesAnswered atomic.Uint64
}

// Evidence counts reads and writes. Only the difference between two has a meaning.
type Evidence struct {
	// Answers show that the bucket serves this node, though perhaps by asking it to slow down.
	Answers    uint64
	Rejections uint64
	// Reads do not show that writes get through, so those are also counted apart.
	WritesBegun, WritesAnswered uint64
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
	data, err := a.Bucket.Get(ctx, key)
	return data, a.counts.count(err)
}

// Evidence returns the counts so far.
func (w *Watched) Evidence() Evidence {
	return Evidence{
		Answers: w.answers.Load(), Rejections: w.rejections.Load(),
		WritesBegun: w.writesBegun.Load(), WritesAnswered: w.writesAnswered.Load(),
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
	w.writesBegun.Add(1)
	err := request()
	if isAnswer(err) {
		w.writesAnswered.Add(1)
	}
	return w.count(err)
}

// Put implements Bucket.
func (w *Watched) Put(ctx context.Context, key string, body ...[]byte) error {
	return w.write(func() error { return w.Bucket.Put(ctx, key, body...) })
}

// Create implements Bucket.
func (w *Watched) Create(ctx context.Context, key string, body ...[]byte) error {
	return w.write(func() error { return w.Bucket.Create(ctx, key, body...) })
}

// Get implements Bucket.
func (w *Watched) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := w.Bucket.Get(ctx, key)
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
// thirteen times as much as a read alone.
func ProbeBoth(ctx context.Context, b Bucket) error {
	if err := ProbeRead(ctx, b); err != nil {
		return err
	}
	return b.Put(ctx, reachKey, []byte("reached"))
}
