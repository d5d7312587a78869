package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"
)

// labCommand hands the process over to mayfly-lab. The lab is a program of its
// own, so that no stand-in or fault injector is linked into a real node.
type labCommand struct {
	Args []string `arg:"" optional:""`
}

func (c *labCommand) Run(parsed *kong.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	lab := filepath.Join(filepath.Dir(self), "mayfly-lab")
	name := parsed.Selected().Name
	err = syscall.Exec(lab, append([]string{lab, name}, c.Args...), os.Environ())
	return fmt.Errorf("%s needs %s, which `make build` builds and `go install ./lab/cmd/...` installs: %w", name, lab, err)
}
