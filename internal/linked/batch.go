package linked

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"mayfly/internal/object"
)

// DeleteMany returns a Refusal or nil for each deletion, or object.ErrBusy for one that was not begun by the
// deadline. It sends each by itself, because not every server honours conditions in a batch. They share one
// lock, and one question to the client. If one fails, those that are under way are still waited for.
func (b *Bucket) DeleteMany(ctx context.Context, deletions []object.Deletion, client Client, deadline time.Time) ([]error, error) {
	outcomes := make([]error, len(deletions))
	changes := make([]*change, len(deletions)) // nil if it is refused here
	var names []string
	for i, d := range deletions {
		r := Request{Method: http.MethodDelete, Key: d.Key, Header: DeleteHeader(d.If)}
		outcomes[i] = b.admitChange(ctx, r)
		if outcomes[i] == nil {
			changes[i] = &change{Bucket: b, request: r, client: client, enter: noChecks}
			names = append(names, b.Names(r)...)
		} else if statusOf(outcomes[i]) == 0 {
			return nil, outcomes[i]
		}
	}
	if names == nil {
		return outcomes, nil
	}
	sending, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	go b.endInOutage(sending, stop)
	hold, err := b.takeTurn(sending, names, deletes, client)
	for time.Now().Before(deadline) { // a stuck key alone is refused, and others may have got stuck meanwhile
		stuck, ok := errors.AsType[stuckError](err)
		if !ok || len(stuck.Stuck()) == 0 {
			break
		}
		names = b.leaveOut(stuck.Stuck(), changes, outcomes)
		if names == nil {
			break
		}
		hold, err = b.takeTurn(sending, names, deletes, client)
	}
	if err != nil {
		return nil, err
	}
	defer func() { hold.Release(b.namesInDoubt(changes...)) }()
	err = inParallel(ctx, len(changes), func(others context.Context, i int) error {
		switch {
		case changes[i] == nil:
		case others.Err() != nil, i >= ParallelKeys && time.Now().After(deadline):
			outcomes[i] = object.ErrBusy
		default:
			changes[i].hold.Store(&hold)
			_, outcomes[i] = changes[i].run(sending)
			if statusOf(outcomes[i]) == 0 {
				return outcomes[i]
			}
		}
		return nil
	})
	return outcomes, err
}

// stuckError is how a lock tells which of its names wait for a change of unknown fate.
type stuckError interface {
	error
	Stuck() []string
}

// leaveOut refuses the changes of some names, and returns the names of the others.
func (b *Bucket) leaveOut(stuck []string, changes []*change, outcomes []error) (others []string) {
	for i, c := range changes {
		if c == nil {
			continue
		}
		name := b.Names(c.request)[0]
		if slices.Contains(stuck, name) {
			changes[i] = nil
			outcomes[i] = object.ErrBusy
		} else {
			others = append(others, name)
		}
	}
	return others
}

func noChecks() (string, error) { return "", nil }

// DeleteHeader spells the conditions of a delete.
func DeleteHeader(asked object.Condition) http.Header {
	h := http.Header{}
	for _, etag := range asked.Match {
		if etag != object.Any {
			etag = `"` + etag + `"`
		}
		h.Add("If-Match", etag)
	}
	if !asked.ModifiedAt.IsZero() {
		h.Set("X-Amz-If-Match-Last-Modified-Time", asked.ModifiedAt.UTC().Format(http.TimeFormat))
	}
	if asked.Size != nil {
		h.Set("X-Amz-If-Match-Size", strconv.FormatInt(*asked.Size, 10))
	}
	return h
}
