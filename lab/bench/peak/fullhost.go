package peak

// This file shows whether the slowest reads measured the store or the host.
//
// Pipelines' machines, instances and the catalog would each have cores of their own, but here they share
// the host's. A burst can fill those for a fraction of a second, which no second's mean shows.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"mayfly/lab/bench/host"
	"mayfly/lab/bench/peak/traffic"
)

const (
	// glance is about as long as a small read takes.
	glance = 50 * time.Millisecond
	// The cores are full if at most this share of their time is idle.
	idleWhenFull = 0.08
)

// watchFullness returns when each glance began in which the cores that the gateways leave were full.
func (t trial) watchFullness(ctx context.Context, start time.Time) (full []time.Duration, _ error) {
	var before host.State
	for at := t.traffic.Warmup; at <= t.traffic.End(); at += glance {
		if err := sleepUntil(ctx, start.Add(at)); err != nil {
			return nil, err
		}
		now, err := host.Look()
		if err != nil {
			return nil, err
		}
		if use := now.Since(before, t.stage.cores.others); at > t.traffic.Warmup && use.Busy+use.Stolen >= 1-idleWhenFull {
			full = append(full, at-glance)
		}
		before = now
	}
	return full, nil
}

// markFullHost notes the glances at a full host, and the operations that met one.
func (r *result) markFullHost(full []time.Duration) {
	r.HostFull = time.Duration(len(full)) * glance
	for i, record := range r.Records {
		r.Records[i].MetFullHost = slices.ContainsFunc(full, func(at time.Duration) bool { return at < record.Due+record.Wait && record.Due < at+glance })
	}
}

func printFullHost(w io.Writer, runs pool) {
	full := runs.total(func(r result) float64 { return r.HostFull.Seconds() / r.Traffic.Duration.Seconds() }) / float64(len(runs))
	if full == 0 {
		return
	}
	reads := runs.slowestFirst(traffic.Classes()[0])
	slowest := reads[:(len(reads)+99)/100]
	spared := slices.DeleteFunc(slices.Clone(slowest), func(r traffic.Record) bool { return r.MetFullHost })
	fmt.Fprintf(w, "Its cores were full for %.1f%% of the time, and for %d of the %d slowest small reads.\n", 100*full, len(slowest)-len(spared), len(slowest))
}

// slowestFirst returns the counted reads of a class.
func (p pool) slowestFirst(class traffic.Class) []traffic.Record {
	reads := p.counted(func(r traffic.Record) bool { return isRead(r) && class.Holds(r.Size) })
	slices.SortFunc(reads, func(a, b traffic.Record) int { return cmp.Compare(b.Wait, a.Wait) })
	return reads
}
