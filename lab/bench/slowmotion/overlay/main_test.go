package main

import "testing"

// `make slow-motion` also compiles the programs with them.
func TestTheEditsFitTheSource(t *testing.T) {
	t.Chdir("../../../..")
	if err := write(4, t.TempDir()); err != nil {
		t.Fatalf("%v; if the code has moved, move the edit with it", err)
	}
}
