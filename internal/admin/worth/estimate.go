package worth

// This file estimates what one client's requests for one file would have taken on plain S3.
//
// There, a request waits for the bucket's latency, and then moves its bytes at the speed of one connection. A client
// has as many under way at once as it had here. But it cannot go faster than it takes or sends bytes itself, which shows in
// how long Mayfly waited for it. So a run of requests takes the longer of two times: the bucket's, and the client's.
//
// For example, the AWS CLI reads 160 MB in 20 ranges, ten at once. At 55 ms and 90 MB/s that is two rounds of 148 ms,
// and a little more for the unluckiest connection. But if Mayfly waited 600 ms for the CLI, the estimate is 655 ms.
//
// The bucket's figures are measured only when somebody asks for a report. So what is kept is the shape of the work,
// and the usual figures below serve only to tell which connection would finish last. See journal/report.md.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"mayfly/internal/timing"
)

// Bucket is how quick plain S3 is.
type Bucket struct {
	LatencyMs float64 `json:"latency_ms"`       // the mean, to the first byte
	Speed     float64 `json:"bytes_per_second"` // of one connection
	// These are false where the figure is only the usual one.
	LatencyMeasured bool `json:"latency_measured"`
	SpeedMeasured   bool `json:"speed_measured"`
}

var usualBucket = Bucket{LatencyMs: 55, Speed: 90e6}

const (
	// latencySpread is how far a request's latency may lie from the mean, as a share of that.
	latencySpread = 0.45
	// ownPause is the longest gap in which a client that sends several requests at once is taken to be busy with the same file.
	ownPause = 0.25
	// usualLanes is how many requests the AWS CLI and most SDKs have under way for one file.
	usualLanes = 10
	// A client that has all its connections in use for atLimit of the time has no more.
	atLimit = 0.25
	// When an answer has been sent, up to socketBuffers of it are still to be taken by the client, at about drainSpeed.
	socketBuffers, drainSpeed = 8 << 20, 400e6
	// mostLanes is more requests at once than any client's link has use for.
	mostLanes = 256
)

// Shape is a sum of runs of requests.
type Shape struct {
	Runs float64
	// These are of the connection that would finish last: how long after the first it begins, its latencies, and what it moves.
	Delay, Rounds, Bytes float64
	ClientSeconds        float64
}

func (s Shape) plus(t Shape, weight float64) Shape {
	return Shape{
		s.Runs + weight*t.Runs, s.Delay + weight*t.Delay, s.Rounds + weight*t.Rounds, s.Bytes + weight*t.Bytes, s.ClientSeconds + weight*t.ClientSeconds,
	}
}

func (s Shape) bucketSeconds(b Bucket) float64 {
	return s.Delay + s.Rounds*b.LatencyMs/1000 + s.Bytes/b.Speed
}
func (s Shape) clientSeconds(b Bucket) float64 { return s.Runs*b.LatencyMs/1000 + s.ClientSeconds }

// Wait is what clients waited, and the shape of their work.
type Wait struct {
	Seconds float64
	// Shapes are apart by how the client's time compares with the bucket's, since the longer of two sums is not the sum of the longer.
	Shapes [3]Shape
}

func (w Wait) plus(v Wait, weight float64) Wait {
	w.Seconds += weight * v.Seconds
	for i := range w.Shapes {
		w.Shapes[i] = w.Shapes[i].plus(v.Shapes[i], weight)
	}
	return w
}

// On is the estimate, in seconds.
func (w Wait) On(b Bucket) (seconds float64) {
	for _, s := range w.Shapes {
		seconds += max(s.bucketSeconds(b), s.clientSeconds(b))
	}
	return seconds
}

func (w *Wait) addRun(waited float64, s Shape) {
	class := 1
	if ratio := s.clientSeconds(usualBucket) / s.bucketSeconds(usualBucket); ratio >= 1 {
		class = 2
	} else if ratio < 0.4 {
		class = 0
	}
	w.Seconds += waited
	w.Shapes[class] = w.Shapes[class].plus(s, 1)
}

// interval is in seconds.
type interval struct{ from, to float64 }

// call is one request.
type call struct {
	interval
	client interval // the part in which the node waited for the client
	bytes  float64
	piece  int64
	port   uint16
	isRead bool
}

// callOf counts time from an origin in Unix microseconds. A client takes an answer last, and sends a body first.
func callOf(r timing.Request, origin int64) call {
	from := float64(r.Start-origin) / float64(time.Second/time.Microsecond)
	to, own := from+r.Took.Seconds(), min(r.ClientTook, r.Took).Seconds()
	c := call{interval{from, to}, interval{to - own, to}, float64(r.Bytes), r.Piece, r.Port, r.Kind == timing.Read}
	if r.Kind == timing.Write {
		c.client = interval{from, from + own}
	}
	return c
}

