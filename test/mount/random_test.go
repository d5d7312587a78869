package mount

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var (
	seed  = flag.Uint64("seed", 1, "the first seed of the random calls")
	steps = flag.Int("steps", 500, "how many random calls to play")
)

// side is a folder, and the descriptors that are open in it.
type side struct {
	dir   string
	files [3]*os.File
}

// call does the same on each side, and returns what it saw.
type call struct {
	name string
	do   func(*side) (any, error)
}

// playRandomCalls makes the same calls on a mount and on a local folder, and expects the same answers. Whenever it has
// closed all its files, another mount must show the local folder too.
func playRandomCalls(p *place, endpoint string, seed uint64, steps int) {
	local, tested, other := &side{dir: p.TempDir()}, &side{dir: p.mount(endpoint).dir}, p.mount(p.cluster.S3[1])
	defer local.closeAll()
	defer tested.closeAll()
	random := rand.New(rand.NewPCG(seed, 0))
	succeeded := 0
	for step := range steps {
		c := drawCall(random)
		want, wantErr := c.do(local)
		got, err := c.do(tested)
		if fmt.Sprint(got) != fmt.Sprint(want) || errnoOf(err) != errnoOf(wantErr) {
			p.Fatalf("seed %d, step %d, %s: got %v (%v), want %v (%v)", seed, step, c.name, got, err, want, wantErr)
		}
		if err == nil {
			succeeded++
		}
		if step%100 == 99 || step == steps-1 {
			p.must(errors.Join(local.closeAll(), tested.closeAll()))
			time.Sleep(time.Second) // for which the other mount remembers a folder's mode
			if want, got := describe(p, local.dir), describe(p, other.dir); got != want {
				p.Fatalf("seed %d, step %d: another mount has\n%swant\n%s", seed, step, got, want)
			}
		}
	}
	if succeeded < steps/3 {
		p.Errorf("only %d of %d calls succeeded", succeeded, steps)
	}
}

func errnoOf(err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno.Error()
	}
	return fmt.Sprint(err)
}

func (s *side) closeAll() (err error) {
	for i := range s.files {
		err = errors.Join(err, s.close(i))
	}
	return err
}

