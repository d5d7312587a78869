package identity

// This file holds all that the package knows of earlier formats and releases. See docs/design/format.md#versions.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

// guardKey sorts before every other key under epochPrefix. The first release takes the first object for the newest record, and writes none of
// its own if that is no JSON. See journal/bugs/first-release-lifts-the-fence.md.
const guardKey = epochPrefix + "!guard"

func placeGuard(ctx context.Context, bucket backing.Bucket) error {
	err := bucket.Create(ctx, guardKey, []byte("This object keeps the first release of Mayfly from writing here.\n"))
	if errors.Is(err, backing.ErrExists) {
		return nil
	}
	return err
}

// beforeFirstRelease passes over the records that the first release has written into a store of format 3 or later.
// It knows no formats, and so writes one whenever it is started, although it cannot read that log. It marks none as opened.
func (e Epochs) beforeFirstRelease(ctx context.Context, bucket backing.Bucket) (Epochs, error) {
	served := e
	served.records = []string{epochKey(e.Opened), epochKey(e.Opened) + openedSuffix}
	served, err := served.readLast(ctx, bucket)
	if err != nil || served.Last.Format < 3 {
		return e, err
	}
	e.Last = served.Last
	e.lastKey = served.lastKey
	return e, nil
}

// contradictionWithoutRecord is for a store from before format 4, which did not record the number of its servers.
func contradictionWithoutRecord(ctx context.Context, bucket backing.Bucket, id string, count int) (string, error) {
	if count > 1 {
		return misplacedSegment(ctx, bucket)
	}
	label := labelKey(id, 0) // which a lone server never gets
	if _, listed, err := backing.Find(ctx, bucket, label); err != nil || listed {
		return "the first holds " + label, err
	}
	return shareOfMore(ctx, bucket)
}

// misplacedSegment looks among some of each server's segments for one that the list deals to another.
func misplacedSegment(ctx context.Context, bucket backing.Bucket) (string, error) {
	for place, server := range backing.Servers(bucket) {
		keys, err := sampleSegments(ctx, server)
		if err != nil {
			return "", err
		}
		for _, key := range keys {
			if right := backing.PlaceOf(bucket, key); right != place {
				return fmt.Sprintf("%s is on server %d, where the list has it on server %d", key, place+1, right+1), nil
			}
		}
	}
	return "", nil
}

// By chance, a lone server passes for the first of several in under one of 10,000 very small stores.
const (
	mostServersGuessed = 16
	leastOdds          = 1 << 16
)

// shareOfMore finds out whether a server has just those segments that a longer list deals to its first.
func shareOfMore(ctx context.Context, server backing.Bucket) (string, error) {
	keys, err := sampleSegments(ctx, server)
	for count := 2; count <= mostServersGuessed; count++ {
		if allOnFirstOf(count, keys) && math.Pow(float64(count), float64(len(keys))) >= leastOdds {
			return fmt.Sprintf("this one has only the segments that belong on the first of %d", count), err
		}
	}
	return "", err
}

func allOnFirstOf(count int, keys []string) bool {
	longer := backing.Spread(make([]backing.Bucket, count)...)
	return !slices.ContainsFunc(keys, func(key string) bool { return backing.PlaceOf(longer, key) != 0 })
}

// CheckLoneServer fails if the one server that it is given holds only a part of the store's segments.
//
// It is for a store that has passed CheckServers with too few segments to tell. If a lone server may be
// the first of several, it asks how many of the blobs that the store's history names are missing there.
func CheckLoneServer(ctx context.Context, bucket backing.Bucket, missing func() (int64, error)) error {
	if len(backing.Servers(bucket)) > 1 {
		return nil
	}
	_, recorded, err := backing.First(ctx, bucket, countPrefix)
	if err != nil || recorded {
		return err
	}
	keys, err := sampleSegments(ctx, bucket)
	mayBeFirst := false
	for count := 2; count <= mostServersGuessed; count++ {
		mayBeFirst = mayBeFirst || allOnFirstOf(count, keys)
	}
	if err != nil || !mayBeFirst {
		return err
	}
	lacks, err := missing()
	if err != nil || lacks == 0 {
		return err
	}
	return wrongCount(1, fmt.Sprintf("this one lacks segments of %d of the store's blobs", lacks))
}

// sampleSegments returns one segment's key for each of the folders that a few listings show. A folder is dealt as a whole.
func sampleSegments(ctx context.Context, server backing.Bucket) ([]string, error) {
	var found [16][]string // by the first hex digit
	var listings errgroup.Group
	for digit := range found {
		listings.Go(func() error {
			listed, err := backing.ListAtLeast(ctx, server, fmt.Sprintf("%x", digit), "", backing.MaxKeys)
			for _, e := range listed {
				if _, isSegment := stripe.ParseSegmentKey(e.Key); isSegment {
					found[digit] = append(found[digit], e.Key)
				}
			}
			return err
		})
	}
	err := listings.Wait()
	return slices.CompactFunc(slices.Concat(found[:]...), func(a, b string) bool { return a[:2] == b[:2] }), err
}
