// Package residency inspects and changes which objects are in memory, a prefix
// at a time. It never changes an object: at worst it makes a read slower.
package residency

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	parallelStripes = 64
	failuresListed  = 100
	callTimeout     = 10 * time.Second
	loadTimeout     = 30 * time.Second
	loadPoll        = 100 * time.Millisecond
)

var (
	errNotLoaded   = errors.New("did not reach memory in time")
	errStillPinned = errors.New("a longer pin is still on record: try again")
	errPinUnsaved  = errors.New("its pin is not on record yet, so a restart would end it: try again")
	errBack        = errors.New("is in memory again: evict it once nobody reads or writes it")
)

// Catalog lists objects.
type Catalog interface {
	Bucket(ctx context.Context, name string) (object.Bucket, error)
	List(ctx context.Context, b object.BucketRef, q object.Query) (object.Page[object.Version], error)
}

// Memory is the cluster's directory of stripes.
type Memory interface {
	// StatZones describes the stripe in each zone, by name. A fleet without zones has one, whose name is empty.
	StatZones(ctx context.Context, s stripe.Stripe) (map[string]pool.StripeState, error)
	Pin(ctx context.Context, s stripe.Stripe, d time.Duration) error
	Evict(ctx context.Context, s stripe.Stripe) error
}

// Action is what to do with each stripe.
type Action string

// The actions.
const (
	Stat  Action = "stat"
	Warm  Action = "warm"
	Evict Action = "evict"
)

// Request selects every object whose key starts with Prefix.
type Request struct {
	Action Action        `json:"action"`
	Bucket string        `json:"bucket"`
	Prefix string        `json:"prefix"`
	Pin    time.Duration `json:"pin_ns"` // for Warm
}

// Result describes the selected objects as the action left them. Tiny objects
// live in the catalog, and count as in memory. A stripe counts as it is in the zone that has least of it.
type Result struct {
	Objects       int   `json:"objects"`
	Bytes         int64 `json:"bytes"`
	BytesInMemory int64 `json:"bytes_in_memory"`
	BytesPinned   int64 `json:"bytes_pinned"`
	// LackingByZone has the bytes that are not in each zone's memory, if there are zones.
	LackingByZone map[string]int64 `json:"bytes_lacking_by_zone,omitempty"`
	// StripesBySpare[n] counts the stripes in memory that can lose n more instances.
	StripesBySpare map[int]int `json:"stripes_by_spare_chunks"`
	FailedStripes  int         `json:"failed_stripes"`
	// Failures has the reason by key, for the first hundred keys.
	Failures map[string]string `json:"failures,omitempty"`
}

// Service performs requests.
type Service struct {
	Catalog Catalog
	Memory  Memory
}

// Do performs r, and calls progress, one call at a time, with the object bytes
// dealt with so far. A stripe that fails is reported in the result, not as an error.
func (s Service) Do(ctx context.Context, r Request, progress func(bytes int64)) (Result, error) {
	t := &tally{Result: Result{LackingByZone: map[string]int64{}, StripesBySpare: map[int]int{}, Failures: map[string]string{}}, progress: progress}
	var err error
	switch r.Action {
	case Stat:
	case Warm:
		err = s.act(ctx, r, t, func(ctx context.Context, st stripe.Stripe) error { return s.warm(ctx, st, r.Pin) })
	case Evict:
		err = s.act(ctx, r, t, s.Memory.Evict)
	default:
		err = fmt.Errorf("unknown action %q", r.Action)
	}
	if err != nil {
		return Result{}, err
	}
	// A second pass, because warming more than fits pushes out what came first.
	err = s.walk(ctx, r, t.object, func(ctx context.Context, key string, st stripe.Stripe) {
		states, err := s.checkOutcome(ctx, r, st)
		t.found(st, states)
		t.finished(key, st, err, r.Action == Stat)
	})
	return t.Result, err
}

// checkOutcome describes a stripe, and fails if it is not as the action should have left it.
// It is here that a warm waits for the pins' record, so that one save serves all its stripes.
func (s Service) checkOutcome(ctx context.Context, r Request, st stripe.Stripe) (byZone, error) {
	for start := time.Now(); ; time.Sleep(loadPoll) {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		states, err := s.Memory.StatZones(call, st)
		cancel()
		if err != nil {
			return states, err
		}
		err = checkEach(states, r.checkDone)
		if err == nil || r.Action != Warm || time.Since(start) > loadTimeout || ctx.Err() != nil {
			return states, err
		}
	}
}

