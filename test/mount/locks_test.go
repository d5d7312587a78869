package mount

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// randomLocks asks for the same locks on a mount and on a local folder, and expects the same answers. Each descriptor is
// an owner of its own, and the process is one more.
func randomLocks(p *place) {
	sides := []*side{{dir: p.TempDir()}, {dir: p.mount(p.cluster.Agents[0]).dir}}
	for _, s := range sides {
		p.must(os.WriteFile(filepath.Join(s.dir, "f"), []byte("locked"), 0o644))
		defer s.closeAll()
	}
	random, refused := rand.New(rand.NewPCG(*seed, 2)), 0
	for step := range 4 * *steps {
		i, closes := random.IntN(len(side{}.files)), random.IntN(100) == 0
		whole := pick(random, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN)
		command := pick(random, 0, unix.F_SETLK, unix.F_OFD_SETLK, unix.F_OFD_SETLK, unix.F_OFD_GETLK)
		asked := unix.Flock_t{Type: pick[int16](random, unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK), Start: random.Int64N(8), Len: random.Int64N(5)}
		if command == unix.F_OFD_GETLK && asked.Type == unix.F_UNLCK {
			continue
		}
		var answers []string
		for _, s := range sides {
			if s.files[i] == nil {
				s.files[i] = p.open(filepath.Join(s.dir, "f"), os.O_RDWR)
			}
			lock := asked
			var err error
			switch {
			case closes:
				// A descriptor's own locks are freed a little later on a mount, which only a question could show.
				err = unix.FcntlFlock(s.files[i].Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
				p.must(unix.Flock(int(s.files[i].Fd()), unix.LOCK_UN))
				p.must(s.close(i))
			case command == 0:
				err = unix.Flock(int(s.files[i].Fd()), whole|unix.LOCK_NB)
			default:
				err = unix.FcntlFlock(s.files[i].Fd(), command, &lock)
			}
			if err == syscall.EAGAIN {
				refused++
			}
			answers = append(answers, fmt.Sprint(err, lock.Type == unix.F_UNLCK))
		}
		if answers[0] != answers[1] {
			p.Fatalf("seed %d, step %d, command %d (%d, %+v): got %s, want %s", *seed, step, command, whole, asked, answers[1], answers[0])
		}
	}
	if refused < *steps/2 {
		p.Errorf("only %d calls were refused", refused)
	}
}

// SQLite takes a shared lock of another program for proof that both see the same bytes.
func locksOfTwoVersions(p *place) {
	a, b := p.twoMounts()
	p.must(os.WriteFile(a.path("shm"), []byte("index"), 0o644))
	share := func(f *os.File) error {
		return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	}
	p.must(errors.Join(share(p.open(a.path("shm"), os.O_RDWR)), share(p.open(a.path("shm"), os.O_RDWR))))
	p.must(os.Chmod(b.path("shm"), 0o660))
	p.fails(share(p.open(a.path("shm"), os.O_RDWR)), syscall.EAGAIN)
}

func locksFollowTheirFile(p *place) {
	m := p.mount(p.cluster.Agents[0])
	take := func(name string) error {
		return unix.Flock(int(p.open(m.path(name), os.O_RDONLY|os.O_CREATE).Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	p.must(take("a"))
	p.must(os.Rename(m.path("a"), m.path("b")))
	p.fails(take("b"), syscall.EWOULDBLOCK)
	p.must(take("a"))
	p.must(os.Remove(m.path("b")))
	p.must(take("b"))
}
