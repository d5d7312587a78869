package identity

// A segment's server follows from its key and from how many servers there are. Nodes prove to each other that
// they have the same list, but all may have been given the same wrong one. So the bucket keeps the number.

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"mayfly/internal/backing"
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

// CheckServers returns ErrMismatch if the bucket has recorded another number.
func CheckServers(ctx context.Context, bucket backing.Bucket, count int) error {
	page, err := bucket.List(ctx, serversPrefix, "")
	for _, e := range page.Entries {
		noted, malformed := strconv.Atoi(strings.TrimPrefix(e.Key, countPrefix))
		if malformed == nil && noted != count {
			return fmt.Errorf("%w: the store is spread over %d servers, as its object %s says, but --backing-endpoint names %d",
				ErrMismatch, noted, e.Key, count)
		}
	}
	return err
}