func (r Request) checkDone(state pool.StripeState) error {
	switch {
	case r.Action == Evict && state.Columns > 0:
		return errBack
	case r.Action == Warm && state.PinnedFor > max(0, r.Pin):
		return errStillPinned
	case r.Action == Warm && state.PinUnsaved:
		return errPinUnsaved
	}
	return nil
}

type byZone = map[string]pool.StripeState

// checkEach returns the first zone's failure, with that zone's name.
func checkEach(states byZone, check func(pool.StripeState) error) error {
	for _, zone := range slices.Sorted(maps.Keys(states)) {
		err := check(states[zone])
		if err != nil && zone != "" {
			return fmt.Errorf("in %s: %w", zone, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Service) act(ctx context.Context, r Request, t *tally, do func(context.Context, stripe.Stripe) error) error {
	return s.walk(ctx, r, func(object.Version) {}, func(ctx context.Context, key string, st stripe.Stripe) {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout+callTimeout)
		defer cancel()
		t.finished(key, st, do(ctx, st), true)
	})
}

// warm waits for full redundancy, but settles for a stripe that is readable.
func (s Service) warm(ctx context.Context, st stripe.Stripe, pin time.Duration) error {
	if err := s.Memory.Pin(ctx, st, pin); err != nil {
		return err
	}
	for start := time.Now(); ; time.Sleep(loadPoll) {
		states, err := s.Memory.StatZones(ctx, st)
		if err != nil {
			return err
		}
		late := time.Since(start) > loadTimeout
		err = checkEach(states, func(state pool.StripeState) error {
			if state.Columns >= state.Full || late && state.Columns >= int(st.Data) {
				return nil
			}
			return errNotLoaded
		})
		if err == nil || late {
			return err
		}
	}
}

// walk visits the selected objects in order, and their stripes in parallel.
func (s Service) walk(ctx context.Context, r Request, eachObject func(object.Version), eachStripe func(context.Context, string, stripe.Stripe)) error {
	var running errgroup.Group
	running.SetLimit(parallelStripes)
	defer running.Wait()
	for after := ""; ; {
		page, err := s.list(ctx, r, after)
		if err != nil {
			return fmt.Errorf("listing s3://%s/%s: %w", r.Bucket, r.Prefix, err)
		}
		for _, v := range page.Items {
			eachObject(v)
			for _, blob := range v.Blobs {
				for i := range blob.Stripes() {
					running.Go(func() error { eachStripe(ctx, v.Key, blob.Stripe(i)); return nil })
				}
			}
			after = v.Key
		}
		if !page.Truncated {
			return ctx.Err()
		}
	}
}

func (s Service) list(ctx context.Context, r Request, after string) (object.Page[object.Version], error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	bucket, err := s.Catalog.Bucket(ctx, r.Bucket)
	if err != nil {
		return object.Page[object.Version]{}, err
	}
	return s.Catalog.List(ctx, bucket.BucketRef, object.Query{Prefix: r.Prefix, After: after, Limit: object.MaxPage})
}

// tally builds a Result from many goroutines.
type tally struct {
	mu sync.Mutex
	Result
	done     int64
	progress func(int64)
}

func (t *tally) object(v object.Version) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Objects++
	t.Bytes += v.Size
	if len(v.Blobs) == 0 {
		t.BytesInMemory += v.Size
	}
}

func (t *tally) found(s stripe.Stripe, states byZone) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var spares []int
	pinned := true
	for zone, state := range states {
		spares = append(spares, state.Columns-int(s.Data))
		pinned = pinned && state.PinnedFor > 0
		if zone != "" && state.Columns < int(s.Data) {
			t.LackingByZone[zone] += int64(s.Size)
		}
	}
	if spare := slices.Min(spares); spare >= 0 {
		t.BytesInMemory += int64(s.Size)
		t.StripesBySpare[spare]++
	}
	if pinned {
		t.BytesPinned += int64(s.Size)
	}
}

func (t *tally) finished(key string, s stripe.Stripe, err error, isProgress bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.FailedStripes++
		if len(t.Failures) < failuresListed {
			t.Failures[key] = err.Error()
		}
	}
	if isProgress {
		t.done += int64(s.Size)
		t.progress(t.done)
	}
}
