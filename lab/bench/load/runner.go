package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/payload"
)

const (
	maxInFlight = 4000 // beyond this an open loop records a failure, and sends nothing
	opTimeout   = 3 * time.Minute
	stockers    = 16
	cleaners    = 32
)

// Store is what is being measured. Its endpoints, numbered from 0, serve the same objects.
// It never retries.
type Store interface {
	Endpoints() int
	// Put writes in parts if partSize is set and the body is larger.
	Put(ctx context.Context, endpoint int, key string, body *io.SectionReader, partSize int64) error
	// Get takes the value of a Range header, or "", and returns the body and its length.
	// If the store names its requests, the body also has a method RequestID() string.
	Get(ctx context.Context, endpoint int, key, byteRange string) (io.ReadCloser, int64, error)
	Head(ctx context.Context, endpoint int, key string) (size int64, err error)
	Delete(ctx context.Context, endpoint int, key string) error
}

// ErrSlowDown is how a Store says that it was asked to slow down.
var ErrSlowDown = errors.New("slow down")

// ErrNoSuchKey is how a Store's Get or Head says that the key holds nothing.
var ErrNoSuchKey = errors.New("no such key")

var errOverrun = fmt.Errorf("not sent: %d operations were in flight", maxInFlight)

// Sample is one operation.
type Sample struct {
	Phase int
	Write bool
	Size  int64
	Shape string
	// Due counts from the start of the first phase; the rest count from Due.
	Due, Began, FirstByte, Wait time.Duration
	Err                         error
}

// Runner plays one plan against one store: Stock, Play for each phase in turn, Finish, Clean.
type Runner struct {
	plan    Plan
	store   Store
	shelves []*shelf
	reader  *Reader

	origin, next time.Time // when the first phase began, and when the next is due
	running      sync.WaitGroup
	inFlight     atomic.Int64
	turn         atomic.Int64

	bytesWritten atomic.Int64

	mu      sync.Mutex
	samples []Sample
	keys    map[string]bool // all that may exist
	spare   []string        // retired keys, to overwrite
}

// NewRunner takes a valid plan.
func NewRunner(plan Plan, store Store) *Runner {
	r := &Runner{plan: plan, store: store, reader: NewReader(store), keys: map[string]bool{}}
	for class, capacity := range plan.capacities() {
		r.shelves = append(r.shelves, newShelf(plan, plan.Mix[class], capacity))
	}
	return r
}

// Moved returns the bytes read and checked so far, and the bytes of acknowledged writes.
func (r *Runner) Moved() (read, written int64) { return r.reader.Checked(), r.bytesWritten.Load() }

// Stock writes the objects that the first readers need.
func (r *Runner) Stock(ctx context.Context) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(stockers)
	// Backwards, because the largest class is usually last, and takes longest.
	for class, shelf := range slices.Backward(r.shelves) {
		count := len(shelf.popularity)
		if r.plan.HotFor > 0 {
			count = 1
		}
		for range count {
			writers.Go(func() error { return r.writePatiently(ctx, class) })
		}
	}
	return writers.Wait()
}

func (r *Runner) writePatiently(ctx context.Context, class int) error {
	ctx, cancel := context.WithTimeout(ctx, opTimeout)
	defer cancel()
	for {
		err := r.write(ctx, class, r.nextEndpoint(-1))
		if !errors.Is(err, ErrSlowDown) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			return err
		}
	}
}

// Play returns when the phase's time is up. Its last operations may still be running.
func (r *Runner) Play(ctx context.Context, phase int) {
	if r.origin.IsZero() {
		r.origin = time.Now()
		r.next = r.origin
	}
	start := r.next
	r.next = start.Add(r.plan.Phases[phase].Length)
	r.running.Go(func() { r.openLoop(ctx, phase, start, r.plan.lookups(phase)) })
	if r.plan.Phases[phase].Clients > 0 {
		r.closedLoop(ctx, phase, r.next)
	} else {
		r.openLoop(ctx, phase, start, r.plan.schedule(phase))
	}
	sleepUntil(ctx, r.next)
}

func (r *Runner) openLoop(ctx context.Context, phase int, start time.Time, arrivals []arrival) {
	for _, op := range arrivals {
		due := start.Add(op.at)
		if !sleepUntil(ctx, due) {
			return
		}
		r.running.Go(func() { r.perform(ctx, phase, op, due) })
	}
}

