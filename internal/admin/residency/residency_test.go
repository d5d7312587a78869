package residency_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/admin/residency"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const objectSize = 15 << 20 // two stripes

// catalog gives one object to a page.
type catalog []object.Version

func newCatalog(objects int) (c catalog) {
	for i := range objects {
		blob := stripe.NewBlob(stripe.NewContentID(), objectSize, stripe.Shape{Data: 10, Rows: 64})
		c = append(c, object.Version{Key: fmt.Sprint(i), Size: objectSize, Blobs: []stripe.Blob{blob}})
	}
	return c
}

func (catalog) Bucket(context.Context, string) (object.Bucket, error) { return object.Bucket{}, nil }

func (c catalog) List(_ context.Context, _ object.BucketRef, q object.Query) (object.Page[object.Version], error) {
	i := slices.IndexFunc(c, func(v object.Version) bool { return v.Key > q.After })
	return object.Page[object.Version]{Items: c[i : i+1], Truncated: i+1 < len(c)}, nil
}

// memory loads as many columns of a stripe as load says.
type memory struct {
	states sync.Map
	load   func(stripe.Stripe) (columns int, err error)
}

func (m *memory) StatZones(_ context.Context, s stripe.Stripe) (map[string]pool.StripeState, error) {
	if state, found := m.states.Load(s.ID); found {
		return map[string]pool.StripeState{"": state.(pool.StripeState)}, nil
	}
	return map[string]pool.StripeState{"": {Full: 14}}, nil
}

func (m *memory) Pin(_ context.Context, s stripe.Stripe, d time.Duration) error {
	columns, err := m.load(s)
	if err == nil {
		m.states.Store(s.ID, pool.StripeState{Columns: columns, Full: 14, PinnedFor: d})
	}
	return err
}

func (m *memory) Evict(_ context.Context, s stripe.Stripe) error {
	m.states.Delete(s.ID)
	return nil
}

func TestWarmReportsWhatFailedAndEvictUndoesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := newCatalog(4)
		service := residency.Service{Catalog: objects, Memory: &memory{load: func(s stripe.Stripe) (int, error) {
			switch s.ID.Content {
			case objects[1].Blobs[0].Content:
				return 11, nil // readable, but never fully redundant
			case objects[2].Blobs[0].Content:
				return 9, nil
			case objects[3].Blobs[0].Content:
				return 0, errors.New("over quota")
			}
			return 14, nil
		}}}
		var progress int64
		r, err := service.Do(t.Context(), residency.Request{Action: residency.Warm}, func(n int64) { progress = n })
		if err != nil || r.Objects != 4 || r.BytesInMemory != 2*objectSize || progress != r.Bytes ||
			r.StripesBySpare[4] != 2 || r.StripesBySpare[1] != 2 || r.FailedStripes != 4 || r.Failures["2"] == "" || r.Failures["3"] != "over quota" {
			t.Errorf("warm: %+v, %v, progress %d", r, err, progress)
		}
		r, err = service.Do(t.Context(), residency.Request{Action: residency.Evict}, func(int64) {})
		if err != nil || r.BytesInMemory != 0 || r.FailedStripes != 0 {
			t.Errorf("evict: %+v, %v", r, err)
		}
	})
}

func loadsAll(stripe.Stripe) (int, error) { return 14, nil }

// readMeanwhile is a memory in which a reader brings one stripe back.
type readMeanwhile struct {
	*memory
	read stripe.ID
}

func (m readMeanwhile) Evict(ctx context.Context, s stripe.Stripe) error {
	if s.ID == m.read {
		return m.Pin(ctx, s, 0)
	}
	return m.memory.Evict(ctx, s)
}

func TestEvictFailsForWhatIsBackInMemoryButNotForATinyObject(t *testing.T) {
	objects := append(newCatalog(2), object.Version{Key: "tiny", Size: 1})
	service := residency.Service{Catalog: objects, Memory: readMeanwhile{&memory{load: loadsAll}, objects[1].Blobs[0].Stripe(0).ID}}
	r, err := service.Do(t.Context(), residency.Request{Action: residency.Evict}, func(int64) {})
	if err != nil || r.FailedStripes != 1 || r.Failures["1"] == "" {
		t.Errorf("evict: %+v, %v", r, err)
	}
}

// slowRecord is a memory whose record has pins of six hours until it is saved.
type slowRecord struct {
	*memory
	saved time.Time
}

func (m slowRecord) StatZones(ctx context.Context, s stripe.Stripe) (map[string]pool.StripeState, error) {
	states, err := m.memory.StatZones(ctx, s)
	if state := states[""]; time.Now().Before(m.saved) {
		state.PinnedFor = 6 * time.Hour
		states[""] = state
	}
	return states, err
}

func TestWarmWaitsUntilALongerPinIsOffTheRecord(t *testing.T) {
	for _, pin := range []time.Duration{0, time.Minute} {
		for takes, failures := range map[time.Duration]int{7 * time.Second: 0, time.Hour: 4} {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				service := residency.Service{Catalog: newCatalog(2), Memory: slowRecord{&memory{load: loadsAll}, start.Add(takes)}}
				r, err := service.Do(t.Context(), residency.Request{Action: residency.Warm, Pin: pin}, func(int64) {})
				if err != nil || r.FailedStripes != failures || time.Since(start) < 7*time.Second {
					t.Errorf("pin %v, saved after %v: answered after %v with %+v, %v", pin, takes, time.Since(start), r, err)
				}
			})
		}
	}
}

// twoZones is a memory whose second zone stays as it is.
type twoZones struct {
	*memory
	second pool.StripeState
}

func (m twoZones) StatZones(ctx context.Context, s stripe.Stripe) (map[string]pool.StripeState, error) {
	states, err := m.memory.StatZones(ctx, s)
	return map[string]pool.StripeState{"one": states[""], "two": m.second}, err
}

func TestAnActionFailsUnlessItIsDoneInEveryZone(t *testing.T) {
	for _, c := range []struct {
		request residency.Request
		second  pool.StripeState
		failure string
	}{
		{residency.Request{Action: residency.Warm}, pool.StripeState{Full: 14}, "in two: did not reach memory"},
		{residency.Request{Action: residency.Warm, Pin: time.Hour}, pool.StripeState{Columns: 14, Full: 14, PinUnsaved: true}, "in two: its pin is not on record"},
		{residency.Request{Action: residency.Evict}, pool.StripeState{Columns: 1, Full: 14}, "in two: is in memory again"},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := residency.Service{Catalog: newCatalog(2), Memory: twoZones{&memory{load: loadsAll}, c.second}}
			r, err := service.Do(t.Context(), c.request, func(int64) {})
			if err != nil || !strings.HasPrefix(r.Failures["1"], c.failure) || (r.LackingByZone["two"] == 0) != c.second.PinUnsaved {
				t.Errorf("%+v: %+v, %v", c.request, r, err)
			}
		})
	}
}
