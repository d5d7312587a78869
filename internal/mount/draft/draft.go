// Package draft keeps the books of one open file of a mount: where each of its bytes can be read, and what must be sent
// to publish it. It does no I/O.
//
// For reading, a byte is either inherited from the version that was opened, or local. A local byte is in the file's
// scratch copy, at its own offset, and is zero if nobody wrote it. Publishing changes none of that. An inherited byte is
// the same in every version that the draft publishes, so any of them can supply it.
//
// For publishing, the file is cut into parts at fixed offsets. A part that is unchanged since the last published version
// is copied from that version, and any other is sent.
package draft

import (
	"slices"
	"sort"
)

const (
	// FirstPart is the size of the first parts, and that of the AWS CLI's.
	FirstPart = 8 << 20
	// The size doubles after every partsOfASize, so that S3's 10,000 parts hold its largest object.
	partsOfASize = 1000
	// MostBytes is the size of that object.
	MostBytes = 5 << 40
)

// Range is the bytes [From, To).
type Range struct{ From, To int64 }

// State says who has a part's present bytes.
type State uint8

const (
	// Published bytes are in the last published version, at the same offsets.
	Published State = iota
	// Changed bytes are only here.
	Changed
	// Sent bytes have been handed to the upload that is under way.
	Sent
	// Rewritten bytes have changed since the upload was handed earlier ones. They wait for the file to be published,
	// so that a tool which keeps rewriting one place does not send it each time.
	Rewritten
)

// Part is one part of an upload. Number counts from 1.
type Part struct {
	Number int32
	Range
	State State
}

// Draft is the books of one file. It is not safe for concurrent use.
type Draft struct {
	size      int64
	inherited []Range // in order, and apart
	states    []State // one for each part
}

// New returns the draft of a published version of that size.
func New(size int64) *Draft {
	d := &Draft{size: size, states: make([]State, countParts(size))}
	if size > 0 {
		d.inherited = []Range{{0, size}}
	}
	return d
}

// Size is the file's present size.
func (d *Draft) Size() int64 { return d.size }

// Write notes that some bytes have been written to the scratch copy. It returns the parts that the write has
// finished, which the caller is to send. Those are wholly local.
func (d *Draft) Write(written Range) (finished []Part) {
	if written.To > d.size {
		d.Truncate(written.To)
	}
	d.Fetched(written)
	for i := partAt(written.From); i < len(d.states) && startOf(i) < written.To; i++ {
		d.change(i)
		if whole := (Range{startOf(i), startOf(i + 1)}); whole.To <= written.To && d.states[i] == Changed && d.Inherited(whole) == nil {
			d.states[i] = Sent
			finished = append(finished, d.part(i))
		}
	}
	return finished
}

// Truncate sets the size. If the file shrinks, the scratch copy must have been cut too.
func (d *Draft) Truncate(size int64) {
	if size == d.size {
		return
	}
	d.Fetched(Range{size, MostBytes})
	cut := partAt(min(size, d.size))
	for len(d.states) < countParts(size) {
		d.states = append(d.states, Changed)
	}
	d.states = d.states[:countParts(size)]
	if cut < len(d.states) { // the store can keep only whole parts without storing the file anew
		d.change(cut)
	}
	d.size = size
}

func (d *Draft) change(i int) {
	switch d.states[i] {
	case Published:
		d.states[i] = Changed
	case Sent:
		d.states[i] = Rewritten
	}
}

// Inherited returns the runs within a range that must be read from a published version.
func (d *Draft) Inherited(within Range) (runs []Range) {
	first, end := d.overlapping(within)
	for _, r := range d.inherited[first:end] {
		runs = append(runs, Range{max(r.From, within.From), min(r.To, within.To)})
	}
	return runs
}

// Fetched notes that the scratch copy now has the bytes of a range.
func (d *Draft) Fetched(local Range) {
	first, end := d.overlapping(local)
	if first == end {
		return
	}
	rests := []Range{{d.inherited[first].From, local.From}, {local.To, d.inherited[end-1].To}}
	d.inherited = slices.Replace(d.inherited, first, end, slices.DeleteFunc(rests, func(r Range) bool { return r.From >= r.To })...)
}

// overlapping returns the indexes of the inherited runs that share a byte with r.
func (d *Draft) overlapping(r Range) (first, end int) {
	if r.From >= r.To {
		return 0, 0
	}
	first = sort.Search(len(d.inherited), func(i int) bool { return d.inherited[i].To > r.From })
	end = sort.Search(len(d.inherited), func(i int) bool { return d.inherited[i].From >= r.To })
	return first, end
}

// Parts returns all the parts of the file as it is now.
func (d *Draft) Parts() []Part {
	parts := make([]Part, len(d.states))
	for i := range parts {
		parts[i] = d.part(i)
	}
	return parts
}

func (d *Draft) part(i int) Part {
	return Part{Number: int32(i + 1), Range: Range{startOf(i), min(startOf(i+1), d.size)}, State: d.states[i]}
}

// KeepsParts reports whether some part is unchanged since the last published version.
func (d *Draft) KeepsParts() bool { return slices.Contains(d.states, Published) }

// Publish notes that the file has been published as it is now.
func (d *Draft) Publish() { clear(d.states) }

// Abandon notes that the upload has been given up, with all that it was sent.
func (d *Draft) Abandon() {
	for i, state := range d.states {
		if state != Published {
			d.states[i] = Changed
		}
	}
}

// startOf returns the offset of the part that has that index.
func startOf(i int) int64 {
	size := int64(FirstPart) << (i / partsOfASize)
	return (size-FirstPart)*partsOfASize + size*int64(i%partsOfASize)
}

// partAt returns the index of the part in which an offset lies.
func partAt(offset int64) int {
	return sort.Search(10*partsOfASize, func(i int) bool { return startOf(i+1) > offset })
}

func countParts(size int64) int {
	if size == 0 {
		return 0
	}
	return partAt(size-1) + 1
}
