package identity

// A segment's server follows from its key and from how many servers there are. Nodes prove to each other that
// they have the same list, but all may have been given the same wrong one. So the bucket keeps the number.

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"mayfly/internal/backing"
)

const serversPrefix = "servers/"

// NoteServers records over how many servers the store is spread.
func NoteServers(ctx context.Context, bucket backing.Bucket, count int) error {
	return bucket.Put(ctx, serversPrefix+strconv.Itoa(count))
}

// CheckServers returns ErrMismatch if the bucket has recorded another number.
func CheckServers(ctx context.Context, bucket backing.Bucket, count int) error {
	page, err := bucket.List(ctx, serversPrefix, "")
	for _, e := range page.Entries {
		noted, malformed := strconv.Atoi(strings.TrimPrefix(e.Key, serversPrefix))
		if malformed == nil && noted != count {
			return fmt.Errorf("%w: the store is spread over %d servers, as its object %s says, but --backing-endpoint names %d",
				ErrMismatch, noted, e.Key, count)
		}
	}
	return err
}
