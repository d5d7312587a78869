package peak

// This file scales the bucket's requests from a share of the peak to the whole.

import (
	"fmt"

	"mayfly/lab/bench/daysim/bill"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/cluster/labapi"
)

// requests are those of one second at the whole peak.
type requests struct {
	segmentPuts, heads, gets, lists float64
	logPuts, logGets                float64
	// logFactor is by how much the log's were multiplied, and writeFactor by how much the segments' were.
	logFactor, writeFactor float64
}

func (p pool) requests() requests {
	seconds := p.total(func(r result) float64 { return r.Traffic.Duration.Seconds() })
	rate := func(of func(labapi.BackingStats) int64) float64 {
		return grown(p, func(s labapi.Stats) int64 { return of(s.Backing) }) / seconds
	}
	// What writes cause is scaled by the bytes written, because slow uploads push
	// some of a short run's reads beyond its end, which would overstate it.
	byWrites := traffic.WriteRate / 1e9 * seconds / p.total(result.writtenGB)
	// There is one log, whose entries hold more commands when it is busy. So its requests grow only up to its budget.
	logPuts := rate(func(s labapi.BackingStats) int64 { return s.LogPuts })
	byLog := min(byWrites, max(1, bill.BusyLogPuts/logPuts))
	return requests{
		segmentPuts: byWrites * rate(func(s labapi.BackingStats) int64 { return s.PutRequests - s.LogPuts }),
		heads:       byWrites * rate(func(s labapi.BackingStats) int64 { return s.Heads }),
		gets:        p.perGB(seconds) * peakGBPerSecond * rate(func(s labapi.BackingStats) int64 { return s.GetRequests - s.LogGets - s.Heads }),
		lists:       byWrites * rate(func(s labapi.BackingStats) int64 { return s.ListRequests }),
		logPuts:     byLog * logPuts,
		logGets:     byLog * rate(func(s labapi.BackingStats) int64 { return s.LogGets }),
		logFactor:   byLog, writeFactor: byWrites,
	}
}

// String gives each kind's dollars an hour.
func (r requests) String() string {
	hourly := func(puts, gets, lists float64) float64 { return 3600 * bill.RequestFees(puts, gets, lists) }
	log := hourly(r.logPuts, r.logGets, 0)
	return fmt.Sprintf("segments %.1f, HEADs %.1f, GETs %.1f, LISTs %.1f, the log %.1f at its cap (%.1f if scaled like the rest)",
		hourly(r.segmentPuts, 0, 0), hourly(0, r.heads, 0), hourly(0, r.gets, 0), hourly(0, 0, r.lists), log, log/r.logFactor*r.writeFactor)
}
