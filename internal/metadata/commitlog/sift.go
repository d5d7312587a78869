package commitlog

// A look for one version's bytes takes a listing of its own. Where many versions are to be looked for, one page
// of a segments' folder shows many of them. So they are sifted first, and only those are looked at one by one
// of which the pages did not show every segment. Sifting never finds a loss: it only saves looks.

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

// These are round numbers that were not measured.
const (
	// siftAtOnce bounds the segments in a sieve, and so its memory.
	siftAtOnce = 100_000
	// worthAPage is how many of them a full page must cover to be cheaper than their own listings.
	worthAPage = 8
)

// A sieve holds looks that are needless if all their segments are in the bucket.
type sieve struct {
	looks    []heldLook
	segments int
}

type heldLook struct {
	segments []string
	begin    func() error
}

func (s *sieve) add(segments []string, begin func() error) {
	s.looks = append(s.looks, heldLook{segments, begin})
	s.segments += len(segments)
}

// sift begins the looks that are still needed, and empties the sieve.
func (s *sieve) sift(ctx context.Context, bucket backing.Bucket) error {
	looks := s.looks
	*s = sieve{}
	byFolder := map[string][]string{}
	for _, look := range looks {
		for _, key := range look.segments {
			folder, _, _ := strings.Cut(key, "/")
			byFolder[folder] = append(byFolder[folder], key)
		}
	}
	var seen sync.Map
	var walks errgroup.Group
	walks.SetLimit(parallelLooks)
	for folder, keys := range byFolder {
		walks.Go(func() error { return findInPages(ctx, bucket, folder+"/", keys, &seen) })
	}
	_ = walks.Wait() // what a failed listing would have shown is looked for
	unseen := func(key string) bool {
		_, found := seen.Load(key)
		return !found
	}
	for _, look := range looks {
		if !slices.ContainsFunc(look.segments, unseen) {
			continue
		}
		if err := look.begin(); err != nil {
			return err
		}
	}
	return nil
}

// findInPages notes the keys that it sees in a folder. It gives up once they are too few, or too far apart.
func findInPages(ctx context.Context, bucket backing.Bucket, folder string, keys []string, seen *sync.Map) error {
	slices.Sort(keys)
	for len(keys) >= worthAPage {
		justBefore := keys[0][:len(keys[0])-1]
		page, err := bucket.List(ctx, folder, justBefore)
		if err != nil {
			return err
		}
		covered := 0
		for _, entry := range page.Entries {
			at, wanted := slices.BinarySearch(keys, entry.Key)
			covered = at
			if wanted {
				seen.Store(entry.Key, true)
				covered++
			}
		}
		if !page.More || covered < worthAPage {
			return nil
		}
		keys = keys[covered:]
	}
	return nil
}
