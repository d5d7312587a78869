package worth

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/admin/audit"
	"mayfly/internal/backing"
	"mayfly/internal/base/bill"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/timing"
)

const mb = 1_000_000

// read is a request from one time to another, in milliseconds.
func read(from, to, piece int, port uint16, bytes int64) timing.Request {
	return timing.Request{
		Kind: timing.Read, Name: "runs/a/file", Piece: int64(piece), Port: port, Bytes: bytes,
		Start: 1e15 + 1000*int64(from), Took: time.Duration(to-from) * time.Millisecond,
	}
}

func series(n int, request func(i int) timing.Request) (all []timing.Request) {
	for i := range n {
		all = append(all, request(i))
	}
	return all
}

// replay is the mean time of requests on a bucket that answers in 30 to 80 ms and sends 90 MB/s, so many at once.
// The lanes begin some seconds apart.
func replay(requests, lanes int, bytes, apart float64) (mean float64) {
	const tries = 500
	random := rand.New(rand.NewPCG(1, 1))
	for range tries {
		free, last := make([]float64, lanes), 0.0
		for lane := range free {
			free[lane] = float64(lane) * apart
		}
		for range requests {
			first := 0
			for lane := range free {
				if free[lane] < free[first] {
					first = lane
				}
			}
			free[first] += 0.03 + 0.05*random.Float64() + bytes/90e6
			last = max(last, free[first])
		}
		mean += last / tries
	}
	return mean
}

func TestTheWaitAndItsEstimateForEachKindOfClient(t *testing.T) {
	slowly := read(0, 5000, 0, 1, 100*mb)
	slowly.ClientTook = 4900 * time.Millisecond
	for name, c := range map[string]struct {
		requests         []timing.Request
		waited, estimate float64
	}{
		"one stream":          {[]timing.Request{read(0, 90, 0, 1, 100*mb)}, 0.09, replay(1, 1, 100*mb, 0)},
		"a slow reader":       {[]timing.Request{slowly}, 5, 4.955},
		"ten ranges":          {series(10, func(i int) timing.Request { return read(0, 40, i+1, uint16(i+1), mb) }), 0.04, replay(10, 10, mb, 0)},
		"ten quick ranges":    {series(10, func(i int) timing.Request { return read(3*i, 3*i+1, i+1, uint16(i%3+1), mb) }), 0.028, replay(10, 10, mb, 0.003)},
		"five into buffers":   {series(5, func(i int) timing.Request { return read(10*i, 10*i+4, i+1, uint16(i+1), 8*mb) }), 0.044, replay(5, 5, 8*mb, 0.01)},
		"four at a time":      {series(40, func(i int) timing.Request { return read(i/4*30, i/4*30+30, i+1, uint16(i%4+1), 8*mb) }), 0.3, replay(40, 4, 8*mb, 0)},
		"regions":             {series(30, func(i int) timing.Request { return read(20*i, 20*i+10, i+1, 1, 65536) }), 0.3, replay(30, 1, 65536, 0)},
		"a connection each":   {series(30, func(i int) timing.Request { return read(20*i, 20*i+10, i+1, uint16(i+1), 65536) }), 0.3, replay(30, 1, 65536, 0)},
		"three tasks at once": {series(30, func(i int) timing.Request { return read(0, 40, i%10+1, uint16(i+1), mb) }), 0.12, 3 * replay(10, 10, mb, 0)},
		"a very long file":    {series(2000, func(i int) timing.Request { return read(i/10*30, i/10*30+30, i+1, uint16(i%10+1), 8*mb) }), 6, replay(2000, 10, 8*mb, 0)},
	} {
		// Whether the requests are worked off together must make no difference.
		for _, oneByOne := range []bool{false, len(c.requests) < 100} {
			book := NewBook()
			for _, r := range c.requests {
				if book.Note(Note{Timing: r}); oneByOne {
					book.settle()
				}
			}
			wait := book.find("runs/a/").Tally.Wait
			if estimate := wait.On(usualBucket); math.Abs(wait.Seconds/c.waited-1) > 0.02 || math.Abs(estimate/c.estimate-1) > 0.1 {
				t.Errorf("%s: waited %.3f s with an estimate of %.3f, want %.3f and %.3f", name, wait.Seconds, estimate, c.waited, c.estimate)
			}
		}
	}
}

func TestARunOfManyFilesStaysWholeAndCostsItsNeighboursNoDetail(t *testing.T) {
	book := NewBook()
	note := func(name string) { book.Note(Note{Timing: timing.Request{Kind: timing.Look, Name: name}}) }
	for i := range 20_000 {
		note(fmt.Sprintf("work/big/%016x/out", rand.Uint64()))
		if i%1000 == 0 {
			note(fmt.Sprintf("work/small/sample-%02d/out", i/1000))
			book.settle()
		}
	}
	for prefix, want := range map[string]int64{"work/": 20_020, "work/big/": 20_000, "work/small/sample-07": 1, "other/": 0} {
		if found := book.find(prefix); found.Tally.Requests != want || found.Unsure > 0 || found.Lost > 0 {
			t.Errorf("%s has %d requests and perhaps %d, want %d", prefix, found.Tally.Requests, found.Unsure, want)
		}
	}
	if found := book.find("work/big/01234567"); found.Unsure == 0 {
		t.Error("a prefix whose detail is gone passes for one without requests")
	}
	for _, hour := range book.pages.Hours {
		if len(hour) > mostNames {
			t.Errorf("%d names are kept", len(hour))
		}
	}
}

