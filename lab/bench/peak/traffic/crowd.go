package traffic

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
)

// The keys of the files that crowds read. Each is read once, in ten ranges, by all its readers at the same instant.
const (
	// CrowdWarmup is small, and only opens the connections.
	CrowdWarmup = "warm-up"
	// CrowdFirst is as CrowdFresh, but the agents have yet to get the memory for their blocks from the system.
	CrowdFirst       = "first"
	CrowdFresh       = "fresh"
	CrowdOld         = "old"
	CrowdFreshLinked = "fresh-linked"
	CrowdOldLinked   = "old-linked"
	// CrowdOneMachine is read by eight tasks on one machine, and the others by one task on every machine.
	CrowdOneMachine = "one-machine"
)

const (
	crowdFile       = 100e6
	tasksOnAMachine = 8
	crowdWriter     = 0
	// crowdGap lets each crowd's bytes drain before the next.
	crowdGap = 100 * time.Millisecond
)

// CrowdCases returns the keys whose reads are reported.
func CrowdCases() []string {
	return []string{CrowdFirst, CrowdFresh, CrowdOld, CrowdFreshLinked, CrowdOldLinked, CrowdOneMachine}
}

func (s Settings) cases() []string {
	if s.Cases == "" {
		return CrowdCases()
	}
	return strings.Split(s.Cases, ",")
}

// NeedsStock reports whether any file of the plan is old.
func (s Settings) NeedsStock() bool {
	return slices.ContainsFunc(s.Plan(), func(f File) bool { return f.Old })
}

// crowds returns the files of a run of crowds. With no old files it leaves out the first and the linked ones too,
// which gives the bare bucket each pattern of readers once.
func (s Settings) crowds() (files []File) {
	var everyMachine, oneMachine []Read
	for machine := range s.Machines {
		everyMachine = append(everyMachine, Read{Machine: machine, Way: TenRanges})
	}
	for range tasksOnAMachine {
		oneMachine = append(oneMachine, Read{Machine: s.Machines - 1, Way: TenRanges})
	}
	add := func(key string, size int64, f File) {
		if key != CrowdWarmup && !slices.Contains(s.cases(), key) {
			return
		}
		f.Object = load.Object{Key: key, Size: size, Content: payload.Content(s.Seed<<8 + uint64(len(files)))}
		f.Writer = crowdWriter
		files = append(files, f)
	}
	add(CrowdWarmup, crowdFile/10, File{Reads: everyMachine})
	if s.Old > 0 {
		add(CrowdFirst, crowdFile, File{Reads: everyMachine})
	}
	add(CrowdFresh, crowdFile, File{Reads: everyMachine})
	if s.Old > 0 {
		add(CrowdOld, crowdFile, File{Reads: everyMachine, Old: true})
		add(CrowdFreshLinked, crowdFile, File{Reads: everyMachine, Linked: true})
		add(CrowdOldLinked, crowdFile, File{Reads: everyMachine, Old: true, Linked: true})
	}
	add(CrowdOneMachine, crowdFile, File{Reads: oneMachine})
	return files
}

// callCrowds has each file read once the crowd before it has finished, so that no two meet however slow the store is.
func (p *Player) callCrowds(ctx context.Context) (err error) {
	due := p.Start
	for i, f := range p.files {
		if f.Old {
			err = p.haveRead(ctx, i, true)
		} else {
			err = p.write(ctx, i, due)
		}
		if err != nil {
			return err
		}
		time.Sleep(crowdGap)
		due = time.Now()
	}
	return nil
}

// received returns the bytes that have come in over this machine's links, or 0 if the kernel will not say.
func received() int64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	devices, _ := self.NetDev()
	delete(devices, "lo")
	return int64(devices.Total().RxBytes)
}
