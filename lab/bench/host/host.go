// Package host says how busy the machine was during a benchmark, so that a figure which measures
// the machine is not taken for one of the store.
package host

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// State is the machine at one time.
type State struct {
	FreeGB float64
	cores  map[int64]procfs.CPUStat
	disks  []blockdevice.Diskstats
}

// Look reads the machine's state.
func Look() (State, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return State{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return State{}, err
	}
	memory, err := proc.Meminfo()
	if err != nil {
		return State{}, err
	}
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return State{}, err
	}
	disks, err := devices.ProcDiskstats()
	return State{FreeGB: float64(*memory.MemAvailableBytes) / 1e9, cores: stat.CPU, disks: disks}, err
}

// Use is the shares of some cores' time in which any process worked, and in which a hypervisor withheld them.
type Use struct {
	Cores        int
	Busy, Stolen float64
	// Kernel is the part of Busy that was not spent in programs.
	Kernel float64
	// Disk is the share of the time in which the busiest disk had work.
	Disk float64
}

// Since returns the use of the given cores between an earlier state and this one.
func (s State) Since(earlier State, cores []int) Use {
	var busy, kernel, idle, stolen float64
	for _, core := range cores {
		a, b := earlier.cores[int64(core)], s.cores[int64(core)]
		busy += b.User + b.Nice + b.System + b.IRQ + b.SoftIRQ - (a.User + a.Nice + a.System + a.IRQ + a.SoftIRQ)
		kernel += b.System + b.IRQ + b.SoftIRQ - (a.System + a.IRQ + a.SoftIRQ)
		idle += b.Idle + b.Iowait - (a.Idle + a.Iowait)
		stolen += b.Steal - a.Steal
	}
	all := max(busy+idle+stolen, 0.01) // the kernel counts in hundredths of a second
	var diskMS uint64
	for i := range min(len(s.disks), len(earlier.disks)) {
		diskMS = max(diskMS, s.disks[i].IOsTotalTicks-earlier.disks[i].IOsTotalTicks)
	}
	return Use{Cores: len(cores), Busy: busy / all, Stolen: stolen / all, Kernel: kernel / all, Disk: float64(diskMS) / 1e3 * float64(len(cores)) / all}
}

// Allowed returns the cores that this process may use.
func Allowed() (cores []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // fails only on a machine of over 1,024 cores
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}
