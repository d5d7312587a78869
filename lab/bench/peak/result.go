package peak

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"time"

	"mayfly/lab/bench/outfile"
	"mayfly/lab/bench/peak/traffic"
)

// result is what some or all of a run's machines recorded. It is kept as JSON.
type result struct {
	Traffic traffic.Settings
	Slow    int
	// Start is when the run began, on the slowed clock.
	Start time.Time `json:",omitzero"`
	// Played lists the machines whose records these are.
	Played  []int
	Records []traffic.Record
	// Setup and Usage are unknown to peak-load.
	Setup *Setup `json:",omitempty"`
	Usage *usage `json:",omitempty"`
	// Watched is the part of the duration that Usage covers, on separate machines.
	Watched time.Duration `json:",omitempty"`
	// Timeline takes the place of Usage for a crowd.
	Timeline []moment `json:",omitempty"`
	// HostFull is for how long the cores that the gateways leave were full.
	HostFull time.Duration `json:",omitempty"`
	// Drops is the packets that were lost on their way to pipelines, in the whole run.
	Drops float64 `json:",omitempty"`
}

func (r result) save(file string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	out, err := outfile.Create(file)
	if err != nil {
		return err
	}
	_, err = out.Write(text)
	return errors.Join(err, out.Close())
}

func readResult(file string) (r result, err error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return r, err
	}
	if err := json.Unmarshal(text, &r); err != nil {
		return r, fmt.Errorf("%s: %w", file, err)
	}
	return r, nil
}

// pool is runs that differ only in their seeds.
type pool []result

// readPool merges the files of each seed. It fails unless they hold every machine's records once.
func readPool(files []string) (runs pool, err error) {
	for _, file := range files {
		part, err := readResult(file)
		if err != nil {
			return nil, err
		}
		if len(runs) > 0 && !runs[0].poolsWith(part) {
			return nil, fmt.Errorf("%s and %s differ in more than their seeds", files[0], file)
		}
		i := slices.IndexFunc(runs, func(r result) bool { return r.Traffic == part.Traffic })
		if i < 0 {
			runs = append(runs, part)
			continue
		}
		runs[i].Played = append(runs[i].Played, part.Played...)
		runs[i].Records = append(runs[i].Records, part.Records...)
		if part.Usage != nil {
			runs[i].Usage.add(part.Usage)
		}
	}
	for _, r := range runs {
		slices.Sort(r.Played)
		if len(r.Played) != r.Traffic.Machines || len(slices.Compact(slices.Clone(r.Played))) != r.Traffic.Machines {
			return nil, fmt.Errorf("the run of seed %d had %d machines, but its records are of %v", r.Traffic.Seed, r.Traffic.Machines, r.Played)
		}
	}
	return runs, nil
}

func (r result) poolsWith(other result) bool {
	other.Traffic.Seed = r.Traffic.Seed
	return r.Traffic == other.Traffic && r.Slow == other.Slow && reflect.DeepEqual(r.Setup, other.Setup)
}

// until cuts the runs' duration short, unless it is given 0.
func (p pool) until(duration time.Duration) pool {
	p = slices.Clone(p)
	for i := range p {
		p[i].Traffic.Duration = cmp.Or(duration, p[i].Traffic.Duration)
	}
	return p
}

// total adds up a figure over the runs.
func (p pool) total(of func(result) float64) (sum float64) {
	for _, r := range p {
		sum += of(r)
	}
	return sum
}

// counted returns the operations that were due after the warm-up and before the end, and that keep accepts.
func (p pool) counted(keep func(traffic.Record) bool) (records []traffic.Record) {
	for _, r := range p {
		for _, record := range r.Records {
			if r.Traffic.Warmup <= record.Due && record.Due < r.Traffic.End() && keep(record) {
				records = append(records, record)
			}
		}
	}
	return records
}

// waits are those of the counted operations that succeeded, and that keep accepts.
func (p pool) waits(keep func(traffic.Record) bool) times {
	records := p.counted(func(r traffic.Record) bool { return r.Error == "" && keep(r) })
	return sorted(records, func(r traffic.Record) time.Duration { return r.Wait })
}

// fewestSmallReads returns how many small reads there are in the way that has fewest.
func (p pool) fewestSmallReads() int {
	fewest := math.MaxInt
	for _, way := range traffic.ReadWays() {
		fewest = min(fewest, len(p.waits(ofKind(traffic.Classes()[0], way))))
	}
	return fewest
}

// handOffs returns the runs with only the reads that followed their file's upload at once, each with
// the upload's wait added to its own. That is the time from the first byte written to the last byte read.
func (p pool) handOffs() (runs pool) {
	for _, run := range p {
		uploads := map[string]time.Duration{}
		for _, r := range run.Records {
			if !isRead(r) {
				uploads[r.Key] = r.Wait
			}
		}
		var handOffs []traffic.Record
		for _, r := range run.Records {
			if isRead(r) && !r.Old && r.Lag == 0 {
				r.Wait += uploads[r.Key]
				handOffs = append(handOffs, r)
			}
		}
		run.Records = handOffs
		runs = append(runs, run)
	}
	return runs
}

// withheld is the share of the cores that a hypervisor withheld, or 0 if that is not known.
func (r result) withheld() float64 {
	if r.Usage == nil {
		return 0
	}
	return r.Usage.Host.Stolen
}

func (r result) readGB() float64 {
	read, _ := r.movedGB(r.Traffic.Warmup, r.Traffic.End())
	return read
}

func (r result) writtenGB() float64 {
	_, written := r.movedGB(r.Traffic.Warmup, r.Traffic.End())
	return written
}

// movedGB returns what was read and written between two times. An operation that straddles either counts in proportion.
func (r result) movedGB(from, to time.Duration) (read, written float64) {
	for _, record := range r.Records {
		inside := min(record.Due+record.Wait, to) - max(record.Due, from)
		if inside <= 0 || record.Error != "" {
			continue
		}
		gb := float64(record.Size) / 1e9 * inside.Seconds() / record.Wait.Seconds()
		if isRead(record) {
			read += gb
		} else {
			written += gb
		}
	}
	return read, written
}

func isRead(r traffic.Record) bool { return r.Way != traffic.Upload }
