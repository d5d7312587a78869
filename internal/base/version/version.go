// Package version says which commit a program was built from.
package version

import (
	"cmp"
	"runtime/debug"
)

// stamp is set by the linker; see the Makefile.
var stamp string

// String returns what `git describe` said when make built the program. For one
// from `go install`, it is the commit that Go recorded, in the same form.
func String() string { return cmp.Or(stamp, recorded(), "unknown") }

func recorded() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	var commit, dirty string
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			commit = s.Value[:min(7, len(s.Value))]
		case s.Key == "vcs.modified" && s.Value == "true":
			dirty = "-dirty"
		}
	}
	return commit + dirty
}