func (s *side) close(i int) error {
	if s.files[i] == nil {
		return nil
	}
	defer func() { s.files[i] = nil }()
	return s.files[i].Close()
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawCall(random *rand.Rand) call {
	drawName := func() string { return pick(random, "", "", "", "d/", "d/e/") + pick(random, "a", "b", "c +%é?") }
	name, second, folder, i := drawName(), drawName(), pick(random, "d", "d/e"), random.IntN(len(side{}.files))
	// Most offsets are near the edge of a page, of what an agent holds, or of a part.
	offset := max(0, pick[int64](random, 0, 0, 4096, mib, part, part, 2*part)+pick(random, 0, 0, -1, 1, random.Int64N(200_000)-100_000))
	data := bytesFrom(random.Uint64(), pick(random, 1, 100, 4096, 70_000, 70_000, mib+1, part+3))
	at := func(s *side, name string) string { return filepath.Join(s.dir, name) }
	onPath := func(what string, do func(path string) error) call {
		return call{what + " " + name, func(s *side) (any, error) { return nil, do(at(s, name)) }}
	}
	// A closed descriptor is first opened, so that few calls are wasted.
	flags := os.O_RDWR | pick(random, 0, os.O_CREATE, os.O_CREATE, os.O_CREATE, os.O_CREATE|os.O_TRUNC, os.O_CREATE|os.O_EXCL, os.O_CREATE|os.O_APPEND)
	onFile := func(what string, do func(f *os.File) (any, error)) call {
		return call{fmt.Sprint(what, " of file ", i, " at ", offset, " for ", len(data)), func(s *side) (_ any, err error) {
			if s.files[i] == nil {
				if s.files[i], err = os.OpenFile(at(s, name), flags, 0o640); err != nil {
					return nil, err
				}
			}
			return do(s.files[i])
		}}
	}
	write := onFile("pwrite", func(f *os.File) (any, error) { return unix.Pwrite(int(f.Fd()), data, offset) })
	mode, date := pick[fs.FileMode](random, 0o600, 0o644, 0o755), time.Unix(random.Int64N(1e9), random.Int64N(1e9))

	return pick(random, write, write, write,
		onFile("write", func(f *os.File) (any, error) { return f.Write(data) }),
		onFile("ftruncate", func(f *os.File) (any, error) { return nil, f.Truncate(offset) }),
		onFile("fsync", func(f *os.File) (any, error) { return nil, f.Sync() }),
		onFile("fchmod", func(f *os.File) (any, error) { return nil, f.Chmod(mode) }),
		onFile("close of a duplicate", func(f *os.File) (any, error) { return nil, closeDuplicate(f) }),
		onFile("write to a mapping", func(f *os.File) (any, error) { return nil, writeMapped(f, data, offset) }),
		onFile("pread", func(f *os.File) (any, error) { return readUncached(f, offset, len(data)) }),
		onFile("read of all", func(f *os.File) (any, error) { return readUncached(f, 0, 1<<30) }),
		call{fmt.Sprint("close ", i), func(s *side) (any, error) { return nil, s.close(i) }},
		call{fmt.Sprint("close ", i), func(s *side) (any, error) { return nil, s.close(i) }},
		call{"rename " + name + " to " + second, func(s *side) (any, error) { return nil, syscall.Rename(at(s, name), at(s, second)) }},
		call{"mkdir " + folder, func(s *side) (any, error) { return nil, os.Mkdir(at(s, folder), mode|0o700) }},
		call{"rmdir " + folder, func(s *side) (any, error) { return nil, syscall.Rmdir(at(s, folder)) }},
		call{"list", func(s *side) (any, error) { return list(at(s, filepath.Dir(name))) }},
		call{"read " + name, func(s *side) (any, error) { return describeFile(at(s, name)) }},
		onPath("unlink", syscall.Unlink),
		onPath("truncate", func(path string) error { return os.Truncate(path, offset) }),
		onPath("chmod", func(path string) error { return os.Chmod(path, mode) }),
		onPath("utimes", func(path string) error { return os.Chtimes(path, date, date) }),
		onPath("symlink", func(path string) error { return os.Symlink(filepath.Base(second), path) }),
	)
}

func closeDuplicate(f *os.File) error {
	fd, err := unix.Dup(int(f.Fd()))
	if err != nil {
		return err
	}
	return unix.Close(fd)
}

func writeMapped(f *os.File, data []byte, offset int64) error {
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	copy(mapped[offset%info.Size():], data)
	return unix.Munmap(mapped)
}

// readUncached first drops the kernel's pages, so that the mount itself answers.
func readUncached(f *os.File, offset int64, length int) (string, error) {
	if err := unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return "", err
	}
	hash := sha256.New()
	n, err := io.Copy(hash, io.NewSectionReader(f, offset, int64(length)))
	return fmt.Sprintf("%d bytes, %.6x", n, hash.Sum(nil)), err
}

func list(dir string) (names []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		names = append(names, fmt.Sprint(e.Name(), " ", e.Type()))
	}
	return names, err
}

// describeFile leaves out a time that no call has set.
func describeFile(path string) (string, error) {
	info, err := os.Lstat(path)
	switch {
	case err != nil:
		return "", err
	case info.IsDir():
		return info.Mode().String(), nil
	case info.Mode()&fs.ModeSymlink != 0:
		return os.Readlink(path)
	}
	data, err := os.ReadFile(path)
	return fmt.Sprintf("%v %d %.6x %d", info.Mode(), info.Size(), sha256.Sum256(data), min(info.ModTime().UnixNano(), 1e18)), err
}

func describe(p *place, dir string) string {
	var text strings.Builder
	p.must(filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		description, err := describeFile(path)
		fmt.Fprintln(&text, path[len(dir):], description)
		return err
	}))
	return text.String()
}
