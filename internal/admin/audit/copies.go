package audit

import (
	"math"
	"time"
)

// CopyScan is the last scan for what copies spare the buckets. One can read the whole catalog.
type CopyScan struct {
	Ended time.Time
	Took  time.Duration
	// Bytes is the size of the store's objects, with every copy in full. The bucket did not need to hold Spared of them.
	Bytes, Spared int64
	// Room is what each bucket took of the backing bucket.
	Room map[string]int64
}

// SparedOf returns how many of a bucket's present bytes are not billed. Those that it has gained may all be copies, so
// they are billed only from the next scan on.
func (s CopyScan) SparedOf(bucket string, bytes int64) int64 { return max(0, bytes-s.Room[bucket]) }

// Outdated reports whether a catalog that has changed since, and now has so many bytes, is worth another scan. All of a
// change in those may be copies, and the bill must be right within 5 %.
func (s CopyScan) Outdated(bytes int64) bool {
	rest := 100 * s.Took
	if math.Abs(float64(bytes-s.Bytes)) > float64(s.Bytes-s.Spared)/100 {
		rest = s.Took
	}
	return time.Since(s.Ended) >= rest
}
