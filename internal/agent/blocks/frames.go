package blocks

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/base/buffer"
	"mayfly/internal/relay"
)

// frameSize is how much is read from a gateway, and written to a client, at a time.
// An extent that comes from another agent can be checked only in these steps.
const frameSize = relay.Frame

// populateAfter lets a download's requests go out first. Its pages are then made resident while
// it waits for the bytes, since faulting them in takes twice as long as filling them.
const populateAfter = 2 * time.Millisecond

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
	buffer.UseHugePages(memory)
	for i := range f.total {
		f.cold = append(f.cold, memory[i*frameSize:(i+1)*frameSize:(i+1)*frameSize])
	}
	return f, nil
}

func (f *frames) free() int { return len(f.warm) + len(f.cold) }

// take needs count free frames.
func (f *frames) take(count int) [][]byte {
	taken := pop(&f.warm, count)
	if cold := pop(&f.cold, count-len(taken)); len(cold) > 0 {
		time.AfterFunc(populateAfter, func() { populate(cold) })
		taken = append(taken, cold...)
	}
	return taken
}

func pop(list *[][]byte, most int) [][]byte {
	keep := max(0, len(*list)-most)
	popped := slices.Clone((*list)[keep:])
	*list = (*list)[:keep]
	return popped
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
