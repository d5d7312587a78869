package blocks

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
)

const mib = 1 << 20

// source marks every 1,021st byte with its object and offset, which is enough to tell frames apart.
type source struct {
	ctx          context.Context
	object       byte
	next, to     int64
	pause        time.Duration
	failAt       int64
	fetchedBytes *atomic.Int64
}

const stride = 1021

func marks(object byte, offset int64, p []byte, visit func(place *byte, mark byte)) {
	for i := (stride - offset%stride) % stride; i < int64(len(p)); i += stride {
		visit(&p[i], object+byte((offset+i)/stride%251))
	}
}

func (s *source) Open() error { return nil }
func (s *source) Close()      {}

func (s *source) Read(p []byte) (int, error) {
	if !sleep.For(s.ctx, s.pause) || s.next >= s.failAt {
		return 0, errors.New("broken")
	}
	p = p[:1+rand.IntN(len(p))]
	marks(s.object, s.next, p, func(place *byte, mark byte) { *place = mark })
	s.next += int64(len(p))
	s.fetchedBytes.Add(int64(len(p)))
	return len(p), nil
}

func quick(fetched *atomic.Int64) Fetch {
	return func(ctx context.Context, from, to int64) Source {
		return &source{ctx: ctx, next: from, to: to, failAt: to, fetchedBytes: fetched}
	}
}

func newTable(t *testing.T, budget int64) *Table {
	table, err := New(budget)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func (t *Table) expectEmpty(test *testing.T) {
	test.Helper()
	synctest.Wait()
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.objects)+len(t.idle)+t.claimed+t.filling+t.large != 0 || t.frames.free() != t.frames.total {
		test.Errorf("left over: %d objects, %d idle extents, %d claimed frames, %d fetches, and %d of %d frames are free",
			len(t.objects), len(t.idle), t.claimed, t.filling, t.frames.free(), t.frames.total)
	}
}

// Downloads of a few objects overlap in a table that is too small, while sources fail, clients stall and clients leave.
func TestEveryClaimGetsItsOwnBytesAndEveryFrameComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 16*mib)
		var downloads sync.WaitGroup
		var fetched, given, failed, dropped, refused atomic.Int64
		for range 300 {
			object := byte(rand.IntN(3))
			from := rand.Int64N(4 * mib)
			d := Download{Object: fmt.Sprint(object), From: from, To: from + 1 + rand.Int64N(6*mib), Large: rand.IntN(2) == 0, MayKeep: object == 0}
			fetch := func(ctx context.Context, from, to int64) Source {
				return &source{ctx, object, from, to, rand.N(5 * time.Millisecond), from + rand.Int64N(10*(to-from)), &fetched}
			}
			downloads.Go(func() {
				time.Sleep(rand.N(8 * time.Second))
				r := table.Open(d)
				defer r.Close()
				var claims []*Claim
				for next := d.From; next < d.To; next = claims[len(claims)-1].To {
					c := r.Claim(next, min(next+mib, d.To), len(claims) > 0, fetch)
					if c == nil {
						refused.Add(1)
						break
					}
					claims = append(claims, c)
				}
				for _, c := range claims {
					next := c.From
					ctx, cancel := context.WithTimeout(t.Context(), rand.N(time.Second))
					err := c.Copy(ctx, func(p []byte) error {
						if rand.IntN(200) == 0 {
							time.Sleep(2 * Life)
						}
						marks(object, next, p, func(place *byte, mark byte) {
							if *place != mark {
								t.Errorf("object %d has a wrong byte near %d", object, next)
							}
						})
						next += int64(len(p))
						given.Add(int64(len(p)))
						return nil
					})
					cancel()
					c.Release()
					switch {
					case errors.Is(err, ErrSource):
						failed.Add(1)
					case errors.Is(err, ErrDropped):
						dropped.Add(1)
					case err == nil && next != c.To:
						t.Errorf("a claim up to %d ended at %d", c.To, next)
					}
				}
			})
		}
		downloads.Wait()
		time.Sleep(Life)
		table.expectEmpty(t)
		if failed.Load() == 0 || dropped.Load() == 0 || refused.Load() == 0 || given.Load() < 100*mib {
			t.Errorf("this proved too little: %d failed, %d dropped, %d refused, %d bytes given", failed.Load(), dropped.Load(), refused.Load(), given.Load())
		}
	})
}

