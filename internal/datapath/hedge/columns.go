package hedge

import (
	"iter"
	"math/bits"
)

// Columns is a set of a stripe's columns.
type Columns uint32

// With returns the set and one more column.
func (c Columns) With(column int) Columns { return c | 1<<column }

func (c Columns) without(column int) Columns { return c &^ (1 << column) }
func (c Columns) has(column int) bool        { return c&(1<<column) != 0 }
func (c Columns) count() int                 { return bits.OnesCount32(uint32(c)) }

// all yields the columns in order, so data comes before parity.
func (c Columns) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for c != 0 && yield(bits.TrailingZeros32(uint32(c))) {
			c &= c - 1
		}
	}
}