func (r *Runner) closedLoop(ctx context.Context, phase int, end time.Time) {
	flows := r.plan.flows(r.plan.Phases[phase])
	for client := range r.plan.Phases[phase].Clients {
		dice := rand.New(rand.NewPCG(r.plan.Seed, uint64(phase)<<32|uint64(client)))
		r.running.Go(func() {
			for ctx.Err() == nil && time.Now().Before(end) {
				r.perform(ctx, phase, draw(flows, dice), time.Now())
			}
		})
	}
}

func sleepUntil(ctx context.Context, moment time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(moment)):
		return true
	}
}

// Finish waits for the running operations, and returns them all.
func (r *Runner) Finish() []Sample {
	r.running.Wait()
	return r.samples
}

// Clean deletes all that the run may have left in the store.
func (r *Runner) Clean(ctx context.Context) error {
	r.running.Wait()
	deleters, ctx := errgroup.WithContext(ctx)
	deleters.SetLimit(cleaners)
	for _, key := range slices.Collect(maps.Keys(r.keys)) {
		deleters.Go(func() error { return r.delete(ctx, key) })
	}
	return deleters.Wait()
}

func (r *Runner) perform(ctx context.Context, phase int, op arrival, due time.Time) {
	ctx, cancel := context.WithTimeout(ctx, opTimeout)
	defer cancel()
	sample := Sample{
		Phase: phase, Write: op.write, Size: r.plan.Mix[op.class].Size, Shape: op.shape.Name,
		Due: due.Sub(r.origin), Began: time.Since(due),
	}
	switch {
	case r.inFlight.Add(1) > maxInFlight:
		sample.Err = errOverrun
	case op.write:
		sample.Err = r.write(ctx, op.class, r.nextEndpoint(-1))
	default:
		o := r.shelves[op.class].pick(op.luck)
		var trace Trace
		trace, sample.Err = r.reader.Read(ctx, r.nextEndpoint(o.endpoint), Object{Key: o.key, Size: o.size, Content: o.content}, op.shape)
		if sample.Err == nil {
			sample.FirstByte = trace.FirstByte.Sub(due)
		}
		r.release(ctx, op.class, o)
	}
	sample.Wait = time.Since(due)
	r.inFlight.Add(-1)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.samples = append(r.samples, sample)
}

// nextEndpoint takes the endpoints in turn, but for the one to avoid, which may be -1.
func (r *Runner) nextEndpoint(avoid int) int {
	n, turn := r.store.Endpoints(), int(r.turn.Add(1))
	if avoid < 0 || n == 1 {
		return turn % n
	}
	return (avoid + 1 + turn%(n-1)) % n
}

func (r *Runner) write(ctx context.Context, class, endpoint int) error {
	o := &object{size: r.plan.Mix[class].Size, content: payload.Content(rand.Uint64()), endpoint: endpoint}
	o.key = r.claimKey(o.content)
	if err := r.store.Put(ctx, endpoint, o.key, o.content.Section(0, o.size), r.plan.PartSize); err != nil {
		return fmt.Errorf("%s through endpoint %d: %w", o.key, endpoint, err)
	}
	o.written = time.Now()
	r.bytesWritten.Add(o.size)
	for _, old := range r.shelves[class].add(o) {
		r.release(ctx, class, old)
	}
	return nil
}

// claimKey spreads keys over 256 prefixes, so that a plain bucket is measured at its best.
func (r *Runner) claimKey(content payload.Content) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := fmt.Sprintf("%02x/%016x", byte(content), uint64(content))
	if len(r.spare) > 0 {
		key = r.spare[0]
		r.spare = r.spare[1:]
	}
	r.keys[key] = true
	return key
}

func (r *Runner) release(ctx context.Context, class int, o *object) {
	if !r.shelves[class].release(o) {
		return
	}
	switch r.plan.Retire {
	case Delete:
		// A delete that fails is left to Clean.
		r.running.Go(func() { _ = r.delete(context.WithoutCancel(ctx), o.key) })
	case Overwrite:
		r.mu.Lock()
		defer r.mu.Unlock()
		r.spare = append(r.spare, o.key)
	}
}

func (r *Runner) delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, opTimeout)
	defer cancel()
	if err := r.store.Delete(ctx, r.nextEndpoint(-1), key); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.keys, key)
	return nil
}
