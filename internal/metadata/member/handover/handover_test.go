package handover_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/member/handover"
)

// With two threads the race detector crashes on a fake clock's timers (golang/go#78156).
// One thread finds the same races, as the simulation of the commit log explains.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}

// fate is what happens to one of a member's requests, before the bucket sees it.
type fate func(ctx context.Context, writes bool) error

func healthy(context.Context, bool) error { return nil }
func refused(context.Context, bool) error { return backing.ErrRejected }
func broken(context.Context, bool) error  { return errors.New("connection refused") }

func throttled(context.Context, bool) error { return backing.ErrThrottled }

func writesThrottled(_ context.Context, writes bool) error {
	if writes {
		return backing.ErrThrottled
	}
	return nil
}

func silent(ctx context.Context, _ bool) error {
	sleep.For(ctx, 4*time.Second)
	return backing.ErrStalled
}

func refusedIf(write bool) fate {
	return func(_ context.Context, writes bool) error {
		if writes == write {
			return backing.ErrRejected
		}
		return nil
	}
}

// route is one member's way to the bucket.
type route struct {
	backing.Bucket
	fate fate
}

func (r route) Create(ctx context.Context, key string, body ...[]byte) error {
	time.Sleep(50 * time.Millisecond)
	if err := r.fate(ctx, true); err != nil {
		return err
	}
	return r.Bucket.Create(ctx, key, body...)
}

func (r route) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	time.Sleep(50 * time.Millisecond)
	if err := r.fate(ctx, false); err != nil {
		return backing.Page{}, err
	}
	return r.Bucket.List(ctx, prefix, after)
}

type council struct {
	others    map[string]*handover.Watch
	trials    atomic.Int64
	successor string
	resign    func()
}

func (c *council) Voters() []string { return []string{"second", "third"} }

func (c *council) Try(ctx context.Context, member string, size int) error {
	c.trials.Add(1)
	return c.others[member].Try(ctx, size)
}

func (c *council) HandOver(_ context.Context, member string) error {
	c.successor = member
	c.resign()
	return nil
}

// lead has the first member write and list for ten minutes of a fake clock, or until it hands over.
func lead(t *testing.T, first, second, third fate) (c *council, lasted time.Duration) {
	return leadWatches(t, first, second, third, func(bucket backing.Bucket, f fate) *handover.Watch {
		return handover.NewWatch(route{bucket, f}, slog.New(slog.DiscardHandler))
	}, nil)
}

// leadWatches is lead, where the first member also searches for segments if search is set.
func leadWatches(t *testing.T, first, second, third fate, newWatch func(backing.Bucket, fate) *handover.Watch, search fate) (c *council, lasted time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		bucket := backingtest.New()
		watch := func(f fate) *handover.Watch { return newWatch(bucket, f) }
		ctx, resign := context.WithTimeout(t.Context(), 10*time.Minute)
		defer resign()
		c = &council{others: map[string]*handover.Watch{"second": watch(second), "third": watch(third)}, resign: resign}
		leader, began := watch(first), time.Now()
		var requests sync.WaitGroup
		requests.Go(func() {
			for sleep.For(ctx, 50*time.Millisecond) {
				requests.Go(func() { leader.Create(ctx, "entry", []byte("x")) })
				requests.Go(func() { leader.List(ctx, "epochs/", "") })
				if search != nil {
					requests.Go(func() { leader.ObserveSearch(ctx, func() error { return search(ctx, false) }) })
				}
			}
		})
		leader.Lead(ctx, c)
		lasted = time.Since(began)
		requests.Wait()
		time.Sleep(time.Minute) // for trials that nobody waits for any more
	})
	return c, lasted
}

