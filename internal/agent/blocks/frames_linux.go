package blocks

import "golang.org/x/sys/unix"

// keepOutOfDumps leaves users' bytes out of a core dump. It also lets `mayfly check` tell the table from the agent's other memory.
func keepOutOfDumps(memory []byte) { _ = unix.Madvise(memory, unix.MADV_DONTDUMP) }
