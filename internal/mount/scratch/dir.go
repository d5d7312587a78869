package scratch

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// Dir is --scratch-dir. It is kept open, because the mount may hide it.
type Dir struct {
	path   string
	hidden bool

	mu   sync.Mutex
	root *os.Root
}

// OpenDir must be called before anything is mounted on mountpoint.
func OpenDir(path, mountpoint string) (*Dir, error) {
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, fmt.Errorf("--scratch-dir: %w", err)
	}
	within, err := filepath.Rel(resolved(mountpoint), resolved(path))
	s := &Dir{path: resolved(path), hidden: err != nil || filepath.IsLocal(within), root: root}
	trial, err := s.NewFile()
	if err != nil {
		s.Close()
		return nil, err
	}
	trial.Close()
	return s, nil
}

// resolved returns the absolute path of a folder, without links.
func resolved(path string) string {
	path, _ = filepath.Abs(path) // both have been opened a moment ago
	path, _ = filepath.EvalSymlinks(path)
	return path
}

// NewFile returns a file that has no name, so that none is left behind. If the folder has been removed, as by a cleaner
// of /tmp, it makes that anew, or takes the one that has its path now.
func (s *Dir) NewFile() (*File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := "mayfly-mount-" + rand.Text()
	create := func() (*os.File, error) { return s.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600) }
	disk, err := create()
	if errors.Is(err, fs.ErrNotExist) && !s.hidden {
		if err = s.reopen(); err == nil {
			disk, err = create()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("--scratch-dir %s: %w", s.path, err)
	}
	_ = s.root.Remove(name) // it can fail only if a cleaner has been quicker
	return &File{disk: disk, pages: map[int64]*[blocksOfAPage]sum{}}, nil
}

func (s *Dir) reopen() error {
	if err := os.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(s.path)
	if err == nil {
		s.root.Close()
		s.root = root
	}
	return err
}

func (s *Dir) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.root.Close()
}
