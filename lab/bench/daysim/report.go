package daysim

import (
	"fmt"
	"io"
	"runtime"
	"text/tabwriter"
	"time"

	"mayfly/internal/fleet"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
	"mayfly/lab/bench/daysim/bill"
)

// The platform's limits.
const (
	callsPerInstance = 10 // a second, for each unit of the account's concurrency
	prefixPuts       = 3500
	prefixGets       = 5500
)

// rate counts events, and remembers the busiest second.
type rate struct {
	Total, Peak      int64
	second, inSecond int64
}

func (r *rate) add(now time.Duration, n int) {
	if second := int64(now / time.Second); second != r.second {
		r.second = second
		r.inSecond = 0
	}
	r.Total += int64(n)
	r.inSecond += int64(n)
	r.Peak = max(r.Peak, r.inSecond)
}

// meter is what is counted as the day goes.
type meter struct {
	read, missed                                           [readKinds]int64
	stagesRead, stagesMissed                               [3]int64 // by class
	written, killed                                        int64
	invocations, refused, upkeep, puts, gets, recoveryGets rate
	awake                                                  time.Duration

	requests requests
	minutes  []bill.Minute
	billed   bill.Usage // the sum of the minutes, at the scale played

	hours           []Hour
	before, soFar   struct{ read, missed, written int64 } // this hour, and the last sample
	instanceMinutes int
	degradedMinutes int
	peakStripes     int // in one shard
	peakBytes       int64
}

func (m *meter) invoke(now time.Duration, c caller, n int) {
	m.invocations.add(now, n)
	if c.upkeep {
		m.upkeep.add(now, n)
	}
}

// countRead counts bytes of a download, of which some came from the bucket.
func (m *meter) countRead(d *download, bytes, missed int64) {
	m.read[d.kind] += bytes
	m.missed[d.kind] += missed
	for i, c := range classes() {
		if c.size == d.size && d.kind == stageRead {
			m.stagesRead[i] += bytes
			m.stagesMissed[i] += missed
		}
	}
}

// Report is what happened in a simulated day.
type Report struct {
	Hours []Hour

	WrittenTB, ReadTB, PeakMemoryTB float64
	// Percentages of the bytes read that came from memory.
	FromMemory, StagesFromMemory, ReferencesFromMemory float64
	// StagesBySize is StagesFromMemory for objects of 10 MB, 100 MB and 2 GB.
	StagesBySize [3]float64

	InstanceHours float64
	Killed        int64
	// DegradedMinutes is how long over 5 % of the stripes were short of a chunk.
	DegradedMinutes int
	// Requests in all, and in the busiest second. Invocations include those Refused
	// for finding their instance awake, which count against the limit but are not billed.
	Invocations, Refused, Upkeep, Puts, Gets, RecoveryGets rate
	InvocationLimit                                        int
	// DirectoryMB is the memory of the largest shard's directory.
	DirectoryMB float64

	// GBSecondsPerGB and CallsPerGB are the model's own, for each GB read or written. The Bill
	// corrects them by the model's known error.
	GBSecondsPerGB, CallsPerGB float64
	Bill                       bill.Bill
}

// Hour is one row of the day's timeline.
type Hour struct {
	WriteGBs, ReadGBs, FromMemory float64 // means
	Instances, Degraded           int     // the most at any whole minute
}

// sample runs once a minute.
func (w *world) sample() {
	m := w.meter
	if int((w.now-1)/time.Hour) == len(m.hours) {
		m.hours = append(m.hours, Hour{})
		m.before = m.soFar
	}
	m.soFar.read, m.soFar.missed, m.soFar.written = sum(m.read), sum(m.missed), m.written
	alive, stripes, degraded, bytes := 0, 0, 0, int64(0)
	for slot := range w.instances {
		if w.living(wire.Slot(slot)) != nil {
			alive++
		}
	}
	for _, p := range w.pools {
		s := p.Snapshot(w.now)
		stripes += s.Stripes
		degraded += s.Degraded
		bytes += s.ObjectBytes
		m.peakStripes = max(m.peakStripes, s.Stripes)
	}
	if degraded > stripes/20 {
		m.degradedMinutes++
	}
	m.instanceMinutes += alive
	m.peakBytes = max(m.peakBytes, bytes)
	h := &m.hours[len(m.hours)-1]
	seconds, read := ((w.now-1)%time.Hour + 1).Seconds(), m.soFar.read-m.before.read
	*h = Hour{
		WriteGBs: float64(m.written-m.before.written) / 1e9 / seconds, ReadGBs: float64(read) / 1e9 / seconds,
		FromMemory: share(read, m.soFar.missed-m.before.missed), Instances: max(h.Instances, alive), Degraded: max(h.Degraded, degraded),
	}
}