func TestBytesAreGoneWithinTwoSecondsWhoeverWantsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 16*mib)
		r := table.Open(Download{Object: "a", To: mib, MayKeep: true})
		c := r.Claim(0, mib, false, quick(new(atomic.Int64)))
		time.Sleep(2 * time.Second)
		if err := c.Copy(t.Context(), func([]byte) error { return nil }); !errors.Is(err, ErrDropped) {
			t.Errorf("reading gives %v", err)
		}
		c.Release()
		r.Close()
		table.expectEmpty(t)
	})
}

func TestLargeDownloadsShareThreeQuartersAndLeaveRoomForASmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 16*mib)
		fetch := quick(new(atomic.Int64))
		a := table.Open(Download{Object: "a", To: 100 * mib, Large: true})
		table.Open(Download{Object: "a", To: 100 * mib, Large: true})
		b := table.Open(Download{Object: "b", To: 50 * mib, Large: true})
		table.Open(Download{Object: "b", From: 50 * mib, To: 100 * mib, Large: true})
		if a, b := a.Window(96*mib), b.Window(96*mib); a != 6*mib || b != 3*mib {
			t.Errorf("two readers of one range have %d each, and two of two ranges %d", a, b)
		}
		if a.Claim(0, 12*mib, true, fetch) == nil || b.Claim(0, 1, true, fetch) != nil {
			t.Error("large downloads did not get exactly three quarters")
		}
		if table.Open(Download{Object: "small", To: 4 * mib}).Claim(0, 4*mib, true, fetch) == nil {
			t.Error("a small download found no room")
		}
		time.Sleep(Life)
	})
}

func TestBytesThatAreExpectedInVainTakeHalfOfTheTableAndOnlyForTheirLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 8*mib)
		var fetched atomic.Int64
		r := table.Open(Download{Object: "a", To: 8 * mib})
		for from := range int64(8) {
			r.Expect(from*mib, (from+1)*mib, quick(&fetched))
		}
		r.Close()
		time.Sleep(Life + time.Millisecond)
		synctest.Wait()
		if fetched.Load() != 4*mib || table.frames.free() != table.frames.total || len(table.objects) > 0 {
			t.Errorf("%d bytes were fetched, and %d frames are free again", fetched.Load(), table.frames.free())
		}
	})
}

func TestBytesThatMayNotBeKeptAreLentForAMomentAndServeNoDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 8*mib)
		var fetched atomic.Int64
		discard := func([]byte) error { return nil }
		for range 2 {
			r := table.Open(Download{Object: "a", To: mib})
			c := r.Claim(0, mib, false, quick(&fetched))
			read := c.Copy(t.Context(), discard)
			c.Release()
			r.Close()
			lent := table.Lend(t.Context(), "a", 0, mib, func() error { return nil }, discard)
			if read != nil || lent != nil {
				t.Errorf("reading gives %v, and lending %v", read, lent)
			}
		}
		if fetched.Load() != 2*mib {
			t.Errorf("two reads in a row fetched %d bytes", fetched.Load())
		}
		time.Sleep(linger)
		table.expectEmpty(t)
	})
}

func TestRangesAreReadAheadBesideADownloadThatHasHalfOfTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 8*mib)
		var certain, guessed atomic.Int64
		table.Open(Download{Object: "large", To: 64 * mib, Large: true}).Claim(0, 4*mib, true, quick(&certain))
		r := table.Open(Download{Object: "in ranges", To: 8 * mib})
		for from := range int64(8) {
			r.Expect(from*mib, (from+1)*mib, quick(&guessed))
		}
		time.Sleep(Life + time.Millisecond)
		if guessed.Load() != 2*mib {
			t.Errorf("%d bytes were read ahead", guessed.Load())
		}
	})
}
