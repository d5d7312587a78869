package turns

// This file gives bulk work a lower priority than everything else in the process.
//
// The problem: Go looks for sockets that have become ready only when a core has nothing left to
// run, or else every 10 ms. While uploads keep the cores full, a lookup's request lies unseen
// for up to that long, and so does the catalog's reply. Each then joins the back of a long line.
//
// So before each step, bulk work that finds the cores full waits for an event on a pipe. The
// event is sent at once, but it is seen only when Go next looks at the network. By then the line is
// empty, and every socket that was ready has been seen too. One step then goes on, and the next
// waits for another event. See journal/write-cost.md.

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// stepEvery keeps other work from starving the background. However busy the cores are, one step
// goes on for every so much of their time. It is a round number that was not measured.
const stepEvery = 2 * time.Millisecond

// Background lets work go on when a core has nothing else to do. The zero value is ready, and it
// is safe for concurrent use.
type Background struct {
	jobs atomic.Int64

	mu       sync.Mutex
	waiting  []chan struct{} // in order of arrival
	watching bool            // a goroutine is in watch
}

// Begin counts a large job until end is called. One alone does not give way: it cannot keep
// even two cores full for long, and it would only wait behind its own steps.
func (b *Background) Begin() (end func()) {
	b.jobs.Add(1)
	return func() { b.jobs.Add(-1) }
}

// Yield returns at once if a core is idle, and otherwise when other work has had its turn. Call
// it before each step, which should take about half a millisecond.
func (b *Background) Yield() {
	if b.jobs.Load() != 1 && coresFull() {
		b.wait()
	}
}

func (b *Background) wait() {
	released := make(chan struct{})
	b.mu.Lock()
	b.waiting = append(b.waiting, released)
	if !b.watching {
		b.watching = true
		go b.watch()
	}
	b.mu.Unlock()
	<-released
}

// watch releases waiters until there are none. If the pipe fails, nobody is kept waiting.
func (b *Background) watch() {
	reader, writer, err := os.Pipe()
	if err == nil {
		defer reader.Close()
		defer writer.Close()
	}
	for more := true; more; {
		began := time.Now()
		if err == nil {
			err = awaitPoll(reader, writer)
		}
		coreTime := time.Since(began) * time.Duration(runtime.GOMAXPROCS(0))
		more = b.release(1 + int(coreTime/stepEvery))
	}
}

// release lets so many steps go on, and reports whether others still wait.
func (b *Background) release(steps int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	steps = min(steps, len(b.waiting))
	for _, released := range b.waiting[:steps] {
		close(released)
	}
	b.waiting = slices.Delete(b.waiting, 0, steps)
	b.watching = len(b.waiting) > 0
	return b.watching
}

// awaitPoll returns when the runtime has next looked at the network.
func awaitPoll(reader, writer *os.File) error {
	raw, err := reader.SyscallConn()
	if err != nil {
		return err
	}
	// A plain read would find the byte without waiting. This one sends it, and claims to have found none.
	event := make([]byte, 1)
	sent := false
	var writeErr error
	err = raw.Read(func(uintptr) (done bool) {
		if sent {
			return true
		}
		sent = true
		_, writeErr = writer.Write(event)
		return writeErr != nil
	})
	if err == nil && writeErr == nil {
		_, err = reader.Read(event)
	}
	return errors.Join(err, writeErr)
}

func coresFull() bool {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
	}
	metrics.Read(samples)
	var busy uint64
	for _, sample := range samples {
		busy += sample.Value.Uint64()
	}
	// This also counts those that are blocked in a system call, but a needless wait is a short one.
	return busy >= uint64(runtime.GOMAXPROCS(0))
}
