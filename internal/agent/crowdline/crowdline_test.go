package crowdline_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/agent/crowdline"
)

const (
	size = 12_000_000
	room = 10 * size
	// slowTurn is too long for the room to grow.
	slowTurn = 500 * time.Millisecond
)

// crowd has downloads that each keep their turn for the same time.
type crowd struct {
	line    *crowdline.Line
	takes   time.Duration
	began   time.Time
	running sync.WaitGroup

	mu     sync.Mutex
	starts map[string][]time.Duration // by object
}

func run(t *testing.T, idle bool, takes time.Duration, test func(*testing.T, *crowd)) {
	synctest.Test(t, func(t *testing.T) {
		cores := func() func() bool { return func() bool { return idle } }
		c := &crowd{line: crowdline.New(room, cores), takes: takes, began: time.Now(), starts: map[string][]time.Duration{}}
		test(t, c)
		c.running.Wait()
		time.Sleep(time.Second) // for the line's own goroutine
	})
}

// add returns once the download has joined the line.
func (c *crowd) add(ctx context.Context, object string, length int64) {
	c.running.Go(func() {
		defer c.line.Enter(ctx, crowdline.Download{Object: object, To: length})()
		c.mu.Lock()
		c.starts[object] = append(c.starts[object], time.Since(c.began))
		c.mu.Unlock()
		if ctx.Err() == nil {
			time.Sleep(c.takes)
		}
	})
	synctest.Wait()
}

// addMany adds the readers of objects that are named by their numbers.
func (c *crowd) addMany(ctx context.Context, count int) {
	for i := range count {
		c.add(ctx, fmt.Sprint(i), size)
	}
}

func (c *crowd) lastStart(object any) time.Duration {
	c.running.Wait()
	return slices.Max(c.starts[fmt.Sprint(object)])
}

func TestOnFullCoresACrowdStartsARoomfulAtATimeAndAnUnlikeDownloadPassesIt(t *testing.T) {
	run(t, false, slowTurn, func(t *testing.T, c *crowd) {
		c.addMany(t.Context(), 100)
		c.add(t.Context(), "unlike", 10_000_000)
		if start := c.lastStart("unlike"); start != slowTurn {
			t.Errorf("the unlike download started after %v", start)
		}
		if first, last := c.lastStart(9), c.lastStart(99); first != 0 || last < 9*slowTurn || last > 10*slowTurn {
			t.Errorf("the tenth started after %v, and the hundredth after %v", first, last)
		}
	})
}

func TestReadersOfOneObjectStartTogetherButLaterOnesDoNotPassOthers(t *testing.T) {
	run(t, false, slowTurn, func(t *testing.T, c *crowd) {
		c.addMany(t.Context(), 10)
		for range 100 {
			c.add(t.Context(), "shared", size)
			c.add(t.Context(), "other", size)
		}
		time.Sleep(slowTurn + time.Millisecond)
		for range 100 {
			c.add(t.Context(), "shared", size)
		}
		c.running.Wait()
		if shared, other := c.starts["shared"][99], c.lastStart("other"); shared != 2*slowTurn || other != 3*slowTurn {
			t.Errorf("the first 100 readers of one object had started after %v, and those of the other after %v", shared, other)
		}
	})
}

func TestTheLineOpensWhenWaitingHelpsNobody(t *testing.T) {
	for name, test := range map[string]struct {
		idle          bool
		takes, within time.Duration
	}{
		"the cores are idle": {true, time.Second, 800 * time.Millisecond},
		"turns are quick":    {false, 100 * time.Millisecond, 800 * time.Millisecond},
		"no download ends":   {false, time.Minute, 3 * time.Second},
		"it is too long":     {false, time.Second, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, test.idle, test.takes, func(t *testing.T, c *crowd) {
				c.addMany(t.Context(), 1000)
				if last := c.lastStart(999); last > test.within {
					t.Errorf("the last started after %v", last)
				}
			})
		})
	}
}

func TestTheRoomIsAsItWasAfterACrowdAndAfterThoseWhoGaveUp(t *testing.T) {
	run(t, false, 100*time.Millisecond, func(t *testing.T, c *crowd) {
		c.addMany(t.Context(), 500)
		ctx, cancel := context.WithCancel(t.Context())
		c.addMany(ctx, 500)
		cancel()
		c.running.Wait()
		clear(c.starts)
		c.began = time.Now()
		c.addMany(t.Context(), 11)
		if tenth, eleventh := c.lastStart(9), c.lastStart(10); tenth != 0 || eleventh == 0 {
			t.Errorf("the tenth started after %v, and the eleventh after %v", tenth, eleventh)
		}
	})
}
