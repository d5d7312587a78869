package counters_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"mayfly/lab/cluster/counters"
)

type tally struct{ Requests, Bytes atomic.Int64 }

func open(t *testing.T, path string) *tally {
	t.Helper()
	shared, err := counters.Open[tally](path)
	if err != nil {
		t.Fatal(err)
	}
	return shared
}

func TestCountsAreSharedAndOutliveTheirWriter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "counters")
	writer, reader := open(t, path), open(t, path)
	writer.Bytes.Add(7)
	if got := reader.Bytes.Load(); got != 7 {
		t.Fatalf("a second mapping sees %d, want 7", got)
	}
	for _, shared := range []*tally{writer, reader} {
		if err := counters.Close(shared); err != nil {
			t.Fatal(err)
		}
	}
	if later := open(t, path); later.Bytes.Load() != 7 || later.Requests.Load() != 0 {
		t.Fatalf("reopened: %d bytes and %d requests, want 7 and 0", later.Bytes.Load(), later.Requests.Load())
	}
}

func TestAnotherFileIsNotTakenForCounters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	writing := os.WriteFile(path, []byte("somebody's only copy"), 0o600)
	if _, err := counters.Open[tally](path); err == nil || writing != nil {
		t.Error(err, writing)
	}
}
