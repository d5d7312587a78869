package backing

// S3 may end a page of a listing after any key. So one page never shows that a key is absent, and
// all who list a bucket do so through Pages, which goes on until the bucket says that there is no more.

import (
	"context"
	"iter"
	"math"
)

// Pages yields, in order, the keys under prefix that are greater than after. An error ends it.
func Pages(ctx context.Context, b Bucket, prefix, after string) iter.Seq2[[]Entry, error] {
	return func(yield func([]Entry, error) bool) {
		for last := after; ; {
			page, err := b.List(ctx, prefix, last)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(page.Entries, nil) || !page.More {
				return
			}
			last = page.Entries[len(page.Entries)-1].Key
		}
	}
}

// Walk visits, in order, every key under prefix that is greater than after.
func Walk(ctx context.Context, b Bucket, prefix, after string, visit func(Entry) error) error {
	for entries, err := range Pages(ctx, b, prefix, after) {
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListAtLeast returns the first keys under prefix that are greater than after. They are fewer than count only if they are all.
func ListAtLeast(ctx context.Context, b Bucket, prefix, after string, count int) (listed []Entry, _ error) {
	for entries, err := range Pages(ctx, b, prefix, after) {
		if err != nil {
			return nil, err
		}
		listed = append(listed, entries...)
		if len(listed) >= count {
			break
		}
	}
	return listed, nil
}

// ListAll returns every key under prefix, in order.
func ListAll(ctx context.Context, b Bucket, prefix string) ([]Entry, error) {
	return ListAtLeast(ctx, b, prefix, "", math.MaxInt)
}

// First returns the first key under prefix, if there is any.
func First(ctx context.Context, b Bucket, prefix string) (_ Entry, exists bool, _ error) {
	listed, err := ListAtLeast(ctx, b, prefix, "", 1)
	if len(listed) == 0 {
		return Entry{}, false, err
	}
	return listed[0], true, nil
}

// Find looks for one key in a listing, and so without reading its object.
func Find(ctx context.Context, b Bucket, key string) (_ Entry, listed bool, _ error) {
	first, exists, err := First(ctx, b, key)
	if !exists || first.Key != key {
		return Entry{}, false, err
	}
	return first, true, nil
}

// WithListingsSeen tells see of each key that a listing shows. It may be called from several goroutines.
func WithListingsSeen(b Bucket, see func(Entry)) Bucket { return listingsSeen{b, see} }

type listingsSeen struct {
	Bucket
	see func(Entry)
}

func (b listingsSeen) List(ctx context.Context, prefix, after string) (Page, error) {
	page, err := b.Bucket.List(ctx, prefix, after)
	for _, e := range page.Entries {
		b.see(e)
	}
	return page, err
}
