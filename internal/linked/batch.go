package linked

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"mayfly/internal/object"
)

const (
	// lockedAtOnce bounds the keys of a link's large batches on one gateway, since each lock is renewed through the catalog's log.
	// On four cores that bore 10,000 in all, and not 20,000. See journal/bugs/linked-batches-swamp-the-catalog.md.
	lockedAtOnce = 3000
	// batchWait leaves a batch half of its time.
	batchWait = 7 * time.Second
)

// DeleteMany returns a Refusal or nil for each deletion, or object.ErrBusy for one that was not begun by the
// deadline. It sends each by itself, with a condition of its own. They share one
// lock, and one question to the client. If one fails, those that are under way are still waited for.
// The outcomes come with an error too, unless nothing has been sent.
func (b *Bucket) DeleteMany(ctx context.Context, deletions []object.Deletion, client Client, deadline time.Time) ([]error, error) {
	outcomes := make([]error, len(deletions))
	changes := make([]*change, len(deletions)) // nil if it is refused here
	var names []string
	began := time.Now()
	shared, lastWasAbsent := new(limit), new(atomic.Bool)
	for i, d := range deletions {
		r := Request{Method: http.MethodDelete, Key: d.Key, Header: DeleteHeader(d.If)}
		outcomes[i] = b.admitChange(ctx, r)
		if outcomes[i] == nil {
			changes[i] = b.newChangeOf(r, Body{}, client, shared)
			changes[i].enter = noChecks
			changes[i].lastWasAbsent = lastWasAbsent
			names = append(names, b.Names(r)...)
		} else if statusOf(outcomes[i]) == 0 {
			return nil, outcomes[i]
		}
	}
	if names == nil {
		return outcomes, nil
	}
	sending, stop := changing(ctx)
	defer stop(nil)
	go b.endInOutage(sending, stop)
	shared.start(sending, time.Since(began), stop)
	leave, err := b.enterBatch(ctx, len(names))
	if err != nil {
		return nil, err
	}
	defer leave()
	if err := client.Record(names); err != nil { // its deletes take far longer than this, so it need not run beside them
		return nil, err
	}
	var stuck []string
	hold, err := b.takeTurn(sending, names, deletes, client, func(ctx context.Context, h Hold) (err error) {
		stuck, err = awaitUnstuck(ctx, h, names, deadline)
		return err
	})
	if err != nil {
		return nil, err
	}
	b.leaveOut(stuck, changes, outcomes)
	defer func() { hold.Release(b.namesInDoubt(changes...)) }()
	declared, err := b.declared(sending)
	if err != nil {
		return nil, err
	}
	err = inParallel(ctx, len(changes), len(changes)/lateShare, func(others context.Context, i int) error {
		switch {
		case changes[i] == nil:
		case declared.link().frozen(deletions[i].Key):
			outcomes[i] = errFrozen
		case others.Err() != nil, i >= ParallelKeys && time.Now().After(deadline):
			outcomes[i] = object.ErrBusy
		default:
			changes[i].hold.Store(&hold)
			outcomes[i] = changes[i].findThreats(sending)
			if outcomes[i] == nil {
				_, outcomes[i] = changes[i].run(sending)
			}
			if statusOf(outcomes[i]) == 0 {
				return outcomes[i]
			}
		}
		return nil
	})
	return outcomes, cmp.Or(err, b.CheckPlace())
}

// headInBatch is head for a key of a batch. That takes two trips for an absent key, as many as its delete did, so the repeat
// of a batch that ran out of time would get no further. After one absent key the next is therefore probed first.
func (c *change) headInBatch(ctx context.Context, r Request) (*http.Response, error) {
	if c.lastWasAbsent.Load() {
		probe := ProbeOf(r.Key)
		probe.forChange = true
		answer, err := c.ask(ctx, probe)
		if err == nil {
			answer.Body.Close()
		} else if errors.Is(err, object.ErrNoSuchKey) || statusOf(err) == 0 {
			return nil, err
		}
	}
	answer, err := c.head(ctx, r)
	c.lastWasAbsent.Store(statusOf(err) == http.StatusNotFound)
	return answer, err
}

// enterBatch waits until so many more keys may be locked. A small batch costs no more than single deletes would, and does not wait.
func (b *Bucket) enterBatch(ctx context.Context, keys int) (leave func(), err error) {
	if keys <= ParallelKeys {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, batchWait)
	defer cancel()
	if b.batches.Acquire(ctx, int64(keys)) != nil {
		return nil, fmt.Errorf("%w: too many batches of deletes are under way", object.ErrBusy)
	}
	return func() { b.batches.Release(int64(keys)) }, nil
}

// stuckError is how a lock tells which of its names wait for a change of unknown fate. It waits for those no more.
type stuckError interface {
	error
	Stuck() []string
}

// AwaitsEarlierChange reports whether a change was refused because one of unknown fate may still reach the bucket.
func AwaitsEarlierChange(err error) bool {
	_, stuck := errors.AsType[stuckError](err)
	return stuck
}

// awaitUnstuck waits for the names that are not stuck, and returns the others. It fails if those are all.
func awaitUnstuck(ctx context.Context, h Hold, names []string, deadline time.Time) (stuck []string, err error) {
	for {
		err = h.Await(ctx)
		found, ok := errors.AsType[stuckError](err)
		if !ok || len(found.Stuck()) == 0 || time.Now().After(deadline) {
			return stuck, err
		}
		stuck = append(stuck, found.Stuck()...)
		if !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(stuck, name) }) {
			return stuck, err
		}
	}
}

// leaveOut refuses the changes of some names.
func (b *Bucket) leaveOut(stuck []string, changes []*change, outcomes []error) {
	for i, c := range changes {
		if c != nil && slices.Contains(stuck, b.Names(c.request)[0]) {
			changes[i] = nil
			outcomes[i] = object.ErrBusy
		}
	}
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
