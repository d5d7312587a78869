// Package process starts children that cannot outlive their parent: the kernel
// kills them when it dies, even by SIGKILL and even while they are stopped.
package process

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Family reaps every descendant of this process, orphans included, so that a
// killed scheduler leaves no zombies. It waits for any child, so a program
// has at most one Family and then starts no process in another way.
type Family struct {
	mu       sync.Mutex
	children map[int]*Process
}

// NewFamily makes this process the heir of its descendants' orphans.
func NewFamily() (*Family, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("become a subreaper: %w", err)
	}
	f := &Family{children: map[int]*Process{}}
	changed := make(chan os.Signal, 1)
	signal.Notify(changed, syscall.SIGCHLD)
	go func() {
		for range changed {
			f.reap()
		}
	}()
	return f, nil
}

// Process is one child.
type Process struct {
	PID int

	handle  *os.Process // signals through a pidfd, so never a stranger with a reused pid
	stopped chan struct{}
	exited  chan struct{}
	status  syscall.WaitStatus
}

// Start runs argv with env, sending its output to log. Unless prepare is nil, it is first called
// on the thread that starts the child, which inherits what it changes there.
func (f *Family) Start(argv, env []string, log *os.File, prepare func() error) (*Process, error) {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer null.Close()

	p := &Process{stopped: make(chan struct{}, 1), exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the starting thread ends, so keep it. It ends with
		// this goroutine, so nothing else runs on a thread that prepare has changed.
		runtime.LockOSThread()
		if prepare != nil {
			if err := prepare(); err != nil {
				started <- err
				return
			}
		}
		err := f.spawn(p, argv, &os.ProcAttr{
			Env:   env,
			Files: []*os.File{null, log, log},
			// In a group of its own, Ctrl-C leaves the order of shutdown to us.
			Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
		})
		started <- err
		if err == nil {
			<-p.exited
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (f *Family) spawn(p *Process, argv []string, attributes *os.ProcAttr) error {
	f.mu.Lock() // or a quick child could be reaped before it is known
	defer f.mu.Unlock()
	handle, err := os.StartProcess(argv[0], argv, attributes)
	if err != nil {
		return err
	}
	p.handle, p.PID = handle, handle.Pid
	f.children[p.PID] = p
	return nil
}

// reap collects what has happened, and reports whether no descendant is left.
func (f *Family) reap() (childless bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WUNTRACED, nil)
		if pid <= 0 {
			return errors.Is(err, syscall.ECHILD)
		}
		switch p := f.children[pid]; {
		case p == nil: // an orphan
		case status.Stopped():
			select {
			case p.stopped <- struct{}{}:
			default:
			}
		default:
			delete(f.children, pid)
			p.status = status
			close(p.exited)
		}
	}
}

// AwaitEmpty waits until every descendant has ended.
func (f *Family) AwaitEmpty(limit time.Duration) error {
	for deadline := time.Now().Add(limit); !f.reap(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("some processes were still ending after %v", limit)
		}
	}
	return nil
}

// Ending says how the process ended, once it has.
func (p *Process) Ending() string {
	<-p.exited
	if p.status.Signaled() {
		return "signal: " + p.status.Signal().String()
	}
	return fmt.Sprintf("exit status %d", p.status.ExitStatus())
}

// Kill returns once the process is gone.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.exited
}

// Terminate asks the process to end, and kills it after grace.
func (p *Process) Terminate(grace time.Duration) {
	p.signal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-p.exited:
	case <-time.After(grace):
		p.Kill()
	}
}

// Pause returns once every thread of the process has stopped.
func (p *Process) Pause() {
	select {
	case <-p.stopped: // left from an earlier stop
	default:
	}
	p.signal(syscall.SIGSTOP)
	select {
	case <-p.stopped:
	case <-p.exited:
	case <-time.After(2 * time.Second): // someone else had stopped it already
	}
}

// Resume lets a paused process go on.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

func (p *Process) signal(s syscall.Signal) {
	_ = p.handle.Signal(s) // fails only if the process has ended
}
