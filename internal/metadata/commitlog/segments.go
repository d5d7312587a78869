package commitlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	// maxSegmentListings is for each kind of a gateway's looks, without their hedges: the tiny, the short and the long.
	maxSegmentListings = 4 * parallelListings
	// tinyLook is the most stripes of a look that need not wait for the short ones, of which four can hold all their listings.
	tinyLook = 4
	// widestLook covers a content's 256 folders in three rounds, and leaves room for another look.
	widestLook = maxSegmentListings - parallelListings
	// longestListingWait and requestLimit together keep a refusal within 10 s.
	longestListingWait = 4 * time.Second
	// longestLook leaves the commit its time, before a client has heard nothing for 30 s. It is given once more
	// for each bytesPerRound, which fill about a page in every folder, or the largest uploads could never be completed.
	longestLook   = 10 * time.Second
	bytesPerRound = 512 << 30
)

// Lacking returns those blobs of one content that the bucket does not hold whole. A client's commit that
// names the bytes of an earlier one asks first: a bucket that is put back may lose them before its log shows a gap.
// Callers with the same blobs share one look, and its result.
func (l *Log) Lacking(ctx context.Context, blobs []stripe.Blob) ([]stripe.Blob, error) {
	if len(blobs) == 0 {
		return nil, nil
	}
	name := slices.Clone(blobs[0].Content[:])
	for _, b := range blobs {
		name = binary.BigEndian.AppendUint64(name, b.Attempt)
	}
	look := l.looks.DoChan(string(name), func() (any, error) { return l.lookInTurn(context.WithoutCancel(ctx), blobs) })
	select {
	case done := <-look:
		return done.Val.([]stripe.Blob), done.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", object.ErrUnavailable, ctx.Err())
	}
}

func (l *Log) lookInTurn(ctx context.Context, blobs []stripe.Blob) ([]stripe.Blob, error) {
	var stripes, size int64
	for _, b := range blobs {
		size += b.Size
		stripes += int64(b.Stripes())
	}
	listings := min(stripes, parallelListings)
	turns := l.longListings
	if stripes <= tinyLook {
		turns = l.tinyListings
	} else if listings == stripes { // it takes one round, and must not wait for those that take many
		turns = l.shortListings
	}
	waiting, cancel := context.WithTimeout(ctx, longestListingWait)
	defer cancel()
	if turns.Acquire(waiting, listings) != nil {
		return nil, fmt.Errorf("%w: too many requests are looking for their segments", object.ErrBusy)
	}
	// It takes more of what nobody waits for, so as to end in time at a slow bucket.
	for listings < min(stripes, widestLook) && turns.TryAcquire(1) {
		listings++
	}
	defer turns.Release(listings)
	ctx, end := context.WithTimeout(ctx, longestLook*time.Duration(1+size/bytesPerRound))
	defer end()
	gone, err := lacking(ctx, insistent{l.cfg.Unguarded}, blobs, int(listings))
	if errors.Is(err, backing.ErrThrottled) || err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: the segments were not found: %w", object.ErrBusy, err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the segments were not found: %w", object.ErrUnavailable, err)
	}
	return gone, nil
}

// lacking lists each folder that the blobs have segments in. One content has 256 at most, however large it is.
func lacking(ctx context.Context, bucket backing.Bucket, blobs []stripe.Blob, atOnce int) ([]stripe.Blob, error) {
	folders := map[string]bool{}
	unseen := map[uint64]int{} // segments, by attempt
	for _, b := range blobs {
		keys := b.SegmentKeys()
		unseen[b.Attempt] = len(keys)
		for _, key := range keys {
			folders[path.Dir(path.Dir(key))+"/"] = true
		}
	}
	var mu sync.Mutex
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(atOnce)
	for folder := range folders {
		listings.Go(func() error {
			return backing.Walk(ctx, bucket, folder, "", func(e backing.Entry) error {
				if id, isSegment := stripe.ParseSegmentKey(e.Key); isSegment {
					mu.Lock()
					defer mu.Unlock()
					unseen[id.Attempt]--
				}
				return nil
			})
		})
	}
	if err := listings.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Clone(blobs), func(b stripe.Blob) bool { return unseen[b.Attempt] <= 0 }), nil
}
