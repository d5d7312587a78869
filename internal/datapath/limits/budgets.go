package limits

const (
	// leastPercent is how far the budgets may shrink. The quarter of the readers' budget that is being written
	// straight to clients cannot be taken back, so there must be room beside that.
	leastPercent = 40
	// IdleShare of the allowance is kept from the cache, so that a buffer which leaves it can be used again.
	IdleShare = 16
)

// Budgets are how many object bytes reads, writes and young stripes may each hold. Young is for stripes that are not in the cache.
type Budgets struct{ Reads, Writes, Young int64 }

// BudgetsOf returns the most that a gateway uses of so much memory beside its cache.
func BudgetsOf(memory int64) Budgets {
	return Budgets{Reads: memory * 35 / 100, Writes: memory * 20 / 100, Young: memory / 8}
}

// WithParity adds the parity and the spare columns that go with bytes on their way to or from instances.
func WithParity(bytes int64) int64 { return bytes + bytes/4 }

// Memory is what the budgets take when all are used up. Writers may overdraw theirs by an eighth.
func (b Budgets) Memory() int64 { return WithParity(b.Reads+b.Young) + b.Writes + b.Writes/8 }

// LeastMemory is the smallest allowance that the budgets may be shrunk to.
func (b Budgets) LeastMemory() int64 { return b.Memory() * leastPercent / 100 }

// Within shrinks the budgets alike, until they fit an allowance beside its idle buffers.
func (b Budgets) Within(allowance int64) Budgets {
	factor := min(1, float64(allowance-allowance/IdleShare)/float64(b.Memory()))
	scale := func(bytes int64) int64 { return int64(float64(bytes) * factor) }
	return Budgets{Reads: scale(b.Reads), Writes: scale(b.Writes), Young: scale(b.Young)}
}