func sum(bytes [readKinds]int64) int64 {
	return bytes[stageRead] + bytes[referenceRead] + bytes[scanRead]
}

func share(read, missed int64) float64 { return 100 - 100*float64(missed)/float64(max(read, 1)) }

func (w *world) report() *Report {
	m := w.meter
	movedGB := float64(max(1, m.written+sum(m.read))) / 1e9
	r := &Report{
		Hours: m.hours, WrittenTB: float64(m.written) / 1e12, ReadTB: float64(sum(m.read)) / 1e12, PeakMemoryTB: float64(m.peakBytes) / 1e12,
		FromMemory:           share(sum(m.read), sum(m.missed)),
		StagesFromMemory:     share(m.read[stageRead], m.missed[stageRead]),
		ReferencesFromMemory: share(m.read[referenceRead], m.missed[referenceRead]),
		InstanceHours:        float64(m.instanceMinutes) / 60, Killed: m.killed, DegradedMinutes: m.degradedMinutes,
		Invocations: m.invocations, Refused: m.refused, Upkeep: m.upkeep, Puts: m.puts, Gets: m.gets, RecoveryGets: m.recoveryGets,
		InvocationLimit: callsPerInstance * w.MaxInstances,
		GBSecondsPerGB:  m.billed.InstanceGBSeconds / movedGB, CallsPerGB: m.billed.Calls / movedGB,
		Bill: w.Terms.Price(m.minutes),
	}
	for i := range r.StagesBySize {
		r.StagesBySize[i] = share(m.stagesRead[i], m.stagesMissed[i])
	}
	r.DirectoryMB = directoryBytes(w.fleet.Shard(0), m.peakStripes) / 1e6
	return r
}

// directoryBytes weighs a pool that holds so many stripes.
func directoryBytes(cfg pool.Config, stripes int) float64 {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	before := heap()
	cfg.Floor = cfg.Slots
	p := pool.New(cfg, wire.Generation{Epoch: 1}, pool.Handoff{}, 0)
	for i := range stripes {
		for _, a := range p.Actions() {
			p.Done(0, a, pool.Result{Boot: 1, Capacity: 1 << 40})
		}
		p.Place(0, stripe.Stripe{ID: stripe.ID{Attempt: uint64(i)}, Size: 10e6, Data: dataColumns}, fleet.Written, false)
	}
	defer runtime.KeepAlive(p)
	return heap() - before
}

// Print writes the report as tables.
func (r *Report) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "hour\twritten GB/s\tread GB/s\tfrom memory %\tinstances\tdegraded stripes")
	for i, h := range r.Hours {
		fmt.Fprintf(w, "%d\t%.2f\t%.2f\t%.2f\t%d\t%d\n", i, h.WriteGBs, h.ReadGBs, h.FromMemory, h.Instances, h.Degraded)
	}
	fmt.Fprintf(w, "\nTraffic\t%.1f TB written, %.1f TB read; at most %.2f TB in memory\n", r.WrittenTB, r.ReadTB, r.PeakMemoryTB)
	fmt.Fprintf(w, "From memory\t%.2f %% of all bytes: %.2f %% of stages' reads, %.2f %% of references\n", r.FromMemory, r.StagesFromMemory, r.ReferencesFromMemory)
	fmt.Fprintf(w, "By size\t%.2f %% of stages' reads of 10 MB, %.2f %% of 100 MB, %.2f %% of 2 GB\n", r.StagesBySize[0], r.StagesBySize[1], r.StagesBySize[2])
	fmt.Fprintf(w, "Instances\t%.0f instance-hours, %d killed; over 5 %% of stripes degraded for %d minutes\n", r.InstanceHours, r.Killed, r.DegradedMinutes)
	fmt.Fprintf(w, "Invocations\t%d in the busiest second (refused alone: %d; probes and recovery alone: %d); the limit is %d\n", r.Invocations.Peak, r.Refused.Peak, r.Upkeep.Peak, r.InvocationLimit)
	fmt.Fprintf(w, "Bucket writes\t%d in the busiest second; one prefix takes %d\n", r.Puts.Peak, prefixPuts)
	fmt.Fprintf(w, "Bucket reads\t%d in the busiest second (recovery alone: %d); one prefix takes %d\n", r.Gets.Peak, r.RecoveryGets.Peak, prefixGets)
	fmt.Fprintf(w, "Directory\t%.1f MB of a gateway's memory for each shard that it owns\n", r.DirectoryMB)
	fmt.Fprintf(w, "For each GB\t%.1f GB-seconds and %.0f calls, before the model's error\n", r.GBSecondsPerGB, r.CallsPerGB)
	if err := w.Flush(); err != nil {
		return err
	}
	return r.Bill.Print(out)
}
