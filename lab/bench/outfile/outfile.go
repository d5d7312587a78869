// Package outfile creates the files in which benchmarks leave their results.
package outfile

import (
	"fmt"
	"os"
)

// Create is os.Create, but keeps a file that has the name already, as NAME.~N~. It may be anybody's, and a refusal would cost the run.
func Create(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		if err := os.Rename(path, freeName(path)); err != nil {
			return nil, err
		}
	}
	return os.Create(path)
}

func freeName(path string) string {
	for n := 1; ; n++ {
		name := fmt.Sprintf("%s.~%d~", path, n)
		if _, err := os.Lstat(name); err != nil {
			return name
		}
	}
}
