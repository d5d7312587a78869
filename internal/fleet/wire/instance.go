// Package wire is what gateways and function instances say to each other: who an
// instance is, the payload that wakes it, and the frames on the sockets that it
// dials. Every parser here bounds what it allocates, whatever it is sent.
package wire

import (
	"cmp"
	"fmt"
)

// SlotsPerShard is the most slots that one shard has. See journal/shard-ownership.md.
const SlotsPerShard = 128

// Slot is one function name: shard*SlotsPerShard + index.
type Slot uint32

// NewSlot returns the slot at an index of a shard.
func NewSlot(shard, index int) Slot { return Slot(shard*SlotsPerShard + index) }

// Shard is the shard that the slot belongs to.
func (s Slot) Shard() int { return int(s) / SlotsPerShard }

// Index is the slot's place in its shard.
func (s Slot) Index() int { return int(s) % SlotsPerShard }

// Function is the slot's function name on the platform.
func (s Slot) Function(prefix string) string {
	return fmt.Sprintf("%s-%d-%d", prefix, s.Shard(), s.Index())
}

// Generation orders the claims on a slot. Generations never repeat, even after
// the catalog has been rebuilt.
type Generation struct {
	Epoch uint64 // the catalog's epoch
	Term  uint64 // the revision at which the shard's owner claimed it
	Seq   uint32 // counts that owner's adoptions
}

// Compare returns -1, 0 or 1 as g is older than, the same as, or newer than h.
func (g Generation) Compare(h Generation) int {
	return cmp.Or(cmp.Compare(g.Epoch, h.Epoch), cmp.Compare(g.Term, h.Term), cmp.Compare(g.Seq, h.Seq))
}

func (g Generation) String() string { return fmt.Sprintf("%d.%d.%d", g.Epoch, g.Term, g.Seq) }

// Boot tells apart the copies of one function. A process draws it at start; it
// is never zero.
type Boot uint64

// Instance is the one copy that a slot's owner recognises.
type Instance struct {
	Slot       Slot
	Boot       Boot
	Generation Generation
}

func (i Instance) String() string {
	return fmt.Sprintf("%d-%d@%s", i.Slot.Shard(), i.Slot.Index(), i.Generation)
}

// Capacity is the chunk bytes that an instance of a memory size holds. The rest
// is for the program, its sockets and chunks in transit.
func Capacity(memory int64) int64 { return max(0, memory-30<<20-memory/32) }

// BlockSize is the unit in which an instance hands out its memory.
const BlockSize = 16 << 10

// Footprint is how much of an instance's capacity a chunk of a size takes.
func Footprint(size int) int64 { return int64(size+BlockSize-1) / BlockSize * BlockSize }
