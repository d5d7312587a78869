package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// script stands for a test program. It fails TestBad, and any test that finds another one running.
const script = `#!/bin/sh
for last; do :; done
case $last in
-test.list=.) printf 'TestGood\nBenchmarkSlow\nTestBad\nFuzzIt\n' ;;
-test.list=Good) echo TestGood ;;
*) mkdir "$0.running" && echo "$last" && rmdir "$0.running" && [ "$last" != '-test.run=^TestBad$' ] ;;
esac
`

func runScript(t *testing.T, args ...string) ([]string, error) {
	folder := filepath.Join(t.TempDir(), "package")
	path := filepath.Join(folder, "program")
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err := run(append([]string{"1", path}, args...), &out)
	return strings.Fields(out.String()), err
}

func TestEachTestRunsOnceAndAFailureIsNamed(t *testing.T) {
	ran, err := runScript(t)
	if want := []string{"-test.run=^TestGood$", "-test.run=^TestBad$", "-test.run=^FuzzIt$"}; !slices.Equal(ran, want) {
		t.Errorf("ran %q, want %q", ran, want)
	}
	if want := "FAIL: TestBad: exit status 1"; err == nil || err.Error() != want {
		t.Errorf("got %v, want %s", err, want)
	}
}

func TestAPatternChoosesTestsAndSubtests(t *testing.T) {
	ran, err := runScript(t, "-test.run=Good/small")
	if want := []string{"-test.run=^TestGood$/small"}; err != nil || !slices.Equal(ran, want) {
		t.Errorf("ran %q with %v, want %q", ran, err, want)
	}
}
