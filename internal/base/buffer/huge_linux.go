package buffer

import "golang.org/x/sys/unix"

// UseHugePages spares a mapping most of its page faults, and misses of the TLB in every copy. A kernel without them
// refuses, which is harmless. See journal/write-path-cores.md.
func UseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
