package fakes3_test

// These tests measure the server from outside. On the real clock they assert only that it is
// not kinder than it should be, which holds however slow the machine is.

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/lab/fakes3"
)

func timed(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}

func inParallel(n int, work func(i int)) {
	var workers sync.WaitGroup
	for i := range n {
		workers.Go(func() { work(i) })
	}
	workers.Wait()
}

func TestEveryRequestWaits(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	config.Profile = "brief"
	f := startWith(t, config)
	waits := make([]time.Duration, 120)
	inParallel(4, func(worker int) {
		for i := worker; i < len(waits); i += 4 {
			waits[i] = timed(func() { f.do([]string{"GET", "PUT", "DELETE"}[i%3], "key", nil) })
		}
	})
	slices.Sort(waits)
	if least, median, most := waits[0], waits[60], waits[119]; least < 30*time.Millisecond ||
		median < 48*time.Millisecond || most < 75*time.Millisecond {
		t.Errorf("waits of %v, %v and %v (least, median, most) are too short for 30 to 80 ms", least, median, most)
	}
}

func TestBandwidth(t *testing.T) {
	t.Parallel()
	f := start(t)
	data := random(9_000_000)
	atLeast := func(what string, want time.Duration, work func()) {
		if took := timed(work); took < want {
			t.Errorf("%s took %v, less than %v", what, took, want)
		}
	}
	atLeast("9 MB in", 130*time.Millisecond, func() { f.put("key", data) })
	atLeast("9 MB out", 130*time.Millisecond, func() { f.wantObject("key", data) })
	f.inject(fakes3.Faults{Factor: 0.1})
	atLeast("9 MB at a tenth", time.Second, func() { f.wantObject("key", data) })
	f.inject(fakes3.Faults{TotalMBps: 36})
	atLeast("4 times 9 MB at 36 MB/s in all", time.Second, func() {
		inParallel(2, func(i int) { inParallel(2, func(j int) { f.do([]string{"GET", "PUT"}[j], "key", data[:j*len(data)]) }) })
	})
}

// flood sends requests for a second, and returns how many a second were not refused.
// It needs no socket, so it can run on the fake clock.
func (f *fixture) flood(server http.Handler, method string, prefixes int) float64 {
	var admitted atomic.Int64
	throttledBefore, began := f.panel.Stats().Throttled, time.Now()
	inParallel(60, func(i int) {
		for time.Since(began) < time.Second {
			got := httptest.NewRecorder()
			if server.ServeHTTP(got, f.request(method, fmt.Sprintf("p%d/key", i%prefixes), nil)); got.Code != 503 {
				admitted.Add(1)
			}
		}
	})
	if f.panel.Stats().Throttled == throttledBefore {
		f.Errorf("%s over %d prefixes was never throttled", method, prefixes)
	}
	return float64(admitted.Load()) / time.Since(began).Seconds()
}

func TestPrefixLimits(t *testing.T) {
	const factor = 0.01 // so that any machine can exceed the limits
	for _, c := range []struct {
		method   string
		prefixes int
		shared   bool
		limit    float64
	}{{"PUT", 1, false, 35}, {"GET", 1, false, 55}, {"GET", 3, false, 165}, {"GET", 3, true, 55}} {
		synctest.Test(t, func(t *testing.T) {
			config := newConfig(t)
			config.SharedLimit = c.shared
			server, err := fakes3.Open(config)
			must(t, err)
			defer server.Close()
			f := connect(t, config, "http://s3.test")
			f.inject(fakes3.Faults{Factor: factor})
			if rate := f.flood(server, c.method, c.prefixes); rate > c.limit*1.15 || rate < c.limit*0.4 {
				t.Errorf("%+v: %.0f requests a second got through", c, rate)
			}
		})
	}
}

