package peak

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"mayfly/lab/bench/peak/traffic"
)

// result is what some or all of a run's machines recorded. It is kept as JSON.
type result struct {
	Traffic traffic.Settings
	Slow    int
	// Played lists the machines whose records these are.
	Played  []int
	Records []traffic.Record
	// Setup and Usage are known only if the run was on one machine.
	Setup *Setup `json:",omitempty"`
	Usage *usage `json:",omitempty"`
}

func (r result) save(file string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(file, text, 0o644)
}

// merge reads the files of one run. It fails unless they hold every machine's records once.
func merge(files ...string) (whole result, err error) {
	for i, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return whole, err
		}
		var part result
		if err := json.Unmarshal(text, &part); err != nil {
			return whole, fmt.Errorf("%s: %w", file, err)
		}
		if i == 0 {
			whole = part
			continue
		}
		if part.Traffic != whole.Traffic || part.Slow != whole.Slow {
			return whole, fmt.Errorf("%s and %s are of different runs", files[0], file)
		}
		whole.Played = append(whole.Played, part.Played...)
		whole.Records = append(whole.Records, part.Records...)
	}
	slices.Sort(whole.Played)
	if len(whole.Played) != whole.Traffic.Machines || len(slices.Compact(slices.Clone(whole.Played))) != whole.Traffic.Machines {
		return whole, fmt.Errorf("the run had %d machines, but these records are of %v", whole.Traffic.Machines, whole.Played)
	}
	return whole, nil
}

// counted returns the operations that were due after the warm-up and before the end, and that keep accepts.
func (r result) counted(keep func(traffic.Record) bool) (records []traffic.Record) {
	for _, record := range r.Records {
		if r.Traffic.Warmup <= record.Due && record.Due < r.Traffic.End() && keep(record) {
			records = append(records, record)
		}
	}
	return records
}

// movedGB returns what was read and written between the warm-up and the end. An operation that
// straddles either counts in proportion.
func (r result) movedGB() (read, written float64) {
	for _, record := range r.Records {
		inside := min(record.Due+record.Wait, r.Traffic.End()) - max(record.Due, r.Traffic.Warmup)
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
