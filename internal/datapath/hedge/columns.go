package hedge

import (
	"iter"
	"math/bits"
)

// Columns is a set of a stripe's columns.
type Columns uint32

// With returns the set and one more column.
func (c Columns) With(column int) Columns { return c | 1<<column }

// Has reports whether a column is in the set.
func (c Columns) Has(column int) bool { return c&(1<<column) != 0 }

// Count is the size of the set.
func (c Columns) Count() int { return bits.OnesCount32(uint32(c)) }

// All yields the columns in order, so data comes before parity.
func (c Columns) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for c != 0 && yield(bits.TrailingZeros32(uint32(c))) {
			c &= c - 1
		}
	}
}

// Covers reports whether the set has all of another.
func (c Columns) Covers(other Columns) bool { return other&^c == 0 }

// First returns the set of the first n columns.
func First(n int) Columns { return 1<<n - 1 }

func (c Columns) without(column int) Columns { return c &^ (1 << column) }