func TestAccidents(t *testing.T) {
	t.Parallel()
	f := start(t)
	old, fresh := random(1<<20), random(1<<20)
	f.put("key", old)

	f.inject(fakes3.Faults{Errors: 1})
	f.want(f.do("PUT", "key", fresh), 500, "InternalError")
	f.inject(fakes3.Faults{Resets: 1})
	if got := f.do("GET", "key", nil); got.status != 200 || got.err == nil || len(got.body) > len(old)/2 {
		t.Errorf("a reset read got %d, %d bytes, %v", got.status, len(got.body), got.err)
	}
	if got := f.do("PUT", "key", fresh); got.err == nil {
		t.Errorf("a reset write got %d", got.status)
	}
	f.inject(fakes3.Faults{Hangs: 1})
	ctx, cancel := context.WithCancel(t.Context())
	puts, answered := f.panel.Stats().PutRequests, make(chan reply, 1)
	go func() { answered <- send(f.request("PUT", "key", fresh).WithContext(ctx)) }()
	eventually(t, "the write arrives", func() bool { return f.panel.Stats().PutRequests > puts })
	select {
	case got := <-answered:
		t.Errorf("a hanging write got %d (%v)", got.status, got.err)
	case <-time.After(400 * time.Millisecond):
	}
	cancel()
	f.inject(fakes3.Faults{LostReplies: 1})
	f.wantObject("key", old)
	if got := f.do("PUT", "key", fresh); got.err == nil {
		t.Errorf("a write whose reply was lost got %d", got.status)
	}
	f.wantObject("key", fresh)
}

func TestCut(t *testing.T) {
	t.Parallel()
	f := start(t)
	stranger := fakes3.Faults{CutSources: []netip.Addr{netip.MustParseAddr("127.0.0.9")}}
	for _, cut := range []fakes3.Faults{{Cut: true}, {CutSources: []netip.Addr{netip.MustParseAddr("127.0.0.1")}}} {
		f.inject(cut)
		answered := make(chan reply)
		go func() { answered <- f.do("GET", "key", nil) }()
		select {
		case got := <-answered:
			t.Fatalf("under %+v the server answered %d (%v)", cut, got.status, got.err)
		case <-time.After(300 * time.Millisecond):
		}
		f.inject(stranger)
		f.want(<-answered, 404, "NoSuchKey")
	}
}

const childConfig = "OBJECTSERVER_TEST_CONFIG"

// TestMain turns the test program into a server that a test can kill.
func TestMain(m *testing.M) {
	var config fakes3.Command
	if json.Unmarshal([]byte(os.Getenv(childConfig)), &config) == nil {
		panic(config.Run(context.Background()))
	}
	os.Exit(m.Run())
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting until " + what)
		}
	}
}

func startProcess(t *testing.T, config fakes3.Command) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	config.Listen = listener.Addr().String()
	must(t, listener.Close())
	encoded, err := json.Marshal(config)
	must(t, err)
	process := exec.CommandContext(t.Context(), os.Args[0])
	process.Env = append(os.Environ(), childConfig+"="+string(encoded))
	must(t, process.Start())
	f := connect(t, config, "http://"+config.Listen)
	f.stop = func() {
		process.Process.Kill()
		process.Wait()
	}
	t.Cleanup(f.stop)
	eventually(t, "the server listens", func() bool {
		conn, err := net.Dial("tcp", config.Listen)
		return err == nil && conn.Close() == nil
	})
	return f
}

func TestSIGKILLLosesNothingAcknowledged(t *testing.T) {
	t.Parallel()
	f := startProcess(t, newConfig(t))
	data := random(100_000)
	f.put("kept", data)
	f.put("deleted", data)
	f.want(f.do("DELETE", "deleted", nil), 204, "")
	f.inject(fakes3.Faults{Factor: 0.001})
	torn := make(chan reply)
	go func() { torn <- f.do("PUT", "kept", random(5_000_000)) }()
	eventually(t, "the upload has begun", func() bool { return f.panel.Stats().PutBytes > 200_000 })
	f.stop()
	<-torn
	if stats := f.panel.Stats(); stats.PutRequests != 3 || stats.StoredBytes != 100_000 {
		t.Errorf("counters of a dead server: %+v", stats)
	}

	f.inject(fakes3.Faults{})
	f = startProcess(t, f.config)
	f.wantObject("kept", data)
	f.want(f.do("GET", "deleted", nil), 404, "NoSuchKey")
	eventually(t, "the torn upload is swept", func() bool {
		bodies, _ := filepath.Glob(filepath.Join(f.config.Dir, "bodies", "*"))
		return len(bodies) == 1
	})
}
