// Package overlay lets tests and the lab build programs from edited copies of source files, by `go build -overlay`.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Edit replaces the only occurrence of Old in a file.
type Edit struct{ Path, Old, New string }

// Replace returns an Edit.
func Replace(path, old, new string) Edit { return Edit{path, old, new} }

// Runtime returns the folder of the source of Go's runtime.
func Runtime() (string, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	return filepath.Join(strings.TrimSpace(string(root)), "src", "runtime"), nil
}

// Write puts the edited copies into dir, and returns the path of the overlay.json there that names them.
func Write(dir string, edits []Edit) (string, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	copies := map[string]string{}
	for _, e := range edits {
		source, edited := copies[e.Path]
		if !edited {
			source = e.Path
			// With another ending, the copy is not taken for a package of the project.
			copies[e.Path] = filepath.Join(dir, fmt.Sprintf("%d-%s.txt", len(copies), filepath.Base(e.Path)))
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if strings.Count(string(text), e.Old) != 1 {
			return "", fmt.Errorf("%s has changed: expected one %q", e.Path, e.Old)
		}
		if err := os.WriteFile(copies[e.Path], []byte(strings.Replace(string(text), e.Old, e.New, 1)), 0o644); err != nil {
			return "", err
		}
	}
	names, err := json.Marshal(struct{ Replace map[string]string }{copies})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, names, 0o644)
}
