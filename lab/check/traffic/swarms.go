package traffic

// This file has the loads that an episode adds for a while, and the objects that they need.

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/check/history"
)

const (
	rushReaders = 600

	nibblers, nibble            = 300, 64 * kiB
	nibbledObjects, nibbledSize = 24, 10 * miB

	// The objects of Config.WorkingSet are read in turn, one in every scanGap.
	scannedSize = 4 * miB
	scanGap     = 100 * time.Millisecond
	// A larger set has a reader for each scannedEach, so that an object is read again before memory lets it go.
	scannedEach = 256 * miB
)

// Flood adds writers that send as fast as they can, and returns their end.
func (t *Traffic) Flood(ctx context.Context, writers int, size int64) (stop func()) {
	return t.swarm(ctx, writers, func(c *client, i int) history.Op {
		return c.put(ctx, history.Op{Key: fmt.Sprint("flood/", i)}, size)
	})
}

// Rush adds readers of the hot objects that ask as fast as they can, and returns their end.
func (t *Traffic) Rush(ctx context.Context) (stop func()) {
	return t.swarm(ctx, rushReaders, func(c *client, i int) history.Op {
		return c.get(ctx, history.Op{Key: hotKey(i % len(t.hot))}, span{}, nil)
	})
}

// swarm has so many clients repeat a request. Their end waits for the requests under way.
func (t *Traffic) swarm(ctx context.Context, size int, request func(c *client, i int) history.Op) (stop func()) {
	swarming, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for i := range size {
		c := t.newClient(i)
		clients.Go(func() {
			for swarming.Err() == nil {
				if request(c, i).Outcome != history.Done {
					sleep(swarming, backoff)
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// PrepareNibbling writes some objects. It returns the start of readers that ask for small ranges of them as fast as they can.
func (t *Traffic) PrepareNibbling(ctx context.Context) (start func() (stop func()), err error) {
	const prefix = "nibbled/"
	start = func() func() {
		return t.swarm(ctx, nibblers, func(c *client, _ int) history.Op {
			op := history.Op{Key: fmt.Sprint(prefix, c.random.IntN(nibbledObjects))}
			return c.get(ctx, op, span{c.between(1, nibbledSize-nibble), nibble}, nil)
		})
	}
	return start, t.stock(ctx, prefix, nibbledObjects, nibbledSize)
}

// startScan keeps reading more than a cache can hold, so that instances must serve reads too.
func (t *Traffic) startScan(ctx context.Context) error {
	const prefix = "scanned/"
	count := int(t.config.WorkingSet / scannedSize)
	if err := t.stock(ctx, prefix, count, scannedSize); err != nil {
		return err
	}
	var turns atomic.Int64
	for range max(1, t.config.WorkingSet/scannedEach) {
		t.repeat(func() history.Op {
			defer sleep(t.running, scanGap)
			turn := int(turns.Add(1))
			return t.newClient(turn).get(ctx, history.Op{Key: fmt.Sprint(prefix, turn%count)}, span{}, nil)
		})
	}
	return nil
}

// stock writes objects that are numbered from 0, and repeats a write that fails.
func (t *Traffic) stock(ctx context.Context, prefix string, count int, size int64) error {
	var writers errgroup.Group
	writers.SetLimit(4)
	for i := range count {
		writers.Go(func() error {
			last := persist(ctx, time.Now().Add(hangUpAfter), func() history.Op {
				return t.newClient(i).put(ctx, history.Op{Key: fmt.Sprint(prefix, i)}, size)
			})
			if last.Outcome != history.Done {
				return fmt.Errorf("writing what is to be read: %v", last)
			}
			return nil
		})
	}
	return writers.Wait()
}