func TestALeaderWithoutTheBucketHandsOverToAMemberWithIt(t *testing.T) {
	for name, fault := range map[string]fate{
		"silent": silent, "broken": broken, "refused": refused, "writes refused": refusedIf(true), "listings refused": refusedIf(false),
	} {
		if c, lasted := lead(t, fault, fault, healthy); c.successor != "third" || lasted > time.Second {
			t.Errorf("%s: handed over to %q after %v", name, c.successor, lasted)
		}
	}
}

func TestALeaderThatAloneIsThrottledHandsOver(t *testing.T) {
	for name, fault := range map[string]fate{"all requests": throttled, "writes": writesThrottled} {
		if c, lasted := lead(t, fault, fault, healthy); c.successor != "third" || lasted > 2*time.Second {
			t.Errorf("%s: handed over to %q after %v", name, c.successor, lasted)
		}
	}
}

func TestALeaderStaysWhileTheBucketRefusesAShareOfEverybodysRequests(t *testing.T) {
	for _, refusal := range []error{backing.ErrThrottled, backing.ErrRejected} {
		for _, percent := range []int{10, 50, 90} {
			var mu sync.Mutex
			dice := rand.New(rand.NewPCG(1, 1))
			all := func(context.Context, bool) error {
				mu.Lock()
				defer mu.Unlock()
				if dice.IntN(100) < percent {
					return refusal
				}
				return nil
			}
			if c, lasted := lead(t, all, all, all); c.successor != "" {
				t.Errorf("%d %% of %q: handed over after %v", percent, refusal, lasted)
			}
		}
	}
}

// narrow is a way to the bucket on which large writes meet a fate.
type narrow struct{ route }

func (n narrow) Create(ctx context.Context, key string, body ...[]byte) error {
	if len(body[0]) <= 1400 {
		return route{n.Bucket, healthy}.Create(ctx, key, body...)
	}
	return n.route.Create(ctx, key, body...)
}

func TestALeaderThatAloneCannotStoreLargeEntriesHandsOver(t *testing.T) {
	for name, fault := range map[string]fate{"silent": silent, "broken": broken, "refused": refused} {
		for _, othersToo := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				bucket := backingtest.New()
				watch := func(hasFault bool) *handover.Watch {
					f := healthy
					if hasFault {
						f = func(ctx context.Context, writes bool) error {
							if writes {
								return fault(ctx, writes)
							}
							return nil
						}
					}
					return handover.NewWatch(narrow{route{bucket, f}}, slog.New(slog.DiscardHandler))
				}
				ctx, resign := context.WithTimeout(t.Context(), time.Minute)
				defer resign()
				others := &council{others: map[string]*handover.Watch{"second": watch(othersToo), "third": watch(othersToo)}, resign: resign}
				leader, began := watch(true), time.Now()
				go func() {
					for sleep.For(ctx, 50*time.Millisecond) {
						go leader.Create(ctx, "log/1", make([]byte, 5000))
						go leader.Create(ctx, "log/2", make([]byte, 100))
					}
				}()
				leader.Lead(ctx, others)
				if handedOver := others.successor != ""; handedOver == othersToo || handedOver && time.Since(began) > 3*time.Second {
					t.Errorf("%s, for the others too: %v; handed over to %q after %v", name, othersToo, others.successor, time.Since(began))
				}
				time.Sleep(time.Minute) // for requests that nobody waits for any more
			})
		}
	}
}

// queueing is a way to the bucket that begins one request at a time, as a proxy does that is slow to accept connections.
func queueing(each time.Duration) fate {
	turns := rate.NewLimiter(rate.Every(each), 1)
	return func(ctx context.Context, _ bool) error {
		sleep.For(ctx, turns.Reserve().Delay())
		return ctx.Err()
	}
}

