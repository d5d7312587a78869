package host

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const gib = 1 << 30

func TestAFileLowersTheLimitAndABrokenOneChangesNothing(t *testing.T) {
	file := filepath.Join(t.TempDir(), "memory")
	l := limit{config: Config{Memory: 8 * gib, MemoryFile: file}, available: func() int64 { return 0 }, logger: slog.New(slog.DiscardHandler)}
	for _, step := range []struct {
		text string
		want int64
	}{{"2GiB\n", 2*gib - ownMemory}, {"", 2*gib - ownMemory}, {"lots", 2*gib - ownMemory}, {"0", 0}, {"1TiB", 8*gib - ownMemory}, {"1", 0}} {
		if err := os.WriteFile(file, []byte(step.text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := l.at(time.Now(), 0); got != step.want {
			t.Errorf("after %q the limit is %d, want %d", step.text, got, step.want)
		}
	}
	if err := os.Remove(file); err != nil || l.at(time.Now(), 0) != 8*gib-ownMemory {
		t.Errorf("the limit did not return without the file (%v)", err)
	}
}

func TestAMachineThatIsShortOfMemoryGetsSomeBackAndKeepsIt(t *testing.T) {
	available, now := int64(gib-1), time.Now()
	l := limit{config: Config{Memory: 8 * gib, KeepFree: gib}, available: func() int64 { return available }, logger: slog.New(slog.DiscardHandler)}
	if got := l.at(now, 4*gib); got >= 4*gib || got < 3*gib {
		t.Errorf("of four instances of 1 GiB, the limit keeps %d bytes", got)
	}
	available = 2 * gib
	if got := l.at(now.Add(heldBackFor/2), 3*gib); got >= 4*gib || got < 3*gib {
		t.Errorf("once the machine has enough, the limit is %d", got)
	}
	if got := l.at(now.Add(heldBackFor), 3*gib); got != 8*gib-ownMemory {
		t.Errorf("later the limit is still %d", got)
	}
}
