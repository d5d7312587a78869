package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestTheSweepTakesOnlyBodies(t *testing.T) {
	dir := t.TempDir()
	theirs, orphan := filepath.Join(dir, "letter.txt"), filepath.Join(dir, "ABCDEFGH23-1")
	f, err := openFiles(dir)
	if err := errors.Join(err, os.WriteFile(theirs, nil, 0o600), os.WriteFile(orphan, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	defer f.close()
	f.sweep(nil)
	if left, _ := filepath.Glob(filepath.Join(dir, "*")); len(left) != 1 || left[0] != theirs {
		t.Errorf("%q are left", left)
	}
}
