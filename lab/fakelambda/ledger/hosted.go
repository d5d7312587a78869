package ledger

// With hosts there is no scheduler to keep the rows. Each instance takes its own, and holds a lock on the
// byte of the file with that number. The kernel drops the lock when it dies, and `mayfly up` then clears the row.

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// MostHosts is how many hosts a lab cluster can have.
const MostHosts = 80

// HostLinks pace each host's link, which all its instances share. Each is when that way will be free, in Unix nanoseconds.
type HostLinks [MostHosts]struct{ In, Out atomic.Int64 }

func lockOf(row int) *unix.Flock_t {
	return &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(row), Len: 1}
}

// Enter lists this process as an instance of a function, until it exits.
func (l *Ledger) Enter(function string) (*Row, error) {
	for i := range l.Rows {
		row := &l.Rows[i]
		if row.serial.Load() != 0 || unix.FcntlFlock(l.file.Fd(), unix.F_OFD_SETLK, lockOf(i)) != nil {
			continue
		}
		row.Running.Store(true)
		row.Occupy(function, l.Totals.Started.Add(1), os.Getpid())
		l.Totals.ColdStarts.Add(1)
		return row, nil
	}
	return nil, errors.New("the ledger holds no more instances")
}

// Hosted is a ledger whose instances enter themselves.
type Hosted struct {
	*Ledger

	mu     sync.Mutex
	doomed map[int]bool // the rows whose instances a fault kills
}

// Host makes this process the keeper of the ledger, in place of a scheduler.
func (l *Ledger) Host() *Hosted {
	l.ours = true
	return &Hosted{Ledger: l, doomed: map[int]bool{}}
}

func (h *Hosted) lives(row int) bool {
	lock := lockOf(row)
	return unix.FcntlFlock(h.file.Fd(), unix.F_OFD_GETLK, lock) == nil && lock.Type != unix.F_UNLCK
}

// Sweep clears the rows of the dead. Those that no fault has killed count as reclaimed.
func (h *Hosted) Sweep() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.Rows {
		if h.Rows[i].serial.Load() == 0 || h.lives(i) {
			continue
		}
		if h.doomed[i] {
			h.Totals.Killed.Add(1)
		} else {
			h.Totals.Reclaimed.Add(1)
		}
		delete(h.doomed, i)
		h.Rows[i].Vacate()
	}
}

// Visit calls visit for each of the named instances that lives. The process is that instance's even if its
// id is used again. With doom, the instance will count as killed.
func (h *Hosted) Visit(names map[string]bool, doom bool, visit func(*Row, *os.Process)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.Rows {
		instance, listed := h.Rows[i].instance()
		if !listed || !names[instance.Name] {
			continue
		}
		process, _ := os.FindProcess(instance.PID) // which never fails on Unix
		if h.lives(i) {
			h.doomed[i] = h.doomed[i] || doom
			visit(&h.Rows[i], process)
		}
		process.Release()
	}
}
