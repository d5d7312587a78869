// Package ledger is the memory that the stand-in scheduler shares with its instances and with
// whoever started it: the counters, the table of live instances, and the switches of each
// instance's network card.
//
// Counters outlive any one scheduler, and reading never waits for one: a paused scheduler's
// ledger reads as it was left, and a dead scheduler's reads as having no instances.
package ledger

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/counters"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/zones"
)

// Rows is the most instances that one scheduler can hold.
const Rows = 16384

// Page is the layout of the shared memory.
type Page struct {
	Totals Totals
	Rows   [Rows]Row
	// VPCFree paces the instances of each zone in the profile bursts. Only they touch it, because instances of an older build cut it off.
	VPCFree [zones.Most]atomic.Int64
}

// Totals are the counters of the whole fleet. Instances add to the bytes, buffers and flows, the scheduler to the rest.
type Totals struct {
	Started, Invocations, ColdStarts, Reclaimed, Killed, Duplicates atomic.Int64
	BilledMiBMilliseconds                                           atomic.Int64
	ZombieCalls, CorruptedBuffers, Resets, ForgottenFlows           atomic.Int64
	BytesIn, BytesOut                                               atomic.Int64
}

// Row describes one instance. Only the scheduler writes it, but see hosted.go.
type Row struct {
	Running, Cut, Corrupt atomic.Bool
	Duplicated            atomic.Bool // on a host, where the second copy shares the process
	// Forgets counts the times that its flows were dropped. A flow lives while the count
	// is what it was at the dial.
	Forgets atomic.Int64

	serial   atomic.Int64 // 0 while the row is vacant; publishes the fields below
	pid      atomic.Int64 // changes when the instance is reset
	function [64]byte
}

// Occupy lists an instance in the row.
func (r *Row) Occupy(function string, serial int64, pid int) {
	r.pid.Store(int64(pid))
	clear(r.function[:])
	copy(r.function[:], function)
	r.serial.Store(serial)
}

// Restart notes the instance's new process.
func (r *Row) Restart(pid int) { r.pid.Store(int64(pid)) }

// Vacate clears the row, and reports whether it listed an instance.
func (r *Row) Vacate() bool {
	r.Running.Store(false)
	r.Cut.Store(false)
	r.Corrupt.Store(false)
	r.Duplicated.Store(false)
	r.Forgets.Store(0)
	return r.serial.Swap(0) != 0
}

// Instance is one live process.
type Instance struct {
	Name     string `json:"name"`
	Function string `json:"function"`
	PID      int    `json:"pid"`
	Running  bool   `json:"running"`
}

// InstanceName names a copy of a function. Serial numbers never repeat within a ledger.
func InstanceName(function string, serial int64) string {
	return fmt.Sprintf("%s.%d", function, serial)
}

// Ledger is an open ledger. It stays mapped for the life of the process.
type Ledger struct {
	*Page
	file *os.File
	ours bool // this process has claimed it
}

// New makes an empty ledger. It is a file in memory, because a store to a page that has a disk
// behind it can wait for that disk.
func New() (*Ledger, error) {
	fd, err := unix.MemfdCreate("mayfly-ledger", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create ledger: %w", err)
	}
	return mapFile(os.NewFile(uintptr(fd), "ledger"))
}

// Open opens the ledger that another process's Path names.
func Open(path string) (*Ledger, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("open ledger: %w", err)
	}
	return mapFile(file)
}

func mapFile(file *os.File) (ledger *Ledger, err error) {
	ledger = &Ledger{file: file}
	if ledger.Page, err = counters.Open[Page](ledger.Path()); err != nil {
		file.Close()
		return nil, err
	}
	return ledger, nil
}

// Path names the ledger for this user's other processes, for as long as this one lives.
func (l *Ledger) Path() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), l.file.Fd())
}

// Claim makes this process the ledger's scheduler, until it exits. The instances of the
// previous scheduler died with it, and are counted as killed.
func (l *Ledger) Claim() error {
	if err := unix.FcntlFlock(l.file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		return fmt.Errorf("another scheduler holds the ledger: %w", err)
	}
	l.ours = true
	for i := range l.Rows {
		if l.Rows[i].Vacate() {
			l.Totals.Killed.Add(1)
		}
	}
	return nil
}

// claimed reports whether a scheduler lives: the kernel drops its lock when it dies.
func (l *Ledger) claimed() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	return l.ours || unix.FcntlFlock(l.file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// Stats reads the counters.
func (l *Ledger) Stats() labapi.InstanceStats {
	stats := labapi.InstanceStats{
		Invocations:     l.Totals.Invocations.Load(),
		ColdStarts:      l.Totals.ColdStarts.Load(),
		Reclaimed:       l.Totals.Reclaimed.Load(),
		Killed:          l.Totals.Killed.Load(),
		Duplicates:      l.Totals.Duplicates.Load(),
		BilledGBSeconds: float64(l.Totals.BilledMiBMilliseconds.Load()) / 1024 / 1000,
		BytesIn:         l.Totals.BytesIn.Load(),
		BytesOut:        l.Totals.BytesOut.Load(),

		ZombieCalls:      l.Totals.ZombieCalls.Load(),
		CorruptedBuffers: l.Totals.CorruptedBuffers.Load(),
		Resets:           l.Totals.Resets.Load(),
		ForgottenFlows:   l.Totals.ForgottenFlows.Load(),
	}
	for i := range l.Rows {
		if l.Rows[i].serial.Load() != 0 {
			stats.Alive++
		}
		if l.Rows[i].Running.Load() {
			stats.Running++
		}
	}
	if !l.claimed() {
		stats.Killed += stats.Alive
		stats.Alive = 0
		stats.Running = 0
	}
	return stats
}

// Instances lists the live instances.
func (l *Ledger) Instances() []Instance {
	instances := []Instance{}
	if !l.claimed() {
		return instances
	}
	for i := range l.Rows {
		if instance, listed := l.Rows[i].instance(); listed {
			instances = append(instances, instance)
		}
	}
	return instances
}

func (r *Row) instance() (_ Instance, listed bool) {
	serial := r.serial.Load()
	if serial == 0 {
		return Instance{}, false
	}
	function, pid := string(bytes.TrimRight(r.function[:], "\x00")), int(r.pid.Load())
	// The row may have changed hands while it was read.
	return Instance{InstanceName(function, serial), function, pid, r.Running.Load()}, r.serial.Load() == serial
}
