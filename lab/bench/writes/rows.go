// Package writes times what a pipeline waits for when it writes: single PUTs, deletes, uploads in
// parts, the hand-off to a reader, the small files around a workflow's task, and whole workflows.
//
// A row's sizes and starting times depend only on the seed, so every store meets the same ones.
// Everything that is written is also read back and checked, outside the measured time.
package writes

import (
	"fmt"
	"math"
	"slices"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/pipeline"
)

const (
	kB = 1000
	mb = 1000 * kB
)

// Kind is what one operation of a row does.
type Kind int

const (
	// Write uploads one object.
	Write Kind = iota
	// Delete removes an object that was written beforehand.
	Delete
	// HandOff uploads one object, and reads it at once from another machine.
	HandOff
	// Task makes the requests of one Nextflow task, one after another.
	Task
	// Whole plays one workflow, from its first write to its last read.
	Whole
)

// Row is one kind of operation, repeated.
type Row struct {
	Name string
	Kind Kind
	// Uploads are the ways of writing, which take turns.
	Uploads []pipeline.Upload
	// Reader is how a hand-off or a workflow is read.
	Reader load.Shape
	// TestData gives a workflow the sizes of nf-core's test data.
	TestData bool
	// Least and Most bound the sizes, whose logarithms are evenly spaced.
	Least, Most int64
	// Rate is operations a second. They begin at random times, however slow the store is.
	Rate float64
	// Clients, if set, closes the loop: so many clients each begin an operation when their last has ended.
	// Rate then only sets the number of operations.
	Clients int
	// Linked sends the operations to a linked bucket.
	Linked bool
	// Goal is the highest ratio of the median to the bare bucket's, or 0 if none is set. A linked
	// row's goal is a difference, so the report works out its ratio.
	Goal float64
	// EarlyGoal takes the place of Goal with early parts, if it is set.
	EarlyGoal float64
}

// The rows of uploads by the CLI, from which the peak's fees are derived.
const (
	smallUploads = "cli.32MB"
	largeUploads = "cli.large"
)

// Rows returns every row. There is a row of tasks for each of the given numbers a second.
func Rows(taskRates ...float64) []Row {
	write := func(name string, upload pipeline.Upload, least, most int64, rate, goal float64) Row {
		return Row{Name: name, Uploads: []pipeline.Upload{upload}, Least: least, Most: most, Rate: rate, Goal: goal}
	}
	put := func(name string, size int64, rate, goal float64) Row {
		return write(name, pipeline.SinglePut, size, size, rate, goal)
	}
	linked := func(row Row) Row {
		row.Linked = true
		return row
	}
	handOff := func(name string, reader load.Shape, goal float64) Row {
		uploads := []pipeline.Upload{pipeline.SinglePut, pipeline.CLI, pipeline.Htslib}
		return Row{Name: name, Kind: HandOff, Uploads: uploads, Reader: reader, Least: 10 * mb, Most: 64 * mb, Rate: 9, Goal: goal}
	}
	whole := func(name string, upload pipeline.Upload, reader load.Shape, goal, earlyGoal float64) Row {
		return Row{Name: name, Kind: Whole, Uploads: []pipeline.Upload{upload}, Reader: reader, Rate: 3, Clients: 2, Goal: goal, EarlyGoal: earlyGoal}
	}
	deletes := put("delete", 12*kB, 34, 1.35)
	deletes.Kind = Delete
	htslib := write("htslib", pipeline.Htslib, 10*mb, 64*mb, 6, 0.9)
	htslib.EarlyGoal = 0.35
	large := write(largeUploads, pipeline.CLI, 256*mb, 2000*mb, 1, 0.9)
	large.Clients = 1 // so that huge files do not share the cores
	large.EarlyGoal = 0.5
	testData := whole("whole.tests", pipeline.CRT, pipeline.AsTheCRT(), 0, 0)
	testData.TestData = true
	var tasks []Row
	for _, rate := range taskRates {
		tasks = append(tasks, Row{Name: fmt.Sprint("task.", rate), Kind: Task, Rate: rate, Goal: 0.6})
	}
	return slices.Concat([]Row{
		put("put.1kB", kB, 34, 1.35),
		deletes,
		put("put.12kB", 12*kB, 34, 1.4),
		put("put.1MB", mb, 34, 1.15),
		put("put.10MB", 10*mb, 10, 0.7),
		write(smallUploads, pipeline.CLI, 32*mb, 32*mb, 6, 0.8),
		large,
		htslib,
		linked(put("linked.1kB", kB, 34, 0)),
		linked(put("linked.10MB", 10*mb, 10, 0)),
		linked(write("linked.cli", pipeline.CLI, 10*mb, 64*mb, 6, 0)),
		handOff("handoff.x1", load.Shape{Streams: 1}, 0.45),
		handOff("handoff.cli", load.AsTheCLI(), 0),
		whole("whole.s5cmd", pipeline.S5cmd, pipeline.AsS5cmd(), 0.35, 0.3),
		whole("whole.crt", pipeline.CRT, pipeline.AsTheCRT(), 0.6, 0.55),
		whole("whole.ranges", pipeline.CRT, pipeline.AllRangesAtOnce(), 0.75, 0.7),
		testData,
	}, tasks)
}

// WarmUp returns a row that is played briefly on a new cluster, and not reported. It opens connections, and wakes instances.
func WarmUp() Row {
	return Row{Name: "warming up", Kind: HandOff, Uploads: []pipeline.Upload{pipeline.SinglePut, pipeline.CLI}, Reader: load.AsTheCLI(), Least: kB, Most: 32 * mb, Rate: 60}
}

// count returns how many operations the row begins in the given time.
func (r Row) count(duration time.Duration) int {
	return max(1, int(math.Round(r.Rate*duration.Seconds())))
}

// size returns the size of operation i of so many.
func (r Row) size(i, count int) int64 {
	if r.Least == r.Most {
		return r.Least
	}
	position := (float64(i) + 0.5) / float64(count)
	return int64(float64(r.Least) * math.Pow(float64(r.Most)/float64(r.Least), position))
}

// upload returns the way in which operation i writes.
func (r Row) upload(i int) pipeline.Upload { return r.Uploads[i%len(r.Uploads)] }
