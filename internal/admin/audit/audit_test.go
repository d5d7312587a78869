package audit

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// disk takes room more bytes, and holds each write until stuck is closed.
type disk struct {
	mu    sync.Mutex
	held  bytes.Buffer
	room  int
	stuck chan struct{}
}

func (d *disk) Write(p []byte) (int, error) {
	if d.stuck != nil {
		<-d.stuck
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	n, _ := d.held.Write(p[:min(len(p), d.room)])
	d.room -= n
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

// start returns a running log, and a function that ends it and sums what the disk holds.
func start(t *testing.T, d *disk) (*Log, func() *Report) {
	l := NewLog(d, "g", prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = l.Run(ctx) })
	return l, func() *Report {
		r := NewReport()
		stop()
		running.Wait()
		d.mu.Lock()
		defer d.mu.Unlock()
		if err := r.Add(&d.held, time.Time{}, time.Time{}); err != nil {
			t.Fatal(err)
		}
		return r
	}
}

func add(l *Log, lines int) {
	for range lines {
		l.Add(Entry{Time: time.Now(), User: "ada", Operation: "GetObject", Key: strings.Repeat("k", 1000), BytesRead: 1})
	}
	time.Sleep(time.Second)
}

func TestAStuckDiskHoldsUpNobodyAndEveryLineIsAccountedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{room: math.MaxInt, stuck: make(chan struct{})}
		l, finish := start(t, d)
		add(l, 1)
		add(l, 9999)
		lost := l.lost.Load()
		close(d.stuck)
		r := finish()
		if kept := r.Users["ada"].Requests; lost == 0 || r.LostLines != lost || kept+lost != 10000 || kept*1000 > maxWaiting {
			t.Errorf("%d lines were counted as lost, and the log says %+v", lost, r)
		}
	})
}

func TestAStuckDiskDoesNotKeepAGatewayFromStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{stuck: make(chan struct{})}
		defer close(d.stuck)
		l, finish := start(t, d)
		add(l, 1)
		finish()
	})
}

func TestAFullDiskSpoilsOneLineAndLeavesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{room: 3000}
		l, finish := start(t, d)
		add(l, 5) // two fit
		add(l, 4)
		d.mu.Lock()
		d.room = math.MaxInt
		d.mu.Unlock()
		add(l, 10)
		if r := finish(); r.Users["ada"].Requests != 12 || r.LostLines != 7 || r.DamagedLines != 1 {
			t.Errorf("the log says %+v", r)
		}
	})
}

// docs/guide/cost.md gives $27.2, $17.5 and $29.9 for such an hour.
func TestAnHourOfThePeakCostsWhatWasMeasured(t *testing.T) {
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	var log bytes.Buffer
	for hour := range 3 {
		log.Write(encode(Entry{Time: noon.Add(time.Duration(hour) * time.Hour), User: "ada", Operation: "Any", BytesRead: 90e12, BytesWritten: 21.6e12}))
	}
	r := NewReport()
	if err := r.Add(&log, noon.Add(time.Hour), noon.Add(2*time.Hour)); err != nil || math.Abs(r.Users["ada"].Dollars-74.6) > 0.001 {
		t.Errorf("%+v, %v", r, err)
	}
}

func BenchmarkAdd(b *testing.B) {
	l, m := NewLog(nil, "g", prometheus.NewRegistry(), slog.Default()), NewMeter(prometheus.NewRegistry())
	e := Entry{Time: time.Now(), User: "ada", Operation: "GetObject", Bucket: "work", Key: "run-17/4f/2a91c0/sample.sorted.bam", BytesRead: 8 << 20}
	for b.Loop() {
		m.Add(e)
		l.Add(e)
		l.waiting = l.waiting[:0]
	}
}

func TestStrangersCannotCrowdUsersOutOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, finish := start(t, &disk{room: math.MaxInt})
		for range maxWaiting / 1000 { // all between two writes
			l.Add(Entry{Operation: "GetObject", Key: strings.Repeat("k", 1000), Status: 403})
		}
		add(l, 100)
		if r := finish(); r.Users["ada"].Requests != 100 || r.LostLines == 0 {
			t.Errorf("the log says %+v", r)
		}
	})
}

func TestAUserCannotOutrunAWorkingDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, finish := start(t, &disk{room: math.MaxInt})
		for range 20 {
			l.Add(Entry{User: "ada", Operation: "DeleteObjects", Attempted: []string{strings.Repeat(">", 1<<20)}})
		}
		add(l, 1)
		if r := finish(); r.Users["ada"].Requests != 21 || r.LostLines > 0 {
			t.Errorf("the log says %+v", r)
		}
	})
}
