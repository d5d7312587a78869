package daysim

import (
	"time"

	"mayfly/lab/bench/daysim/bill"
)

const (
	// billedGB is the size that instances are billed at, whatever size they are given.
	billedGB = 1.5
	// peakLevel is the share of the peak's load from which a minute counts as the peak in the bill.
	peakLevel = 0.95
)

// requests counts what the clients ask, and what that puts in the log.
type requests struct{ objects, stripes, writes, reads, commits int64 }

func (w *world) countUpload(o *object) {
	r := &w.meter.requests
	r.objects++
	r.stripes += int64(len(o.stripes))
	if w.PartSize == 0 || o.size <= int64(w.PartSize) {
		r.writes++
		r.commits++
		return
	}
	// An upload is created and completed, and each part is staged and then settled.
	parts := pieces(o.size, int64(w.PartSize))
	r.writes += 2 + parts
	r.commits += 2 + 2*parts
}

func (w *world) countDownload(o *object) {
	w.meter.requests.reads++ // the only GET, or the HEAD that comes before the ranges
	if w.RangeSize > 0 {
		w.meter.requests.reads += pieces(o.size, int64(w.RangeSize))
	}
}

func pieces(size, each int64) int64 { return (size + each - 1) / each }

// recordMinute notes what was used since it was last called, multiplied up to Larkspur's full size.
func (w *world) recordMinute() {
	m := w.meter
	total := bill.Usage{
		ReadGB: float64(sum(m.read)) / 1e9, WrittenGB: float64(m.written) / 1e9, MissedGB: float64(sum(m.missed)) / 1e9,
		Objects: float64(m.requests.objects), Stripes: float64(m.requests.stripes), Commits: float64(m.requests.commits),
		ClientWrites: float64(m.requests.writes), ClientReads: float64(m.requests.reads),
		InstanceGBSeconds: m.awake.Seconds() * billedGB,
		Calls:             float64(m.invocations.Total - m.refused.Total), RefusedCalls: float64(m.refused.Total),
		SegmentPuts: float64(m.puts.Total), MissGets: float64(m.gets.Total - m.recoveryGets.Total), RecoveryGets: float64(m.recoveryGets.Total),
	}
	minute := bill.Minute{Usage: bill.Usage{Seconds: time.Minute.Seconds()}, AtPeak: w.level() >= peakLevel}
	minute.Add(total, 1/w.Scale)
	minute.Add(m.billed, -1/w.Scale)
	m.billed = total
	m.minutes = append(m.minutes, minute)
}
