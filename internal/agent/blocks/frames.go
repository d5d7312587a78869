package blocks

import (
	"fmt"

	"golang.org/x/sys/unix"

	"mayfly/internal/relay"
)

// frameSize is how much is read from a gateway, and written to a client, at a time.
// An extent that comes from another agent can be checked only in these steps.
const frameSize = relay.Frame

// frames is the table's memory. It is mapped outside Go's heap, so that the garbage collector
// neither counts it nor lets the rest of the agent's memory grow in proportion to it.
type frames struct {
	total int
	// Both lists are of free frames. The warm ones are resident, with the last used at the end.
	warm, cold [][]byte
}

func mapFrames(size int64) (frames, error) {
	f := frames{total: int(size / frameSize)}
	memory, err := unix.Mmap(-1, 0, f.total*frameSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return f, fmt.Errorf("map %d bytes for blocks: %w", size, err)
	}
	keepOutOfDumps(memory)
	for i := range f.total {
		f.cold = append(f.cold, memory[i*frameSize:(i+1)*frameSize:(i+1)*frameSize])
	}
	return f, nil
}

func (f *frames) free() int { return len(f.warm) + len(f.cold) }

// take needs count free frames.
func (f *frames) take(count int) (taken [][]byte) {
	for _, list := range []*[][]byte{&f.warm, &f.cold} {
		keep := max(0, len(*list)-(count-len(taken)))
		taken = append(taken, (*list)[keep:]...)
		*list = (*list)[:keep]
	}
	return taken
}

func (f *frames) give(used [][]byte) { f.warm = append(f.warm, used...) }

// trim returns the free frames' pages to the system.
func (f *frames) trim() {
	for _, frame := range f.warm {
		_ = unix.Madvise(frame, unix.MADV_DONTNEED) // at worst they stay resident
	}
	f.cold = append(f.cold, f.warm...)
	f.warm = nil
}
