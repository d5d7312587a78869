package stripe

import (
	"sync"

	"github.com/klauspost/reedsolomon"
)

// Coder computes parity and rebuilds data columns. The zero value is ready, and
// it is safe for concurrent use.
//
// A parity column depends only on its number, not on how many others there are,
// so the amount of parity is a setting of the pool and no part of the format.
type Coder struct {
	encoders sync.Map // [2]int{data, parity} -> reedsolomon.Encoder
}

// Encode fills columns[data:] with the parity of columns[:data].
func (c *Coder) Encode(data int, columns [][]byte) {
	if len(columns) > data {
		must(c.encoder(data, len(columns)-data).Encode(columns))
	}
}

// Accumulate adds one data column's share to zeroed parity columns, the first
// len(parity) of the stripe's. It lets a small instance compute parity without
// holding the stripe.
func (c *Coder) Accumulate(data, column int, b []byte, parity [][]byte) {
	must(c.encoder(data, len(parity)).EncodeIdx(b, column, parity))
}

// Rebuild fills in the data columns that have length zero, in their own
// capacity. At least data columns must be present. The result is only as good as
// its inputs: Verify it.
func (c *Coder) Rebuild(data int, columns [][]byte) {
	all := make([][]byte, data+MaxParity)
	copy(all, columns)
	must(c.encoder(data, MaxParity).ReconstructData(all))
	copy(columns[:data], all)
}

func (c *Coder) encoder(data, parity int) reedsolomon.Encoder {
	key := [2]int{data, parity}
	if e, ok := c.encoders.Load(key); ok {
		return e.(reedsolomon.Encoder)
	}
	// Callers already work on many stripes at once. The cache of matrices has no bound, and a
	// read decodes from whichever columns come first: a wide stripe has millions of such sets.
	e, err := reedsolomon.New(data, parity, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	must(err)
	c.encoders.Store(key, e)
	return e
}

// must panics: the library fails only on shapes that callers have ruled out.
func must(err error) {
	if err != nil {
		panic("stripe: " + err.Error())
	}
}
