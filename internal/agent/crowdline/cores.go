package crowdline

import "github.com/prometheus/procfs"

// idleShare is well above what is left idle between the steps of work that fills the cores.
const idleShare = 0.25

// WatchCores returns a function that reports whether the cores on which this process may run have had time to spare
// since this call. It reports false where the system does not say.
func WatchCores() (wereIdle func() bool) {
	idleBefore, allBefore := coreTimes()
	return func() bool {
		idle, all := coreTimes()
		return idle-idleBefore > idleShare*(all-allBefore) && all > allBefore
	}
}

// coreTimes returns the seconds for which those cores have been idle, and up. Both are zero after an error.
func coreTimes() (idle, all float64) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	self, err := system.Self()
	if err != nil {
		return 0, 0
	}
	status, _ := self.NewStatus() // after an error it lists no core
	stat, _ := system.Stat()      // likewise
	for _, number := range status.CpusAllowedList {
		core := stat.CPU[int64(number)]
		idle += core.Idle + core.Iowait
		all += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ + core.Steal
	}
	return idle, all
}
