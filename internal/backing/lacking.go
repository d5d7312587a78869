package backing

// This file answers one question for all of the store: does the bucket hold these blobs?
//
// A segment is asked for by a HEAD. A listing is billed as twelve of those, so it is sent only where one page
// may answer for many segments, as in an upload of many gigabytes. Listings only save requests: what they
// leave open, or fail to show, is asked for by HEADs.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// ListingWeight is how many HEADs a listing counts as. A page must answer for so many segments to be worth sending.
	ListingWeight = 8
	// mostRoundsUnlisted is how many rounds of HEADs a search may need before it tries listings first.
	mostRoundsUnlisted = 3
	// longestListing is a little more than the stall limit, so that a listing which hangs is given up.
	longestListing = 5 * time.Second
	// longestSilence leaves HEADs the time to take over from such a listing, and keeps a refusal within 10 s.
	longestSilence = longestListing + time.Second/2
)

// Lacking returns those blobs that the bucket does not hold whole. A segment's bytes need not be read, since the bucket
// has verified their checksum. But its size is checked: a plug is empty, and an old segment that was stored without a
// checksum may be cut short.
//
// At most width HEADs, or their weight in listings, are under way at once. It goes on while the bucket
// answers, and fails with ErrThrottled if the rate limit is why it does not.
func Lacking(ctx context.Context, b Bucket, blobs []stripe.Blob, width int) ([]stripe.Blob, error) {
	return LackingEncrypted(ctx, b, blobs, AnyEncryption, width)
}

// LackingEncrypted is Lacking, and also counts a segment as missing if it is stored without the required encryption.
func LackingEncrypted(ctx context.Context, b Bucket, blobs []stripe.Blob, required object.Encryption, width int) ([]stripe.Blob, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &search{
		bucket: b, required: required, lacks: make([]atomic.Bool, len(blobs)),
		turns: semaphore.NewWeighted(int64(max(width, ListingWeight))), silence: time.AfterFunc(longestSilence, cancel),
	}
	defer s.silence.Stop()
	left := soughtOf(blobs)
	// A listing does not show an object's encryption.
	if len(left) > mostRoundsUnlisted*width && required.Algorithm == "" {
		left = s.list(ctx, byFolder(left))
	}
	if err := s.head(ctx, left); err != nil {
		return nil, err
	}
	var lacking []stripe.Blob
	for i, blob := range blobs {
		if s.lacks[i].Load() {
			lacking = append(lacking, blob)
		}
	}
	return lacking, nil
}

// sought is one segment.
type sought struct {
	key  string
	size int64
	blob int // its place among the blobs
}

func soughtOf(blobs []stripe.Blob) (all []sought) {
	for i, blob := range blobs {
		for _, segment := range blob.Segments() {
			all = append(all, sought{segment.Key, segment.Size, i})
		}
	}
	return all
}

func byFolder(segments []sought) [][]sought {
	folders := map[string][]sought{}
	for _, segment := range segments {
		folder, _, _ := strings.Cut(segment.key, "/")
		folders[folder] = append(folders[folder], segment)
	}
	return slices.Collect(maps.Values(folders))
}

// search is one call of Lacking.
type search struct {
	bucket   Bucket
	required object.Encryption
	turns    *semaphore.Weighted
	silence  *time.Timer   // ends the search, unless each answer puts it off
	lacks    []atomic.Bool // by blob
}

// note takes the bucket's answer. A segment that is missing has the size 0.
func (s *search) note(segment sought, size int64) {
	s.silence.Reset(longestSilence)
	if size < segment.size {
		s.lacks[segment.blob].Store(true)
	}
}

// list returns the segments that listings have not answered for. After one has failed, it sends no more.
func (s *search) list(ctx context.Context, folders [][]sought) []sought {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var listings sync.WaitGroup
	for i, folder := range folders {
		if len(folder) < ListingWeight || s.turns.Acquire(ctx, ListingWeight) != nil {
			continue
		}
		listings.Go(func() {
			defer s.turns.Release(ListingWeight)
			var err error
			if folders[i], err = s.listFolder(ctx, folder); err != nil {
				giveUp()
			}
		})
	}
	listings.Wait()
	return slices.Concat(folders...)
}

// listFolder returns the segments that are left once they are too few, or too far apart, for another page.
func (s *search) listFolder(ctx context.Context, left []sought) ([]sought, error) {
	slices.SortFunc(left, func(a, b sought) int { return strings.Compare(a.key, b.key) })
	for answered := len(left); min(answered, len(left)) >= ListingWeight; left = left[answered:] {
		page, err := s.page(ctx, left[0].key, left[len(left)-1].key)
		if err != nil {
			return left, err
		}
		sizes := make(map[string]int64, len(page.Entries))
		for _, entry := range page.Entries {
			sizes[entry.Key] = entry.Size
		}
		answered = 0
		for _, segment := range left {
			if page.More && segment.key > page.Entries[len(page.Entries)-1].Key {
				break
			}
			s.note(segment, sizes[segment.key])
			answered++
		}
	}
	return left, nil
}

// page lists from first on, and no further than it must to reach last.
func (s *search) page(ctx context.Context, first, last string) (Page, error) {
	prefix := first
	for !strings.HasPrefix(last, prefix) || !strings.HasSuffix(prefix, "/") {
		prefix = prefix[:len(prefix)-1]
	}
	justBefore := first[:len(first)-1]
	ctx, cancel := context.WithTimeout(ctx, longestListing)
	defer cancel()
	return Insist(ctx, headAgainAfter, func(ctx context.Context) (Page, error) { return s.bucket.List(ctx, prefix, justBefore) })
}

func (s *search) head(ctx context.Context, segments []sought) error {
	heads, ctx := errgroup.WithContext(ctx)
	for _, segment := range segments {
		if s.lacks[segment.blob].Load() {
			continue
		}
		if err := s.turns.Acquire(ctx, 1); err != nil {
			return errors.Join(heads.Wait(), fmt.Errorf("the search for segments was broken off: %w", err))
		}
		heads.Go(func() error {
			defer s.turns.Release(1)
			size, err := s.bucket.Head(ctx, segment.key, s.required)
			if err != nil && !errors.Is(err, ErrNotFound) {
				return err
			}
			s.note(segment, size)
			return nil
		})
	}
	return heads.Wait()
}