// waitOfOne is for a request that stands alone.
func waitOfOne(r timing.Request) (w Wait) {
	if r.Kind == timing.Refused {
		return Wait{Seconds: r.Took.Seconds()}
	}
	w.addRun(r.Took.Seconds(), Shape{Runs: 1, Rounds: 1, Bytes: float64(r.Bytes), ClientSeconds: min(r.ClientTook, r.Took).Seconds()})
	return w
}

// waitOfFile is for one machine's ranges or parts of one file. Several tasks may read it at once, and then each asks for the
// same pieces. So the first request for a piece is taken to be one task's, the second another's, and so on. It sorts calls.
func waitOfFile(calls []call) (w Wait) {
	slices.SortFunc(calls, func(a, b call) int { return cmp.Compare(a.from, b.from) })
	var tasks [][]call
	asked := map[int64]int{}
	for _, c := range calls {
		task := asked[c.piece]
		asked[c.piece]++
		if task == len(tasks) {
			tasks = append(tasks, nil)
		}
		tasks[task] = append(tasks[task], c)
	}
	for _, task := range tasks {
		w.addTask(task)
	}
	return w
}

func (w *Wait) addTask(calls []call) {
	lanes, pause := lanesOf(calls), 0.0
	if lanes > 1 {
		pause = ownPause
	}
	for len(calls) > 0 {
		n, end := 1, calls[0].to
		for ; n < len(calls) && calls[n].from < end+pause; n++ {
			end = max(end, calls[n].to)
		}
		run, waited := calls[:n], end-calls[0].from
		s := lastLane(run, lanes)
		var requests, client []interval
		for _, c := range run {
			requests, client = append(requests, c.interval), append(client, c.client)
		}
		s.ClientSeconds = waited - covered(requests) + covered(client) // it was busy whenever it did not wait for Mayfly alone
		w.addRun(waited, s)
		calls = calls[n:]
	}
}

// lanesOf returns how many requests a client would have under way on plain S3. The calls are in order of their start.
//
// Mayfly may answer a range before the client has sent the next, so few requests overlap. Its connections still do, from
// their first use to their last. And unless it often used them all at once, it would open more for a slower server.
func lanesOf(calls []call) int {
	var requests, connections []interval
	byPort := map[uint16]int{}
	for _, c := range calls {
		requests = append(requests, c.interval)
		inUse := interval{c.from, c.to + min(c.bytes, socketBuffers)/drainSpeed}
		if c.port == 0 || !c.isRead {
			inUse = c.interval
		}
		if i, used := byPort[c.port]; used && c.port != 0 {
			connections[i].to = max(connections[i].to, inUse.to)
		} else {
			byPort[c.port] = len(connections)
			connections = append(connections, inUse)
		}
	}
	lanes := max(1, len(timeAtDepth(connections))-1)
	depths := timeAtDepth(requests)
	if reached := len(depths) > lanes && depths[lanes] >= atLimit*(depths[0]+covered(requests)); lanes > 1 && !reached {
		lanes = max(lanes, usualLanes)
	}
	return min(lanes, mostLanes)
}

// timeAtDepth returns for how long exactly so many of the intervals overlap. Gaps count at 0, each as ownPause at most.
func timeAtDepth(intervals []interval) []float64 {
	var starts, ends []float64
	for _, i := range intervals {
		if i.from < i.to {
			starts, ends = append(starts, i.from), append(ends, i.to)
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	seconds, depth, at := []float64{0}, 0, math.Inf(1)
	for len(ends) > 0 {
		next, step := ends[0], -1
		if len(starts) > 0 && starts[0] < next {
			next, step, starts = starts[0], 1, starts[1:]
		} else {
			ends = ends[1:]
		}
		if depth == 0 {
			seconds[0] += min(max(0, next-at), ownPause)
		} else {
			seconds[depth] += next - at
		}
		if at, depth = next, depth+step; depth == len(seconds) {
			seconds = append(seconds, 0)
		}
	}
	return seconds
}

// covered is the time within one or more of the intervals.
func covered(intervals []interval) (seconds float64) {
	for _, s := range timeAtDepth(intervals)[1:] {
		seconds += s
	}
	return seconds
}

// lastLane opens connections at the client's own pace, gives each further call to the one that is free first,
// and returns the one that finishes last.
func lastLane(calls []call, lanes int) Shape {
	all := make([]Shape, min(lanes, len(calls)))
	sooner := func(a, b Shape) int { return cmp.Compare(a.bucketSeconds(usualBucket), b.bucketSeconds(usualBucket)) }
	for i, c := range calls {
		// Steps of the golden ratio cover the latencies evenly, and the first is the mean.
		_, draw := math.Modf(0.5 + float64(i)*math.Phi)
		free := &all[slices.Index(all, slices.MinFunc(all, sooner))]
		if i < len(all) {
			free = &all[i]
			free.Delay = c.from - calls[0].from
		}
		free.Rounds += 1 + latencySpread*(2*draw-1)
		free.Bytes += c.bytes
	}
	last := slices.MaxFunc(all, sooner)
	last.Runs = 1
	return last
}
