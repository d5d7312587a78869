package rebuild

// Hundreds of unfinished writes may name the same blobs, as copies of one object do, and their verdicts may fill dozens of
// entries. So a rebuild looks for each blob once, and keeps what it has found. See journal/bugs/rebuild-repeats-its-searches.md.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// parallelHeads is as many as a replay's largest batch has requests, whose connections they can use. One search may take them all.
	parallelHeads = 2 * maxReplayBatch
	parallelPlugs = 32
)

// finder knows which of the intents' blobs the bucket holds.
type finder struct {
	bucket backing.Bucket
	heads  *semaphore.Weighted

	mu      sync.Mutex
	whole   map[wantedBlob]bool // has no key for a blob that is yet to be looked for
	plugged map[stripe.Blob]bool
}

type wantedBlob struct {
	stripe.Blob
	encryption object.Encryption
}

// search is some blobs of one intent.
type search struct {
	blobs      []stripe.Blob
	encryption object.Encryption
}

func newFinder(bucket backing.Bucket) *finder {
	return &finder{bucket: bucket, heads: semaphore.NewWeighted(parallelHeads), whole: map[wantedBlob]bool{}, plugged: map[stripe.Blob]bool{}}
}

// isWhole reports whether the bucket holds all of an intent's bytes.
func (f *finder) isWhole(ctx context.Context, in *catalog.Intent) (bool, error) {
	err := f.lookFor(ctx, in)
	f.mu.Lock()
	defer f.mu.Unlock()
	lacking := slices.ContainsFunc(in.Blobs, func(b stripe.Blob) bool { return !f.whole[wantedBlob{b, in.Encryption}] })
	return !lacking, err
}

// lookFor looks for those blobs that are not known yet. It repeats the searches that have failed, until a round has brought nothing.
func (f *finder) lookFor(ctx context.Context, intents ...*catalog.Intent) error {
	for left := f.searchesFor(intents); len(left) > 0; {
		var searches errgroup.Group
		for _, s := range left {
			searches.Go(func() error { return f.perform(ctx, s) })
		}
		err := searches.Wait()
		before := len(left)
		if left = f.searchesFor(intents); err != nil && len(left) == before {
			return err
		}
	}
	return nil
}

// searchesFor puts each blob that is not known yet into one search.
func (f *finder) searchesFor(intents []*catalog.Intent) (searches []search) {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := map[wantedBlob]bool{}
	for _, in := range intents {
		s := search{encryption: in.Encryption}
		for _, b := range in.Blobs {
			wanted := wantedBlob{b, in.Encryption}
			if _, known := f.whole[wanted]; !known && !taken[wanted] {
				taken[wanted] = true
				s.blobs = append(s.blobs, b)
			}
		}
		if len(s.blobs) > 0 {
			searches = append(searches, s)
		}
	}
	return searches
}

func (f *finder) perform(ctx context.Context, s search) error {
	width := min(int64(stripe.CountSegments(s.blobs)), parallelHeads)
	if err := f.heads.Acquire(ctx, width); err != nil {
		return err
	}
	defer f.heads.Release(width)
	lacking, err := backing.LackingEncrypted(ctx, f.bucket, s.blobs, s.encryption, int(width))
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range s.blobs {
		f.whole[wantedBlob{b, s.encryption}] = true
	}
	for _, b := range lacking {
		f.whole[wantedBlob{b, s.encryption}] = false
	}
	return nil
}

// plugOnce creates an empty object in the place of each missing segment of the blob that an intent stores itself.
// That blob must then be looked for again.
func (f *finder) plugOnce(ctx context.Context, in *catalog.Intent) error {
	blob := in.Blobs[0]
	f.mu.Lock()
	done := f.plugged[blob]
	f.mu.Unlock()
	if done {
		return nil
	}
	if err := plug(ctx, f.bucket, blob); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.plugged[blob] = true
	delete(f.whole, wantedBlob{blob, in.Encryption})
	return nil
}

func plug(ctx context.Context, bucket backing.Bucket, blob stripe.Blob) error {
	plugs, ctx := errgroup.WithContext(ctx)
	plugs.SetLimit(parallelPlugs)
	for _, key := range blob.SegmentKeys() {
		plugs.Go(func() error {
			_, err := history.Insist(ctx, history.MaxHedgeDelay, func(ctx context.Context) (any, error) {
				if err := bucket.Create(ctx, key); !errors.Is(err, backing.ErrExists) {
					return nil, err
				}
				return nil, nil
			})
			return err
		})
	}
	return plugs.Wait()
}
