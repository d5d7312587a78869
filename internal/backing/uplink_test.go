package backing

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestAnUplinkFillsALinkOfAnyWidthWithoutChokingIt(t *testing.T) {
	const size, count, tick = 4 << 20, 1000, 100 * time.Millisecond
	for _, link := range []struct{ rate, ofEach float64 }{{300e3, 1e9}, {2e6, 1e9}, {10e6, 1e9}, {50e6, 1e6}} {
		synctest.Test(t, func(t *testing.T) {
			var sharing atomic.Int64
			try := func() error {
				sharing.Add(1)
				defer sharing.Add(-1)
				for left, began := float64(size), time.Now(); left > 0; time.Sleep(tick) {
					if time.Since(began) > 28*time.Second {
						return ErrStalled
					}
					left -= min(link.ofEach, link.rate/float64(sharing.Load())) * tick.Seconds()
				}
				return nil
			}
			var uploads errgroup.Group
			uploads.SetLimit(128)
			w, began := NewUplink(), time.Now()
			for range count {
				uploads.Go(func() error {
					return RetryLong(t.Context(), func() error { return w.Upload(t.Context(), size, try) })
				})
			}
			if err, ideal := uploads.Wait(), size*count/link.rate; err != nil || time.Since(began).Seconds() > 1.5*ideal {
				t.Errorf("%+v takes %v, where %.0f s would do: %v", link, time.Since(began), ideal, err)
			}
		})
	}
}
