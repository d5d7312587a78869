package buffer

import (
	"syscall"
	"unsafe"
)

const hugePage = 2 << 20

// PreferHugePages asks for b, and the memory around it, to be mapped 2 MiB at a
// time. Bytes pass through such memory once, so with small pages a copy spends
// much of its time on finding them, above all in a virtual machine.
func PreferHugePages(b []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(b)))
	from, to := start&^(hugePage-1), (start+uintptr(len(b))+hugePage-1)&^(hugePage-1)
	syscall.RawSyscall(syscall.SYS_MADVISE, from, to-from, syscall.MADV_HUGEPAGE) // only a hint
}
