package blocks

import "golang.org/x/sys/unix"

// keepOutOfDumps leaves users' bytes out of a core dump. It also lets `mayfly check` tell the table from the agent's other memory.
func keepOutOfDumps(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTDUMP) }

// populate makes frames resident, and changes none of their bytes.
func populate(frames [][]byte) {
	for _, frame := range frames {
		_ = unix.Madvise(frame, unix.MADV_POPULATE_WRITE) // before Linux 5.14, their first use does that
	}
}
