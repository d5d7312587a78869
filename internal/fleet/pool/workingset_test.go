package pool_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/pool/pooltest"
)

// BenchmarkAWorkingSetOfThreeTimesTheMemory writes four files a second, and reads each 2.4 times after log-normal delays.
// A fifth is never read. Its figures are for each read, and are the same in every run. See journal/cold-reads.md.
func BenchmarkAWorkingSetOfThreeTimesTheMemory(b *testing.B) {
	type access struct {
		at    time.Duration
		file  int
		write bool
	}
	for _, median := range []time.Duration{3 * time.Second, 12 * time.Second} {
		b.Run(fmt.Sprint("median=", median), func(b *testing.B) {
			draw := rand.New(rand.NewPCG(1, 1))
			var trace []access
			for file := range 4000 {
				written := time.Duration(file) * time.Second / 4
				trace = append(trace, access{written, file, true})
				for range []int{0, 1, 2, 3, 6}[draw.IntN(5)] {
					trace = append(trace, access{at: written + time.Duration(float64(median)*math.Exp(draw.NormFloat64())), file: file})
				}
			}
			slices.SortStableFunc(trace, func(x, y access) int { return cmp.Compare(x.at, y.at) })

			w := newWorld(b, pool.Fleet{MaxInstances: 14, InstanceMemory: 64 << 20, Data: 10, Parity: 4}.Shard(0), 1)
			var reads, hits, copies, used float64
			unread := map[int]bool{} // files whose latest copy no read has found
			for _, a := range trace {
				w.advance(max(0, a.at-w.now()))
				s := pooltest.Stripe("set", a.file, 10)
				why := fleet.Written
				if !a.write {
					reads++
					location := w.pool.Locate(w.now(), s, fleet.WholeRead(s))
					if w.get(s, location) {
						hits++
						if unread[a.file] {
							used++
						}
						delete(unread, a.file)
					}
					if !location.Refill {
						continue
					}
					why = fleet.Restored
				}
				if targets := w.place(s, why); len(targets) > 0 {
					w.put(s, targets)
					copies++
					unread[a.file] = true
				}
			}
			b.ReportMetric(hits/reads, "hits")
			b.ReportMetric(copies/reads, "copies")
			b.ReportMetric((copies-used)/reads, "unread-copies")
		})
	}
}
