package stripe

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// See journal/stripe-layout.md for MaxCell and segmentSize.
const (
	// MaxCell is the most object bytes in one cell.
	MaxCell = 16 << 10
	// MaxData, MaxParity and MaxRows bound a stripe's shape.
	MaxData   = 24
	MaxParity = 8
	MaxRows   = 256
	// MaxChunk is the size of the largest chunk.
	MaxChunk = MaxRows * (MaxCell + tagSize + sumSize)

	tagSize = 12
	sumSize = 4
	// minColumn keeps small objects narrow: waking an instance for less than
	// this costs more than it saves.
	minColumn = 128 << 10
	// segmentSize is small enough that a stripe uploads over several connections
	// and large enough that 6 GB/s fits one prefix's request limit.
	segmentSize = 4 << 20
	// largeSegmentSize is that of a usual stripe. See Shape.LargeSegments.
	largeSegmentSize = 10 << 20
)

// Stripe is a run of a blob's bytes that is coded together.
type Stripe struct {
	ID   ID
	Size uint32 // object bytes
	Data uint8  // data columns: any this many columns suffice
	// These are as in its blob's Shape.
	LargeSegments bool
	Key           KeyID
}

// Valid reports whether s could have come from a Blob. Check it on any stripe
// that arrives from another process.
func (s Stripe) Valid() bool {
	return s.Size > 0 && s.Data > 0 && s.Data <= MaxData && s.Rows() <= MaxRows
}

// Rows is the number of cells in each column.
func (s Stripe) Rows() int { return ceilDiv(int(s.Size), int(s.Data)*MaxCell) }

// cell is the object bytes in each cell. Cells shrink to fit the stripe, which
// keeps the padding under one byte a cell.
func (s Stripe) cell() int { return ceilDiv(int(s.Size), int(s.Data)*s.Rows()) }

// RowSize is the object bytes in one row.
func (s Stripe) RowSize() int { return s.cell() * int(s.Data) }

// CellSize is the bytes that one row takes in a chunk, its ending included.
func (s Stripe) CellSize() int { return s.cell() + s.endingSize() }

func (s Stripe) endingSize() int {
	if s.Key == 0 {
		return sumSize
	}
	return tagSize + sumSize
}

// ChunkSize is the bytes in each column, data or parity.
func (s Stripe) ChunkSize() int { return s.Rows() * s.CellSize() }

// Chunk is one column of a stripe.
type Chunk struct {
	Stripe Stripe
	Column uint8
}

// ChunkID names a chunk.
type ChunkID struct {
	Stripe ID
	Column uint8
}

// ID returns the chunk's name.
func (c Chunk) ID() ChunkID { return ChunkID{Stripe: c.Stripe.ID, Column: c.Column} }

// Valid reports whether c is a possible column of a valid stripe.
func (c Chunk) Valid() bool { return c.Stripe.Valid() && c.Column < c.Stripe.Data+MaxParity }

// IsParity reports whether the chunk is derived, and so is not in the bucket.
func (c Chunk) IsParity() bool { return c.Column >= c.Stripe.Data }

// Span is a run of rows of one stripe: the unit of reading.
type Span struct {
	Stripe   Stripe
	From, To int // rows; To is excluded
}

// Whole is the span of all the stripe's rows.
func (s Stripe) Whole() Span { return Span{Stripe: s, To: s.Rows()} }

// Cover returns the smallest span that holds bytes [from, to) of the stripe.
func (s Stripe) Cover(from, to int) Span {
	return Span{Stripe: s, From: from / s.RowSize(), To: ceilDiv(to, s.RowSize())}
}

// Start is the offset in the stripe of the span's first byte.
func (p Span) Start() int { return p.From * p.Stripe.RowSize() }

// Size is the object bytes in the span.
func (p Span) Size() int { return min(p.To*p.Stripe.RowSize(), int(p.Stripe.Size)) - p.Start() }

// InChunk is where the span lies in each of the stripe's chunks.
func (p Span) InChunk() (offset, length int) {
	return p.From * p.Stripe.CellSize(), (p.To - p.From) * p.Stripe.CellSize()
}

// Segment is one object in the bucket: data columns [From, To) of a stripe, end
// to end. So a lost data chunk is one ranged read away.
type Segment struct {
	Number   int
	Key      string
	From, To int
	Size     int64
}

// SegmentCount is the number of objects that the stripe has in the bucket.
func (s Stripe) SegmentCount() int {
	size := segmentSize
	if s.LargeSegments {
		size = largeSegmentSize
	}
	return min(int(s.Data), ceilDiv(int(s.Size), size))
}

// Segments lists them, in column order.
func (s Stripe) Segments() []Segment {
	segments := make([]Segment, s.SegmentCount())
	for i := range segments {
		from := s.firstColumn(i)
		to := s.firstColumn(i + 1)
		segments[i] = Segment{Number: i, Key: s.ID.segmentKey(i), From: from, To: to, Size: int64((to - from) * s.ChunkSize())}
	}
	return segments
}

func (s Stripe) firstColumn(segment int) int { return segment * int(s.Data) / s.SegmentCount() }

// FindColumn returns the segment that holds a data column, and where in it.
func (s Stripe) FindColumn(column int) (_ Segment, offset int) {
	segments := s.Segments()
	segment := segments[slices.IndexFunc(segments, func(g Segment) bool { return column < g.To })]
	return segment, (column - segment.From) * s.ChunkSize()
}

func (id ID) segmentKey(n int) string { return fmt.Sprintf("%02x/%s-%d", id.Hash()>>56, id, n) }

// ParseSegmentKey returns the stripe that a bucket key belongs to, or false if
// the key is not a segment's.
func ParseSegmentKey(key string) (ID, bool) {
	path := strings.Split(key, "/")
	if len(path) != 4 {
		return ID{}, false
	}
	index, segment, _ := strings.Cut(path[3], "-")
	content, ok := ParseContentID(path[1])
	attempt, err1 := strconv.ParseUint(path[2], 16, 64)
	i, err2 := strconv.ParseUint(index, 10, 32)
	n, err3 := strconv.ParseUint(segment, 10, 8)
	if !ok || err1 != nil || err2 != nil || err3 != nil {
		return ID{}, false
	}
	id := ID{Content: content, Attempt: attempt, Index: uint32(i)}
	return id, key == id.segmentKey(int(n))
}
