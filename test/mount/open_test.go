package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/labtest"
)

// releaseTime is long enough for a mount to act on a RELEASE, which nobody can wait for.
const releaseTime = 300 * time.Millisecond

// mapAndClose returns a mapping whose munmap sends the RELEASE of its descriptor.
func (p *place) mapAndClose(path string) []byte {
	f := p.open(path, os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(p.stat(path).Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	p.must(errors.Join(err, f.Close()))
	return mapped
}

func lateRelease(p *place) {
	m := p.mount(p.cluster.Agents[0])
	p.must(os.WriteFile(m.path("f"), []byte("old"), 0o644))
	mapped := p.mapAndClose(m.path("f"))
	f := p.open(m.path("f"), os.O_WRONLY|os.O_TRUNC)
	p.write(f, []byte("n"))
	p.must(unix.Munmap(mapped))
	time.Sleep(releaseTime)
	p.stored("f", []byte("old"))
	p.write(f, []byte("ew"))
	p.must(f.Close())
	p.stored("f", []byte("new"))

	mapped, other := p.mapAndClose(m.path("f")), p.mount(p.cluster.Agents[0])
	mapped[0] = 'f'
	p.must(unix.Munmap(mapped))
	labtest.Eventually(p, patience, func() error {
		if got, _ := os.ReadFile(other.path("f")); string(got) != "few" {
			return errors.New("the mapping's bytes have not been published")
		}
		return nil
	})
}

func lostMapping(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(os.WriteFile(m.path("f"), []byte("old"), 0o644))
	mapped := p.mapAndClose(m.path("f"))
	mapped[0] = 'c'
	s.next.Store(&mishap{status: 403, code: "QuotaExceeded"})
	p.must(unix.Munmap(mapped))
	labtest.Eventually(p, patience, func() error {
		if _, err := os.ReadFile(m.path("f")); !errors.Is(err, syscall.EIO) {
			return errors.New("no open has failed")
		}
		return nil
	})
	p.reads(m.path("f"), []byte("old"))

	mapped = p.mapAndClose(m.path("f"))
	mapped[0] = 'c'
	tried := make(chan struct{})
	s.next.Store(&mishap{status: 403, code: "QuotaExceeded", meanwhile: func() { close(tried) }})
	p.must(unix.Munmap(mapped))
	select {
	case <-tried:
	case <-time.After(patience):
	}
	p.fails(syscall.Rename(m.path("f"), m.path("g")), syscall.EIO)
	p.stored("g", nil)
}

func refusedEdits(p *place) {
	s, data := p.startSpy(), randomBytes(3*mib)
	m := p.mount(s.url)
	f := p.open(m.path("f"), os.O_RDWR|os.O_CREATE) // so that the scratch file has the bytes
	p.write(f, data)
	p.must(f.Sync())
	whole, err := readUncached(f, 0, 1<<30)
	p.must(err)
	before := p.stat(m.path("f"))

	var reader errgroup.Group
	var during string
	s.next.Store(&mishap{status: 403, code: "AccessDenied", meanwhile: func() {
		reader.Go(func() (err error) {
			during, err = readUncached(f, 0, 1<<30)
			return err
		})
		time.Sleep(releaseTime)
	}})
	p.fails(os.Truncate(m.path("f"), 100), syscall.EACCES)
	s.next.Store(&mishap{status: 403, code: "AccessDenied"})
	p.fails(os.Chmod(m.path("f"), 0o600), syscall.EACCES)

	after, err := readUncached(f, 0, 1<<30)
	p.must(errors.Join(err, reader.Wait(), f.Close()))
	if during != whole || after != whole {
		p.Errorf("of %s, the open file gave %s during the truncate, and %s after it", whole, during, after)
	}
	p.stored("f", data)
	if now := p.stat(m.path("f")); now.Mode() != before.Mode() || !now.ModTime().Equal(before.ModTime()) {
		p.Errorf("the file has the mode %v and the time %v", now.Mode(), now.ModTime())
	}
}

// The truncate takes effect although it fails, so the kernel goes on with the old size.
func appendAfterFailedTruncate(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(p.put("log", []byte("the old lines")))
	f := p.open(m.path("log"), os.O_WRONLY|os.O_APPEND)
	s.next.Store(&mishap{passedOn: true, status: 400, code: "Unheard"})
	p.fails(os.Truncate(m.path("log"), 0), syscall.EIO)
	p.write(f, []byte("new"))
	p.fails(f.Close(), syscall.ESTALE)
	p.stored("log", []byte{})
}

func locksOutlastFailures(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(os.WriteFile(m.path("db"), []byte("1"), 0o644))
	p.must(unix.Flock(int(p.open(m.path("db"), os.O_RDONLY).Fd()), unix.LOCK_EX))
	isLocked := func() {
		p.Helper()
		p.fails(unix.Flock(int(p.open(m.path("db"), os.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), syscall.EWOULDBLOCK)
	}
	want := []byte("1")
	for _, passedOn := range []bool{false, true} {
		f := p.open(m.path("db"), os.O_WRONLY|os.O_APPEND)
		p.write(f, []byte("s"))
		s.next.Store(&mishap{passedOn: passedOn, status: 400, code: "Unheard"})
		p.fails(f.Sync(), syscall.EIO)
		isLocked()
		p.must(f.Close())
		want = append(want, 's')

		f = p.open(m.path("db"), os.O_WRONLY|os.O_APPEND)
		p.write(f, []byte("c"))
		s.next.Store(&mishap{passedOn: passedOn, status: 400, code: "Unheard"})
		p.fails(f.Close(), syscall.EIO)
		if passedOn {
			want = append(want, 'c')
		}
		isLocked()
		p.reads(m.path("db"), want)
		p.stored("db", want)
	}
}

// Another machine changes a file, or makes the same one, while a program of this one holds its locks.
func locksOutlastOthersUse(p *place) {
	a, b := p.twoMounts()
	whole := unix.Flock_t{Type: unix.F_WRLCK}
	for name, c := range map[string]struct {
		published bool
		change    func(path string) error
	}{
		"new":       {false, func(path string) error { return os.WriteFile(path, nil, 0o644) }},
		"rewritten": {true, func(path string) error { return os.WriteFile(path, []byte("theirs"), 0o644) }},
		"touched":   {true, func(path string) error { return os.Chmod(path, 0o600) }},
	} {
		holder := p.open(a.path(name), os.O_WRONLY|os.O_CREATE)
		if c.published {
			p.must(holder.Sync())
			p.write(holder, []byte("pid"))
		}
		p.must(errors.Join(unix.Flock(int(holder.Fd()), unix.LOCK_EX), unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK, &whole)))
		p.must(c.change(b.path(name)))
		theirs, err := os.ReadFile(b.path(name))
		p.must(err)

		later := p.open(a.path(name), os.O_WRONLY|os.O_APPEND)
		p.fails(unix.Flock(int(later.Fd()), unix.LOCK_EX|unix.LOCK_NB), syscall.EWOULDBLOCK)
		p.fails(unix.FcntlFlock(later.Fd(), unix.F_OFD_SETLK, &whole), syscall.EAGAIN)
		p.write(later, []byte("later"))
		p.must(later.Sync())
		p.fails(holder.Close(), syscall.ESTALE)
		p.must(errors.Join(unix.Flock(int(later.Fd()), unix.LOCK_EX), unix.FcntlFlock(later.Fd(), unix.F_OFD_SETLKW, &whole)))
		p.stored(name, append(theirs, "later"...))
	}
}

func failedCloseOfADuplicate(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	f := p.open(m.path("tmp"), os.O_WRONLY|os.O_CREATE)
	p.write(f, []byte("header "))
	p.must(f.Sync())
	p.write(f, []byte("body"))
	s.next.Store(&mishap{status: 403, code: "QuotaExceeded"})
	p.fails(closeDuplicate(f), syscall.EDQUOT)
	p.must(os.Rename(m.path("tmp"), m.path("out")))
	p.stored("out", []byte("header body"))
}

func oldDescriptor(p *place) {
	a, b := p.twoMounts()
	p.must(os.WriteFile(a.path("f"), nil, 0o644))
	f := p.open(a.path("f"), os.O_RDONLY)
	p.must(errors.Join(os.Remove(b.path("f")), os.WriteFile(b.path("f"), nil, 0o600)))
	p.stat(a.path("f"))
	p.fails(f.Chmod(0o666), syscall.ESTALE)
	if mode := p.stat(b.path("f")).Mode(); mode != 0o600 {
		p.Errorf("the later file has the mode %v", mode)
	}
}

// A second program has looked the name up, and so has the draft's size, when the first one's close fails.
func appendMeetsFailedClose(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(p.put("log", []byte("the old lines")))
	first := p.open(m.path("log"), os.O_WRONLY)
	p.must(first.Truncate(3))
	found := p.open(m.path("log"), unix.O_PATH)
	s.next.Store(&mishap{status: 403, code: "QuotaExceeded"})
	p.fails(first.Close(), syscall.EDQUOT)
	time.Sleep(releaseTime)
	want := []byte("the old lines")
	if second, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", found.Fd()), os.O_WRONLY|os.O_APPEND, 0); !errors.Is(err, syscall.ESTALE) {
		p.must(err)
		p.write(second, []byte("+"))
		p.must(second.Close())
		if want = append(want, '+'); p.stat(m.path("log")).Size() == 4 { // the RELEASE was late, so it has joined the draft
			want = []byte("the+")
		}
	}
	p.stored("log", want)
}

// A HEAD passes although the object's KMS key has been disabled, and a GET does not.
func eachOpenIsAuthorised(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(p.put("f", []byte("secret")))
	p.open(m.path("f"), os.O_RDONLY)
	s.deniesGets.Store(true)
	_, err := os.Open(m.path("f"))
	p.fails(err, syscall.EACCES)
}

// The ranges of a hold fail for good when the key with which it was opened has been withdrawn.
func holdFails(p *place) {
	s, data := p.startSpy(), randomBytes(2*mib)
	p.must(p.put("f", data))
	m := p.mount(s.url)
	f := p.open(m.path("f"), os.O_RDONLY)
	if s.failing.Store(s.held.Load()); s.held.Load() == nil {
		p.Fatal("the agent holds nothing")
	}
	if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, data) {
		p.Errorf("the open file gave %d bytes: %v", len(got), err)
	}
}

// A read has begun before the file is cut, and then finds its version gone, and the new one shorter than its offset.
func readsBesideTruncation(p *place) {
	s, data := p.startSpy(), randomBytes(2*part)
	m := p.mount(s.url)
	p.must(p.put("f", data))
	f := p.open(m.path("f"), os.O_RDWR|syscall.O_DIRECT) // or the cut would wait for the read's pages
	cut := make(chan error, 1)
	s.beforeRange.Store(new(func() {
		s.failing.Store(s.held.Load())
		cut <- errors.Join(f.Truncate(part), f.Sync())
	}))
	got := make([]byte, 4096)
	n, err := unix.Pread(int(f.Fd()), got, part+mib)
	p.received(cut)
	if err != nil || !bytes.Equal(got[:n], data[part+mib:][:n]) {
		p.Errorf("the read gave %d bytes: %v", n, err)
	}
	p.reads(m.path("f"), data[:part])
}

func scratchDamaged(p *place) {
	m := p.mount(p.cluster.Agents[0], "--scratch-dir", p.TempDir())
	p.must(p.put("f", []byte("old")))
	f := p.open(m.path("f"), os.O_WRONLY|os.O_TRUNC)
	p.write(f, []byte("the right bytes"))
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", m.process.Process.Pid))
	p.must(err)
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasSuffix(target, "(deleted)") && strings.Contains(target, "mayfly-mount-") {
			p.must(os.WriteFile(path, []byte("the wrong bytes"), 0))
		}
	}
	p.fails(f.Close(), syscall.EIO)
	p.stored("f", []byte("old"))
}

func scratchMadeAnew(p *place) {
	scratch := p.TempDir()
	m := p.mount(p.cluster.Agents[0], "--scratch-dir", scratch)
	p.must(errors.Join(os.Remove(scratch), os.Mkdir(scratch, 0o700)))
	p.must(os.WriteFile(m.path("f"), []byte("kept"), 0o644))
	p.stored("f", []byte("kept"))
}
