package check

import (
	"os"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This process stands for an agent.
func TestATableThatWasFullHidesNoLaterBurstOfOtherMemory(t *testing.T) {
	const size = 128 << 20
	tables := map[int]int64{}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	measure := func() int64 {
		self, err := procfs.Self()
		must(err)
		status, err := self.NewStatus()
		must(err)
		return besideTable(status, tables)
	}
	fill := func(advice int) []byte {
		memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_POPULATE)
		must(err)
		must(unix.Madvise(memory, advice))
		return memory
	}
	if err := os.WriteFile("/proc/self/clear_refs", []byte("5"), 0); err != nil {
		t.Skip("this kernel cannot reset a peak:", err)
	}

	before := measure()
	table := fill(unix.MADV_DONTDUMP)
	if grown := measure() - before; grown > size/2 {
		t.Errorf("the table counts for %d bytes", grown)
	}
	must(unix.Munmap(table))
	measure()
	must(unix.Munmap(fill(unix.MADV_NORMAL)))
	if grown := measure() - before; grown < size/2 {
		t.Errorf("a burst between two samples counts for only %d bytes", grown)
	}
}