func TestABookCanBeHandedOverAndForgetsAfterADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaving, heir, began := NewBook(), NewBook(), time.Now()
		leaving.Note(Note{Timing: read(0, 10, 0, 1, mb)})
		leaving.Spend(audit.Spent{Gateway: bill.Counts{Invocations: 14}})
		time.Sleep(time.Minute)
		heir.addPages(leaving.takePages())
		sum := heir.between(began, time.Now())
		if sum.Tally.BytesRead != mb || sum.Spent.Gateway.Invocations != 14 || sum.GatewaySeconds != 120 || leaving.find("").Tally.Requests > 0 {
			t.Errorf("the heir has %+v", sum)
		}
		for _, want := range []int64{1, 0} {
			time.Sleep(Memory * 3 / 4)
			if got := heir.find("runs/").Tally.Requests; got != want {
				t.Errorf("after %v it has %d requests", time.Since(began), got)
			}
		}
	})
}

func TestARunPaysForItsShareAndIsToldWhetherThatPaid(t *testing.T) {
	run := Tally{Requests: 1000, S3Reads: 1000, BytesRead: 1000 * mb, Sent: trace.Sources{trace.FromInstances: 600 * mb}, Work: audit.Work{Chunks: 1}}
	all := Slot{Tally: run, Spent: audit.Spent{Gateway: bill.Counts{Invocations: 2e6}}}
	all.Tally.add(&run) // a neighbour does as much
	run.Wait = Wait{Seconds: 3600, Shapes: [3]Shape{{Bytes: 7200 * usualBucket.Speed}}}
	hour := span{time.Unix(3600, 0), time.Unix(7200, 0)}
	report := func(task float64) Report {
		return newReport(run, all, hour, usualBucket, machines{2, 3}, Prices{Task: task, Gateway: 0.7, Member: 0.2})
	}
	r := report(0.2)
	if math.Abs(r.Mayfly.Total-(0.2+1+0.2)) > 1e-9 || math.Abs(r.S3.Total-0.4004) > 1e-9 || r.Sources != (Sources{Agents: 400 * mb, Instances: 600 * mb}) {
		t.Errorf("the bills are %+v and %+v, and the sources %+v", r.Mayfly, r.S3, r.Sources)
	}
	if r.Paid || !strings.Contains(r.Verdict, "did not pay") || !strings.Contains(r.Verdict, "worth over $1.20") {
		t.Errorf("at $0.20 an hour: %s", r.Verdict)
	}
	if r := report(1.3); !r.Paid || !strings.HasPrefix(r.Verdict, "Mayfly paid") {
		t.Errorf("at $1.30 an hour: %s", r.Verdict)
	}
	run.Wait.Seconds = 9000
	if r := report(100); r.Paid || !strings.Contains(r.Verdict, "1800 s more than on plain S3") {
		t.Errorf("when it was slower: %s", r.Verdict)
	}
}

// pacedBucket answers in 20 ms, and then sends 200 MB/s.
type pacedBucket struct {
	backing.Bucket
	largest int64
}

func (b pacedBucket) List(context.Context, string, string) (backing.Page, error) {
	return backing.Page{Entries: []backing.Entry{{Key: "small", Size: 10}, {Key: "large", Size: b.largest}}}, nil
}

func (b pacedBucket) GetRange(_ context.Context, _ string, _, length int64) (io.ReadCloser, error) {
	time.Sleep(20 * time.Millisecond)
	return io.NopCloser(io.LimitReader(b, length)), nil
}

func (pacedBucket) Read(p []byte) (int, error) {
	n := min(len(p), 100_000)
	time.Sleep(time.Duration(n) * time.Second / (200 * mb))
	return n, nil
}

func TestTheBucketIsMeasuredAndWhatIsAssumedSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for largest, speed := range map[int64]float64{4 * mb: 200e6, 100: usualBucket.Speed} {
			got := (&gauge{bucket: pacedBucket{largest: largest}}).read(t.Context())
			if math.Abs(got.LatencyMs-20) > 0.1 || math.Abs(got.Speed/speed-1) > 0.01 || !got.LatencyMeasured || got.SpeedMeasured != (largest > mb) {
				t.Errorf("with an object of %d bytes: %+v", largest, got)
			}
		}
	})
}

// BenchmarkARange is all that one request costs the book, with what is done later.
func BenchmarkARange(b *testing.B) {
	book := NewBook()
	var names []string
	for i := range 100_000 {
		names = append(names, fmt.Sprintf("work/run/%08x/%d.bam", rand.Uint32(), i))
	}
	for i := 0; b.Loop(); i++ {
		r := read(i, i+30, i%10+1, uint16(i%10+1), 8*mb)
		r.Name = names[i/10%len(names)]
		if book.Note(Note{Timing: r}); i%settleAt == 0 {
			book.settle()
		}
	}
}
