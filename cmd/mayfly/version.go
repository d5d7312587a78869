package main

import (
	"fmt"
	"io"
	"runtime"

	"mayfly/internal/base/version"
)

type versionCommand struct {
	outputFlags
}

func (c *versionCommand) Run(out io.Writer) error {
	platform := runtime.GOOS + "/" + runtime.GOARCH
	return c.print(out, map[string]string{"version": version.String(), "go": runtime.Version(), "platform": platform}, func(w io.Writer) {
		fmt.Fprintln(w, "mayfly", version.String(), runtime.Version(), platform)
	})
}
