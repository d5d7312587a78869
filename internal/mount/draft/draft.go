// Package draft keeps the books of one open file of a mount: where each of its bytes can be read, and what must be sent
// to publish it. It does no I/O.
//
// For reading, a byte is either inherited from the version that was opened, or local. A local byte is in the file's
// scratch copy, at its own offset, and is zero if nobody wrote it. Publishing changes none of that. An inherited byte is
// the same in every version that the draft publishes, so any of them can supply it.
//
// For publishing, the file is cut into parts. A part that is unchanged since the last published version is copied from
// that version, and any other is sent. So an append sends the last part again, unless the store lets that end early (Adopt).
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
	// The first mostUneven parts may be up to unevenBy times shorter or longer than that. The others still hold MostBytes.
	mostUneven  = 8 * partsOfASize
	unevenBy    = 8
	longestPart = 5 << 30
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
	parts     []Part  // the last one ends where it will be full
	uneven    bool
}

// New returns the draft of a published version of that size.
func New(size int64) *Draft {
	d := &Draft{size: size}
	d.cover(size, Published)
	if size > 0 {
		d.inherited = []Range{{0, size}}
	}
	return d
}

// Adopt cuts a file that is unchanged as its published version is cut, in a store that takes parts of an eighth of
// FirstPart. From then on an append begins a new part. It does nothing if the sizes are unfit.
func (d *Draft) Adopt(sizes []int64) {
	adopted := Draft{size: d.size, inherited: d.inherited, uneven: true}
	for i, size := range sizes {
		usual, isLast := sizeOf(i), i == len(sizes)-1
		fits := size == usual || isLast && size < usual || i < mostUneven && usual/unevenBy <= size && size <= min(usual*unevenBy, longestPart)
		if size <= 0 || !fits {
			return
		}
		adopted.add(size, Published)
	}
	if last := len(sizes) - 1; last >= 0 && adopted.end() == d.size {
		adopted.parts[last].To += max(0, sizeOf(last)-sizes[last])
		*d = adopted
	}
}

// Clone returns a copy that shares nothing with the draft.
func (d *Draft) Clone() *Draft {
	return &Draft{size: d.size, inherited: slices.Clone(d.inherited), parts: slices.Clone(d.parts), uneven: d.uneven}
}

// Uneven reports whether Adopt has taken effect.
func (d *Draft) Uneven() bool { return d.uneven }

// Size is the file's present size.
func (d *Draft) Size() int64 { return d.size }

// Write notes that some bytes have been written to the scratch copy. It returns the parts that the write has
// finished, which the caller is to send. Those are wholly local.
func (d *Draft) Write(written Range) (finished []Part) {
	if written.To > d.size {
		d.Truncate(written.To)
	}
	d.Fetched(written)
	for i := d.partAt(written.From); i < len(d.parts) && d.parts[i].From < written.To; i++ {
		d.change(i)
		if part := &d.parts[i]; part.To <= written.To && part.State == Changed && d.Inherited(part.Range) == nil {
			part.State = Sent
			finished = append(finished, *part)
		}
	}
	return finished
}

// Truncate sets the size. If the file shrinks, the scratch copy must have been cut too.
func (d *Draft) Truncate(size int64) {
	if size == d.size {
		return
	}
	if last := len(d.parts) - 1; size > d.size && d.mayEndEarly(last) {
		d.parts[last].To = d.size
	}
	d.Fetched(Range{size, MostBytes})
	cut := d.partAt(min(size, d.size))
	d.cover(size, Changed)
	if cut < len(d.parts) { // the store can keep only whole parts without storing the file anew
		d.change(cut)
	}
	d.size = size
}

func (d *Draft) mayEndEarly(last int) bool {
	return d.uneven && 0 <= last && last < mostUneven && d.parts[last].State == Published && d.size-d.parts[last].From >= sizeOf(last)/unevenBy
}

// cover adds or drops parts, until the last one has the last of so many bytes.
func (d *Draft) cover(size int64, added State) {
	for d.end() < size {
		d.add(sizeOf(len(d.parts)), added)
	}
	d.parts = d.parts[:sort.Search(len(d.parts), func(i int) bool { return d.parts[i].From >= size })]
}

func (d *Draft) add(size int64, state State) {
	d.parts = append(d.parts, Part{Number: int32(len(d.parts) + 1), Range: Range{d.end(), d.end() + size}, State: state})
}

func (d *Draft) end() int64 {
	if len(d.parts) == 0 {
		return 0
	}
	return d.parts[len(d.parts)-1].To
}

func (d *Draft) change(i int) {
	switch part := &d.parts[i]; part.State {
	case Published:
		part.State = Changed
	case Sent:
		part.State = Rewritten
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
	parts := slices.Clone(d.parts)
	if len(parts) > 0 {
		parts[len(parts)-1].To = d.size
	}
	return parts
}

// KeepsParts reports whether some part is unchanged since the last published version.
func (d *Draft) KeepsParts() bool {
	return slices.ContainsFunc(d.parts, func(p Part) bool { return p.State == Published })
}

// Publish notes that the file has been published as it is now.
func (d *Draft) Publish() {
	for i := range d.parts {
		d.parts[i].State = Published
	}
}

// Abandon notes that the upload has been given up, with all that it was sent.
func (d *Draft) Abandon() {
	for i, part := range d.parts {
		if part.State != Published {
			d.parts[i].State = Changed
		}
	}
}

// sizeOf returns the usual size of the part that has that index.
func sizeOf(i int) int64 { return FirstPart << (i / partsOfASize) }

// partAt returns the index of the part in which an offset lies.
func (d *Draft) partAt(offset int64) int {
	return sort.Search(len(d.parts), func(i int) bool { return d.parts[i].To > offset })
}
