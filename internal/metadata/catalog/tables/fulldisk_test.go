package tables

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// onDiskThatFills returns tables whose files of one kind take no byte while full is set.
func onDiskThatFills(t *testing.T, kind string, full *atomic.Bool) *Tables {
	tables := newTables(t.Context(), t.TempDir()+"/tables")
	tables.files.FS = patientFS{errorfs.Wrap(unsynced{vfs.Default}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, kind) {
			return syscall.ENOSPC
		}
		return nil
	})), tables}
	if _, err := tables.openCheckpoint(tables.options(), nil, checkpoint.Manifest{}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tables.Close() })
	return tables
}

func (t *Tables) set(n int64, value []byte) error {
	return t.Apply(catalog.Batch{Writes: []catalog.Pair{{Key: fmt.Sprint("k", n), Value: value}}}, Position{n, n})
}

func TestTablesOutlastAFullDisk(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".sst", "MANIFEST"} {
		var full atomic.Bool
		tables := onDiskThatFills(t, kind, &full)
		freeze := func() error {
			dir, _, err := tables.freeze()
			return errors.Join(err, os.RemoveAll(dir))
		}
		full.Store(true)
		if err := errors.Join(tables.set(1, []byte("a")), freeze()); !isFull(err) {
			t.Fatalf("without room for %s, a checkpoint ends with %v", kind, err)
		}
		setErr := tables.set(2, []byte("b"))
		if values, _, err := tables.Get("k1", "k2"); errors.Join(setErr, err) != nil || fmt.Sprintf("%s", values) != "[a b]" {
			t.Fatalf("without room for %s, the tables have %s: %v, %v", kind, values, setErr, err)
		}
		full.Store(false)
		for began := time.Now(); freeze() != nil; time.Sleep(roomPause) {
			if time.Since(began) > time.Minute {
				t.Fatalf("with room for %s again: %v", kind, freeze())
			}
		}
	}
}

func TestTablesOnAFullDiskFailBeforeTheyFillTheMemory(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{".sst", "MANIFEST"} {
		var full atomic.Bool
		tables := onDiskThatFills(t, kind, &full)
		full.Store(true)
		var err error
		for n, value := int64(1), make([]byte, 1<<20); err == nil && n < 8*memTableSize>>20; n++ {
			err = tables.set(n, value)
		}
		if !isFull(err) {
			t.Errorf("without room for %s, the last batch ends with %v", kind, err)
		}
		tables.Close()
	}
}
