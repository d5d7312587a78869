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

// CheckServers returns ErrMismatch if the store with that id is spread over another number of servers than bucket has.
// It repeats requests that fail for a passing reason.
func CheckServers(ctx context.Context, bucket backing.Bucket, id string) error {
	bucket = backing.EachWithRetry(bucket)
	count := len(backing.Servers(bucket))
	evidence, err := contradiction(ctx, bucket, id, count)
	if err != nil || evidence == "" {
		return err
	}
	return wrongCount(count, evidence)
}

func wrongCount(count int, evidence string) error {
	return fmt.Errorf("%w: --backing-endpoint names %d servers, but %s: if the list is right, make %s%[2]d the only object under %[5]s",
		ErrMismatch, count, evidence, countPrefix, serversPrefix)
}

// contradiction says what shows another list, or returns "".
func contradiction(ctx context.Context, bucket backing.Bucket, id string, count int) (string, error) {
	listed, err := backing.ListAll(ctx, bucket, serversPrefix)
	recorded := false
	for _, e := range listed {
		noted, malformed := strconv.Atoi(strings.TrimPrefix(e.Key, countPrefix))
		if malformed == nil && noted != count {
			return "the first holds " + e.Key, nil
		}
		recorded = recorded || malformed == nil
	}
	if err != nil || recorded || id == "" {
		return "", err
	}
	return contradictionWithoutRecord(ctx, bucket, id, count)
}
