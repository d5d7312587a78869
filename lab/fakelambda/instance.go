package fakelambda

import (
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mayfly/lab/cluster/zones"
	"mayfly/lab/fakelambda/ledger"
)

// invocation is one call on its way through an instance.
type invocation struct {
	id       string
	payload  []byte
	deadline time.Time
	done     chan result // holds one

	// Guarded by the instance's lock.
	delivered  time.Time
	billedFrom time.Time // its delivery, or the start of an instance that it had to wait for
	billedMS   int64
}

// result is what the caller gets.
type result struct {
	payload []byte
	failed  bool
	reset   bool // the process exited, and its copy is empty now
}

func failure(kind, message string) result {
	payload, _ := json.Marshal(map[string]string{"errorType": kind, "errorMessage": message})
	return result{payload: payload, failed: true}
}

// cause is why an instance ended.
type cause int

const (
	ownExit cause = iota
	reclaimed
	killed
	outOfMemory
	timedOut
)

// instance is one copy of a function and its place in the cycle of invocations. Its process is
// stopped whenever it waits for an invocation or is paused, and at no other time.
type instance struct {
	name, function, token string
	zone                  zones.Zone
	config                *configuration
	process               atomic.Pointer[process] // replaced, under the lock, when the copy is reset
	rowIndex              int
	row                   *ledger.Row // not ours once gone is set
	totals                *ledger.Totals
	inbox                 chan *invocation
	exited                chan struct{} // closed once it is buried

	mu              sync.Mutex
	booted, gone    bool
	waiting, paused bool
	stopped         bool
	running         *invocation
	cause           cause
	status          syscall.WaitStatus
}

// next freezes the instance until there is an invocation for it, and starts the bill.
// It returns nil if the instance has ended.
func (in *instance) next() *invocation {
	in.mu.Lock()
	if !in.booted && !in.gone {
		// Not sooner: the Go runtime sets this limit itself as it starts.
		in.booted = in.process.Load().limitDescriptors(instanceDescriptors) == nil
	}
	in.waiting = len(in.inbox) == 0
	in.stopOrContinue()
	in.mu.Unlock()

	select {
	case call := <-in.inbox:
		return in.deliver(call)
	case <-in.exited:
		return nil
	}
}

func (in *instance) deliver(call *invocation) *invocation {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.gone {
		return nil
	}
	in.running = call
	in.waiting = false
	in.row.Running.Store(true)
	call.delivered = time.Now()
	if call.billedFrom.IsZero() {
		call.billedFrom = call.delivered
	}
	in.stopOrContinue()
	return call
}

// respond ends the running invocation, and reports whether id named it.
func (in *instance) respond(id string, outcome result) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	call := in.running
	if call == nil || call.id != id {
		return false
	}
	in.charge()
	in.running = nil
	in.row.Running.Store(false)
	call.done <- outcome
	return true
}

// accrue brings the bill up to date, so that a long invocation shows on it before it ends.
func (in *instance) accrue() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.charge()
}

// charge bills the running invocation up to now, rounded up. The caller holds the lock.
func (in *instance) charge() {
	if call := in.running; call != nil {
		total := int64((time.Since(call.billedFrom) + time.Millisecond - 1) / time.Millisecond)
		in.totals.BilledMiBMilliseconds.Add((total - call.billedMS) * in.config.memoryMiB)
		call.billedMS = total
	}
}

// stopOrContinue makes the process agree with our state. The caller holds the lock.
func (in *instance) stopOrContinue() {
	stop := in.waiting || in.paused
	switch {
	case stop && !in.stopped:
		in.process.Load().signal(syscall.SIGSTOP)
	case !stop && in.stopped:
		in.process.Load().signal(syscall.SIGCONT)
	}
	in.stopped = stop
}

func (in *instance) setPaused(paused bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.paused = paused
	in.stopOrContinue()
}

// withRow calls do unless the instance has ended.
func (in *instance) withRow(do func(*ledger.Row)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.gone {
		do(in.row)
	}
}

func (in *instance) kill(why cause) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.gone {
		in.cause = why
		in.process.Load().signal(syscall.SIGKILL)
	}
}

// reset gives the copy a new process if the last one exited by itself during an invocation,
// and reports whether it did. The copy keeps its name and its faults.
func (in *instance) reset(status syscall.WaitStatus, start func() (*process, error)) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	call := in.running
	if call == nil || in.cause != ownExit || status.Signaled() {
		return false
	}
	in.charge()
	in.row.Running.Store(false)
	next, err := start()
	if err != nil {
		return false
	}
	in.process.Store(next)
	in.row.Restart(next.pid)
	in.totals.Resets.Add(1)
	in.running = nil
	in.booted = false
	in.stopped = false
	in.stopOrContinue()

	outcome := in.lastWords(call, status)
	outcome.reset = true
	call.done <- outcome
	return true
}

// settle closes the books on a process that has ended.
func (in *instance) settle(status syscall.WaitStatus) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.charge()
	in.gone = true
	in.running = nil
	in.status = status
	in.row.Vacate()
	if in.cause == reclaimed {
		in.totals.Reclaimed.Add(1)
	} else if status.Signaled() {
		in.totals.Killed.Add(1)
	}
}

// obituary is what Lambda tells the caller whose instance ended under call.
// It also reports whether the function ever saw the call.
func (in *instance) obituary(call *invocation) (outcome result, delivered bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.lastWords(call, in.status), !call.delivered.IsZero()
}

// lastWords is the error of a call whose process ended. The caller holds the lock.
func (in *instance) lastWords(call *invocation, status syscall.WaitStatus) result {
	kind, what := "Runtime.ExitError", fmt.Sprintf("Runtime exited with error: exit status %d", status.ExitStatus())
	switch {
	case in.cause == timedOut:
		kind, what = "Sandbox.Timedout", fmt.Sprintf("Task timed out after %.2f seconds", in.config.timeout.Seconds())
	case in.cause == outOfMemory:
		kind = "Runtime.OutOfMemory"
		what = "Runtime exited with error: signal: killed"
	case status.Signaled():
		what = "Runtime exited with error: signal: " + status.Signal().String()
	case status.ExitStatus() == 0:
		what = "Runtime exited without providing a reason"
	}
	return failure(kind, fmt.Sprintf("RequestId: %s Error: %s", call.id, what))
}
