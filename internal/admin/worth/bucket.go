package worth

// This file measures the store's own bucket, as the stand-in for "plain S3". It only reads: about 70 small requests and 12 MB.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

const (
	// measuredFor is how long a measurement stands. One that lacks a figure is tried again sooner.
	measuredFor, retryAfter = time.Hour, time.Minute
	measureLimit            = 4 * time.Second
	// The mean of lanes times rounds latencies is within a few percent.
	lanes, rounds = 8, 8
	// A speed is the median of speedTries reads of a segment of at least leastSegment.
	speedTries, leastSegment = 3, 1 << 20
	// listed is how many keys are looked through for that. Segments' keys come first.
	listed = 1000
)

// gauge remembers the last measurement.
type gauge struct {
	bucket backing.Bucket

	mu    sync.Mutex
	last  Bucket
	until time.Time
}

// read returns the usual figures where it cannot measure.
func (g *gauge) read(ctx context.Context) Bucket {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Now().Before(g.until) {
		return g.last
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), measureLimit)
	defer cancel()
	g.last, g.until = usualBucket, time.Now().Add(retryAfter)
	entries, err := backing.ListAtLeast(ctx, g.bucket, "", "", listed)
	if err != nil || len(entries) == 0 {
		return g.last
	}
	largest := slices.MaxFunc(entries, func(a, b backing.Entry) int { return cmp.Compare(a.Size, b.Size) })
	if latency, err := g.latency(ctx, largest.Key); err == nil {
		g.last.LatencyMs, g.last.LatencyMeasured = latency.Seconds()*1000, true
	}
	if speed, err := g.speed(ctx, largest); err == nil {
		g.last.Speed, g.last.SpeedMeasured = speed, true
		g.until = time.Now().Add(measuredFor)
	}
	return g.last
}

// latency leaves out each lane's first request, which may have to connect.
func (g *gauge) latency(ctx context.Context, key string) (time.Duration, error) {
	var group errgroup.Group
	var took [lanes]time.Duration
	for lane := range took {
		group.Go(func() error {
			var began time.Time
			for round := range rounds + 1 {
				if round == 1 {
					began = time.Now()
				}
				if _, err := g.get(ctx, key, 1); err != nil {
					return err
				}
			}
			took[lane] = time.Since(began)
			return nil
		})
	}
	err := group.Wait()
	var sum time.Duration
	for _, t := range took {
		sum += t
	}
	return sum / (lanes * rounds), err
}

func (g *gauge) speed(ctx context.Context, e backing.Entry) (float64, error) {
	if e.Size < leastSegment {
		return 0, errors.New("no object is large enough")
	}
	speeds := make([]float64, speedTries)
	for i := range speeds {
		var err error
		if speeds[i], err = g.get(ctx, e.Key, min(e.Size, 8*leastSegment)); err != nil {
			return 0, err
		}
	}
	slices.Sort(speeds)
	return speeds[speedTries/2], nil
}

// get reads an object's first bytes, and returns their speed. It times them from the end of the read that
// passes a quarter of them, since the first may come in a burst.
func (g *gauge) get(ctx context.Context, key string, length int64) (speed float64, _ error) {
	body, err := g.bucket.GetRange(ctx, key, 0, length)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	buffer := make([]byte, max(1, length/2))
	first, err := io.ReadAtLeast(body, buffer, int(length/4))
	if err != nil {
		return 0, err
	}
	began := time.Now()
	for err == nil {
		_, err = body.Read(buffer)
	}
	if err != io.EOF {
		return 0, err
	}
	return float64(length-int64(first)) / max(time.Since(began), time.Microsecond).Seconds(), nil
}
