package turns

// This file keeps a process's small calls quick while bulk work fills its cores.
//
// The problem: Go looks for sockets that have become ready only when one of its threads has nothing
// left to run, or else every 10 ms. A lookup needs about six wake-ups, and while downloads keep every
// thread busy, each of them waits behind all the copying that was ready before it.
//
// So each step of bulk work takes a turn from a Line that is as wide as the cores, and Go is given a
// few threads more than that. The queue then forms in the Line, and the spare threads are mostly
// asleep. For example, on two cores:
//
//  1. Thirty downloads want to send a piece. Two are copying, and the others wait for a turn.
//  2. A HEAD arrives. A spare thread is waiting for just that, and the kernel lets it run at once,
//     because it has used less of the cores than the two that are copying.
//
// See journal/small-calls-first.md.

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/internal/base/sleep"
)

// spareThreads is how many more threads run Go code than there are cores. See journal/small-calls-first.md.
const spareThreads = 2

// FollowCores keeps the line as wide as the cores that the process may use, and gives Go its
// spare threads, until ctx ends. Call it once in a process, for a line whose Width is zero.
func (l *Line) FollowCores(ctx context.Context) {
	atStart := runtime.GOMAXPROCS(0) // it heeds a container's limit
	for {
		cores := atStart
		if allowed, err := allowedCores(); err == nil && allowed > 0 {
			cores = min(cores, allowed)
		}
		l.setWidth(cores)
		runtime.GOMAXPROCS(cores + spareThreads) // it does nothing unless the number is new
		if !sleep.For(ctx, time.Second) {
			return
		}
	}
}

// allowedCores is how many cores the process is held to now, which an operator may change.
func allowedCores() (int, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	return len(status.CpusAllowedList), err
}

// ProcessorTime is how much of the cores' time the process has used.
func ProcessorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for a wrong argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// Unordered counts the goroutines that wait for the cores where no user can pass another: in
// Go's scheduler, or in this line for Shared work.
func (l *Line) Unordered() int {
	ready := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(ready)
	count := int(ready[0].Value.Uint64())
	l.mu.Lock()
	defer l.mu.Unlock()
	if waiting := l.waiting[int(Serving)]; waiting != nil {
		count += waiting.LenOf(Shared())
	}
	return count
}