func TestALeaderWhoseTrialWaitsBehindItsRebuildStays(t *testing.T) {
	for name, c := range map[string]struct {
		way   func() fate
		stays bool
	}{"queueing": {func() fate { return queueing(5 * time.Millisecond) }, true}, "silent": {func() fate { return silent }, false}} {
		synctest.Test(t, func(t *testing.T) {
			bucket, quiet := backingtest.New(), slog.New(slog.DiscardHandler)
			ctx, resign := context.WithTimeout(t.Context(), 20*time.Second)
			defer resign()
			other := handover.NewWatch(route{bucket, healthy}, quiet)
			others := &council{others: map[string]*handover.Watch{"second": other, "third": other}, resign: resign}
			leader := handover.NewWatch(route{bucket, c.way()}, quiet)
			go func() {
				for ctx.Err() == nil {
					var batch sync.WaitGroup
					for range 512 {
						batch.Go(func() { leader.ForRebuild().List(ctx, "log/", "") })
					}
					batch.Wait()
				}
			}()
			if leader.Lead(ctx, others); (others.successor == "") != c.stays {
				t.Errorf("%s: handed over to %q", name, others.successor)
			}
			time.Sleep(time.Minute) // for requests that nobody waits for any more
		})
	}
}

func TestALeaderThatReachesTheLogButNotTheSegmentsHandsOver(t *testing.T) {
	onlySegments := func(bucket backing.Bucket, f fate) *handover.Watch {
		w := handover.NewWatch(route{bucket, healthy}, slog.New(slog.DiscardHandler))
		w.TrySegmentsWith(func(ctx context.Context) error { return f(ctx, false) })
		return w
	}
	for name, fault := range map[string]fate{"silent": silent, "broken": broken, "refused": refused, "throttled": throttled} {
		if c, lasted := leadWatches(t, fault, fault, healthy, onlySegments, fault); c.successor != "third" || lasted > 2*time.Second {
			t.Errorf("%s: handed over to %q after %v", name, c.successor, lasted)
		}
		if c, _ := leadWatches(t, fault, fault, fault, onlySegments, fault); c.successor != "" {
			t.Errorf("%s for all: handed over to %q", name, c.successor)
		}
	}
}

func TestALeaderStaysWhileTheBucketTreatsAllAlike(t *testing.T) {
	var mu sync.Mutex
	dice := rand.New(rand.NewPCG(1, 1))
	draw := func(n int) int {
		mu.Lock()
		defer mu.Unlock()
		return dice.IntN(n)
	}
	for name, all := range map[string]fate{
		"silent": silent, "broken": broken, "refused": refused,
		"throttled": func(context.Context, bool) error { return backing.ErrThrottled },
		"slow": func(ctx context.Context, _ bool) error {
			sleep.For(ctx, time.Duration(draw(1500))*time.Millisecond)
			return ctx.Err()
		},
		"erring": func(ctx context.Context, writes bool) error {
			if draw(10) < 3 {
				return broken(ctx, writes)
			}
			return nil
		},
		"silent for 7 s in every 10": func(ctx context.Context, writes bool) error {
			if time.Now().Unix()%10 < 7 {
				return silent(ctx, writes)
			}
			return nil
		},
	} {
		if c, lasted := lead(t, all, all, all); c.successor != "" {
			t.Errorf("%s: handed over after %v", name, lasted)
		}
	}
}

func TestAHealthyLeaderAsksForNoTrial(t *testing.T) {
	if c, _ := lead(t, healthy, healthy, healthy); c.trials.Load() > 0 {
		t.Errorf("%d trials", c.trials.Load())
	}
}

func TestALeaderWhoseWritesAloneTakeSecondsHandsOver(t *testing.T) {
	crawling := func(ctx context.Context, _ bool) error {
		sleep.For(ctx, 4*time.Second)
		return ctx.Err()
	}
	mending := func(ctx context.Context, writes bool) error { // until the leader's answers flow; the fake clock starts on the hour
		if time.Now().Unix()%3600 < 10 {
			return broken(ctx, writes)
		}
		return nil
	}
	if c, lasted := lead(t, crawling, mending, mending); c.successor == "" || lasted > 13*time.Second {
		t.Errorf("handed over to %q after %v", c.successor, lasted)
	}
}
