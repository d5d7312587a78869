package member

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAMemberHasRoomLeftAfterANeighbourHasFilledItsDisk(t *testing.T) {
	const reserve = 1 << 20
	b := ballast{path: filepath.Join(t.TempDir(), "ballast")}
	unused := int64(4 * reserve) // by the neighbour
	free := func() int64 {
		if file, err := os.Stat(b.path); err == nil {
			return unused - file.Size()
		}
		return unused
	}
	for free() > 0 {
		b.adjust(free(), reserve)
		if unused >= reserve && free() != unused {
			t.Fatalf("it takes room while %d bytes are unused", unused)
		}
		unused -= min(free(), reserve/10)
	}
	for range 3 {
		if b.adjust(free(), reserve); free() != reserve/4 {
			t.Fatalf("%d bytes are free", free())
		}
	}
}
