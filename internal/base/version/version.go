// Package version says which commit a program was built from.
package version

// stamp is set by the linker; see the Makefile.
var stamp = "unknown"

// String returns what `git describe` said when the program was built.
func String() string { return stamp }
