package stripe

// Position decides where in memory a stripe lives. In each zone, every shard of instances has
// a range of positions, and so has every gateway. No position is stored, so the rule may change.
type Position uint16

// Positions is how many there are.
const Positions = 1 << 16

// Position returns the stripe's position. That of a blob's first stripe is random.
func (id ID) Position() Position {
	first := ID{Content: id.Content, Attempt: id.Attempt}
	return Position(first.Hash()).After(int(id.Index))
}

// After returns the position of the stripe that comes n later in the same blob.
//
// The step is the golden ratio of the whole range. Any run of stripes is then spread almost
// evenly, so the stripes that a reader wants at one moment rarely share a shard or a gateway.
func (p Position) After(n int) Position { return p + Position(n)*40503 }

// Shard returns which of so many shards has the position.
func (p Position) Shard(shards int) int { return int(p) * shards / Positions }
