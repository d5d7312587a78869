package backing

import (
	"context"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/object"
)

// spread is several buckets acting as one. Segments, whose first path element is two digits, are dealt by that element.
// All else goes to the first bucket.
type spread []Bucket

// Spread joins buckets that share nothing. Every node must list the same ones in
// the same order, for as long as they hold data.
func Spread(buckets ...Bucket) Bucket {
	if len(buckets) == 1 {
		return buckets[0]
	}
	return spread(buckets)
}

func (s spread) index(key string) int {
	if !isSegment(key) {
		return 0
	}
	return int(crc32.ChecksumIEEE([]byte(key[:2])) % uint32(len(s)))
}

// PlaceOf returns which of Servers holds a key.
func PlaceOf(b Bucket, key string) int { return spread(Servers(b)).index(key) }

func (s spread) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	return s[s.index(key)].Put(ctx, key, required, body...)
}

func (s spread) Create(ctx context.Context, key string, body ...[]byte) error {
	return s[s.index(key)].Create(ctx, key, body...)
}

func (s spread) Get(ctx context.Context, key string) ([]byte, error) {
	return s[s.index(key)].Get(ctx, key)
}

func (s spread) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	return s[s.index(key)].GetRange(ctx, key, offset, length)
}

func (s spread) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	return s[s.index(key)].Head(ctx, key, required)
}

func (s spread) Presign(ctx context.Context, key string, ttl time.Duration) (string, error) {
	return s[s.index(key)].Presign(ctx, key, ttl)
}

func (s spread) Delete(ctx context.Context, keys ...string) error {
	shares := map[int][]string{}
	for _, key := range keys {
		i := s.index(key)
		shares[i] = append(shares[i], key)
	}
	var group errgroup.Group
	for i, share := range shares {
		group.Go(func() error { return s[i].Delete(ctx, share...) })
	}
	return group.Wait()
}

func (s spread) List(ctx context.Context, prefix, after string) (Page, error) {
	if strings.Contains(prefix, "/") {
		return s[s.index(prefix)].List(ctx, prefix, after)
	}
	pages := make([]Page, len(s))
	var group errgroup.Group
	for i, bucket := range s {
		group.Go(func() (err error) {
			pages[i], err = bucket.List(ctx, prefix, after)
			for j, e := range pages[i].Entries {
				pages[i].Entries[j].Misplaced = s.index(e.Key) != i
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Page{}, err
	}
	return merge(pages), nil
}

// merge joins pages in order. It stops where the first unfinished one does:
// beyond that, keys are missing.
func merge(pages []Page) (merged Page) {
	for _, page := range pages {
		merged.Entries = append(merged.Entries, page.Entries...)
	}
	byKey := func(a, b Entry) int { return strings.Compare(a.Key, b.Key) }
	slices.SortFunc(merged.Entries, byKey)
	keep := min(len(merged.Entries), MaxKeys)
	for _, page := range pages {
		if !page.More {
			continue
		}
		if len(page.Entries) == 0 {
			return Page{More: true}
		}
		last, _ := slices.BinarySearchFunc(merged.Entries, page.Entries[len(page.Entries)-1], byKey)
		keep = min(keep, last+1)
		merged.More = true
	}
	return Page{Entries: merged.Entries[:keep], More: merged.More || keep < len(merged.Entries)}
}
