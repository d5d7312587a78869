// Package writes times what a pipeline waits for when it writes: single PUTs, deletes, uploads in
// parts, the hand-off to a reader, and the small files around a workflow's task.
//
// A row's sizes and starting times depend only on the seed, so every store meets the same ones.
// Everything that is written is also read back and checked, outside the measured time.
package writes

import (
	"math"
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
)

// Row is one kind of operation, repeated.
type Row struct {
	Name string
	Kind Kind
	// Uploads are the ways of writing, which take turns.
	Uploads []pipeline.Upload
	// Reader is how a hand-off is read.
	Reader load.Shape
	// Least and Most bound the sizes, whose logarithms are evenly spaced.
	Least, Most int64
	// Rate is operations a second. They begin at random times, however slow the store is.
	Rate float64
	// Alone makes each operation wait for the one before, so that huge files do not share the cores.
	Alone bool
	// Linked sends the operations to a linked bucket.
	Linked bool
	// Goal is the highest ratio of the median to the bare bucket's, or 0 if none is set. A linked
	// row's goal is a difference, so the report works out its ratio.
	Goal float64
}

// Rows returns every row, with tasks at the given number a second.
func Rows(taskRate float64) []Row {
	put := func(name string, size int64, rate, goal float64) Row {
		return Row{Name: name, Uploads: []pipeline.Upload{pipeline.SinglePut}, Least: size, Most: size, Rate: rate, Goal: goal}
	}
	small := func(name string, goal float64, uploads ...pipeline.Upload) Row {
		return Row{Name: name, Uploads: uploads, Least: 10 * mb, Most: 64 * mb, Rate: 6, Goal: goal}
	}
	linked := func(row Row) Row {
		row.Linked = true
		return row
	}
	deletes := put("delete", 12*kB, 34, 1.35)
	deletes.Kind = Delete
	handOff := func(name string, reader load.Shape, goal float64) Row {
		row := small(name, goal, pipeline.SinglePut, pipeline.CLI, pipeline.Htslib)
		row.Kind = HandOff
		row.Reader = reader
		row.Rate = 9
		return row
	}
	return []Row{
		put("put.1kB", kB, 34, 1.35),
		deletes,
		put("put.12kB", 12*kB, 34, 1.45),
		put("put.100kB", 100*kB, 34, 1.45),
		put("put.1MB", mb, 34, 1.45),
		put("put.10MB", 10*mb, 10, 0.85),
		small("cli.small", 1.05, pipeline.CLI),
		small("htslib", 0.95, pipeline.Htslib),
		linked(put("linked.1kB", kB, 34, 0)),
		linked(put("linked.10MB", 10*mb, 10, 0)),
		linked(small("linked.cli", 0, pipeline.CLI)),
		handOff("handoff.x1", load.Shape{Streams: 1}, 0.5),
		handOff("handoff.cli", load.AsTheCLI(), 0),
		{Name: "task", Kind: Task, Rate: taskRate, Goal: 0.8},
		{Name: "cli.large", Uploads: []pipeline.Upload{pipeline.CLI}, Least: 512 * mb, Most: 2000 * mb, Rate: 1, Alone: true, Goal: 1},
	}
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
