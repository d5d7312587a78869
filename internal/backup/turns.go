package backup

// This file says which of the segments that the last backup has left are read again. Only a read shows rot, and reading
// them all would make each run as dear as the first. So they take turns. See journal/upkeep-rates.md.

import "hash/crc32"

const (
	// mostTurns is the most runs that pass before a segment is read again.
	mostTurns = 32
	// fewSegments cost so little to read that a backup of no more is read whole.
	fewSegments = 1024
)

// Recheck is how much of the last finished backup a run reads.
type Recheck int

const (
	// InTurn reads a share, and all if any of that is damaged.
	InTurn Recheck = iota
	// All takes no earlier run's word.
	All
	// None takes the last backup's word, or the server's, that a segment is sound.
	None
)

// round is a run's place in the round of turns.
type round struct {
	Turn uint64 `json:"turn"`
	// Reads says that the run reads at least the segments of its turn.
	Reads bool `json:"reads"`
	// After is the number of the backup that was finished when the run began.
	After uint64 `json:"after"`
}

// next returns the place of the following run. The turn moves on only once a run has read its share and finished.
func (p round) next(finished uint64, recheck Recheck) round {
	if p.Reads && finished > p.After {
		p.Turn++
	}
	return round{Turn: p.Turn, Reads: recheck != None, After: finished}
}

// turn reports whether a segment is to be read, although the last backup vouches for it.
type turn func(key string) bool

// turnIn returns this run's turn among an inventory's segments. The number of turns is a power of two, so that a
// segment keeps its place in the round when the store grows or shrinks.
func (r *run) turnIn(all inventory) turn {
	if r.Recheck != InTurn {
		return func(string) bool { return false } // for All, nothing is vouched for
	}
	segments := 0
	for range all.lacking { // which is every one, before the target has been listed
		segments++
	}
	turns := uint64(1)
	for turns < mostTurns && segments > int(turns)*r.fewSegments {
		turns *= 2
	}
	return func(key string) bool { return uint64(crc32.ChecksumIEEE([]byte(key)))%turns == r.target.turn%turns }
}
