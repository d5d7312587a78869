package writes

// This file derives each row's floor: the time that a store would take if it cost nothing itself, but
// acknowledged an object only once the bucket had it. The floor is a lower bound, so it leaves out
// what real designs add, such as waiting for the slowest of several trips, or for a second copy of the log.

import (
	"slices"
	"time"

	"mayfly/lab/bench/pipeline"
)

const (
	// trip is the median of the stand-in bucket's delay.
	trip = 55 * time.Millisecond
	// These are in bytes a second: one connection to the bucket, a pipeline machine's link, and MD5 on one core.
	connectionRate = 90e6
	linkRate       = 25e9 / 8
	md5Rate        = 560e6
	// segmentSize is the least that a store can send on each connection and keep to two PUTs for each part of 8 MiB,
	// which is what the goal for the bucket's fees allows.
	segmentSize = 4 << 20
)

const floorDerivation = `A floor is the time of a store that costs nothing itself. It is derived, and not measured:
- A PUT or a part takes one trip of 55 ms, and the longer of a segment of up to 4 MiB at 90 MB/s and its MD5 at 560 MB/s.
- An upload takes that for each round of the parts that its client sends at a time, and one trip for its Complete. A Create takes none.
- With early parts, each round takes only its MD5, and the last segment follows.
- No transfer is quicker than a link of 25 Gbit/s. A read takes only that, and a HEAD or a listing nothing.
- A task takes its twelve PUTs, and a pipeline the sum of its stages' slowest tasks.
- A linked bucket has its own time as the floor, so none is given.
`

func atRate(size int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

// floors works out the least times, with early parts or without.
type floors struct{ earlyParts bool }

func (floors) request(size int64) time.Duration {
	return trip + max(atRate(min(size, segmentSize), connectionRate), atRate(size, md5Rate))
}

func (f floors) write(upload pipeline.Upload, size int64) time.Duration {
	partSize, atOnce := upload.Parts(size)
	if partSize == 0 {
		return f.request(size)
	}
	// Each connection sends a part in every round. The first one sends the most.
	var parts time.Duration
	for offset := int64(0); offset < size; offset += partSize * int64(atOnce) {
		part := min(partSize, size-offset)
		if isLast := offset+partSize*int64(atOnce) >= size; f.earlyParts && !isLast {
			parts += atRate(part, md5Rate)
		} else {
			parts += f.request(part)
		}
	}
	return max(parts, atRate(size, linkRate)+trip) + trip
}

func (f floors) task(task pipeline.Task) time.Duration {
	var reads, writes time.Duration
	for _, input := range task.Inputs {
		reads += atRate(input.Size, linkRate)
	}
	for _, output := range task.Outputs {
		writes = max(writes, f.write(output.Upload, output.Size))
	}
	return reads + writes
}

func (f floors) operation(row Row, op *operation) (total time.Duration) {
	switch row.Kind {
	case Delete:
		return trip
	case Task:
		for _, s := range taskSteps() {
			if s.verb == put {
				total += f.request(s.size)
			}
		}
	case Whole:
		for _, stage := range op.pipeline.Stages {
			var slowest time.Duration
			for _, task := range stage {
				slowest = max(slowest, f.task(task))
			}
			total += slowest
		}
	case HandOff:
		total = atRate(op.object.Size, linkRate)
		fallthrough
	case Write:
		total += f.write(row.upload(op.number), op.object.Size)
	}
	return total
}

// Floor returns the median of the floors of the row's operations, in milliseconds, or 0 if the row has none.
func (p *Player) Floor(earlyParts bool) float64 {
	if p.row.Linked {
		return 0
	}
	var times []time.Duration
	for _, op := range p.operations {
		times = append(times, floors{earlyParts}.operation(p.row, op))
	}
	slices.Sort(times)
	return times[(len(times)-1)/2].Seconds() * 1000
}
