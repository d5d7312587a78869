package identity

// A segment's server follows from its key and from how many servers there are. Nodes prove to each other that
// they have the same list, but all may have been given the same wrong one. So the bucket keeps the number.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

const (
	serversPrefix = "servers/"
	countPrefix   = serversPrefix + "count-"
)

// NoteServers records over how many servers the store is spread.
func NoteServers(ctx context.Context, bucket backing.Bucket, count int) error {
	err := bucket.Create(ctx, countPrefix+strconv.Itoa(count), []byte("The segments are dealt over so many servers.\n"))
	if errors.Is(err, backing.ErrExists) {
		return nil
	}
	return err
}

// CheckServers returns ErrMismatch if the store with that id is spread over another number of servers than bucket has.
func CheckServers(ctx context.Context, bucket backing.Bucket, id string) error {
	count := len(backing.Servers(bucket))
	evidence, err := contradiction(ctx, bucket, id, count)
	if err != nil || evidence == "" {
		return err
	}
	return fmt.Errorf("%w: --backing-endpoint names %d servers, but the first holds %s: if the list is right, make %s%[2]d the only object under %s",
		ErrMismatch, count, evidence, countPrefix, serversPrefix)
}

// contradiction returns a key that shows another number, or "". Before format 4 none was recorded.
func contradiction(ctx context.Context, bucket backing.Bucket, id string, count int) (string, error) {
	page, err := bucket.List(ctx, serversPrefix, "")
	recorded := false
	for _, e := range page.Entries {
		noted, malformed := strconv.Atoi(strings.TrimPrefix(e.Key, countPrefix))
		if malformed == nil && noted != count {
			return e.Key, nil
		}
		recorded = recorded || malformed == nil
	}
	switch {
	case err != nil, recorded, id == "":
		return "", err
	case count > 1:
		return misplacedSegment(ctx, bucket)
	}
	label := labelKey(id, 0) // which a lone server never gets
	page, err = bucket.List(ctx, label, "")
	if len(page.Entries) == 0 || page.Entries[0].Key != label {
		return "", err
	}
	return label, nil
}

// misplacedSegment looks among some of the first server's segments for one that the list deals to another.
func misplacedSegment(ctx context.Context, bucket backing.Bucket) (string, error) {
	var found [16]string // by the first hex digit
	var listings errgroup.Group
	for digit := range found {
		listings.Go(func() error {
			page, err := backing.Servers(bucket)[0].List(ctx, fmt.Sprintf("%x", digit), "")
			for _, e := range page.Entries {
				if _, isSegment := stripe.ParseSegmentKey(e.Key); isSegment && backing.PlaceOf(bucket, e.Key) != 0 {
					found[digit] = e.Key
				}
			}
			return err
		})
	}
	err := listings.Wait()
	return cmp.Or(found[:]...), err
}
