package mount

// In a contest, two mounts and an S3 client work on the same few names, with so few texts that equal bytes are common.
//
// The seed decides each call, each fault, and what the others do while a call's answer is held back. So the order in which
// changes take effect is known, and the model is no more than a version for each name. After each call the store must
// agree with it.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

const lockName = "lock/"

// version is what the model has under a name. Each change makes a new number, and an absent name has the zero version.
type version struct {
	number int
	text   string
	mode   fs.FileMode
}

type contest struct {
	*place
	seed     uint64
	random   *rand.Rand
	machines [2]*machine
	history  []string
	played   map[string]int // how often each kind of call and fault was

	versions map[string]version
	made     int
	holder   *machine // of the lock
}

// machine is a mount behind a spy. It has at most one file open.
type machine struct {
	*mounted
	label string
	spy   *spy

	file    *os.File
	name    string
	base    version // that it was opened from
	draft   string  // all that it will have at its close
	unsent  string  // the end of that, if it is written only just before the close
	mapping []byte  // of an earlier descriptor, whose RELEASE it holds back
}

// move is one call.
type move struct {
	kind, what string
	do         func() error
	want       error
	// apply changes the model. It is nil if the call changes nothing.
	apply func()
	// undo returns a move of somebody else's that puts back what this one has found.
	undo func() move
}

func playContest(p *place, seed uint64, steps int) {
	c := &contest{place: p, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), versions: map[string]version{}, played: map[string]int{}}
	for i, label := range []string{"the direct mount", "the mount behind a proxy"} {
		s := p.startSpy()
		s.passesForDirect.Store(i == 0)
		c.machines[i] = &machine{mounted: p.mount(s.url), label: label, spy: s}
		defer c.machines[i].letGo()
	}
	faults := []string{"slow answer", "lost answer", "lost request", "killed agent", "lost answer", "slow answer", "killed mount", "lost answer"}
	for step, struck := 0, 0; step < steps || struck < len(faults); step++ {
		m := pick(c.random, c.machines[0], c.machines[1], c.machines[0], c.machines[1], nil)
		next := c.draw(m)
		if m == nil || next.apply == nil || c.random.IntN(3) == 0 {
			c.play(next)
			if next.kind == "open" && c.random.IntN(2) == 0 {
				c.play(c.keepingBytes(m))
			}
			c.checkStore()
			continue
		}
		c.playWith(faults[struck%len(faults)], m, next)
		if struck++; struck == len(faults) { // restarts take long
			faults = slices.DeleteFunc(faults, func(fault string) bool { return strings.HasPrefix(fault, "killed") })
		}
	}
	p.Log(c.played)
}

func (c *contest) note(format string, args ...any) {
	c.history = append(c.history, fmt.Sprintf(format, args...))
}

func (c *contest) fail(format string, args ...any) {
	c.Helper()
	c.Fatalf("seed %d: %s, after\n%s", c.seed, fmt.Sprintf(format, args...), strings.Join(c.history[max(0, len(c.history)-15):], "\n"))
}

func (c *contest) play(next move) {
	c.note("%s", next.what)
	c.played[next.kind]++
	if err := next.do(); !errors.Is(err, next.want) {
		c.fail("got %v, want %v", err, next.want)
	}
	if next.apply != nil {
		next.apply()
	}
}

// playWith plays a change with a fault. Only where nothing can know the change's fate may it fail, and then with EIO.
func (c *contest) playWith(fault string, m *machine, next move) {
	muted := !m.spy.passesForDirect.Load() && c.random.IntN(2) == 0
	c.note("%s, with a %s (interim answers lost: %t)", next.what, fault, muted)
	c.played[next.kind]++
	c.played[fault]++
	var err error
	if fault == "lost request" {
		m.spy.next.Store(&mishap{breaks: true})
		if err = next.do(); err == nil {
			next.apply()
		}
	} else {
		err = c.holdAnswer(fault, m, next, muted)
	}
	mayFail := fault == "lost request" && !m.spy.passesForDirect.Load() || fault != "lost request" && fault != "slow answer" && (muted || c.bucket == "linked")
	c.note("the call with the %s has ended: %v", fault, err)
	if fault == "killed mount" {
		c.remount(m)
	} else if err != nil && !(mayFail && errors.Is(err, syscall.EIO)) {
		c.fail("the call has failed")
	}
	c.checkStore()
}

// holdAnswer lets a change take effect, and has the others go on before its mount learns of that.
func (c *contest) holdAnswer(fault string, m *machine, next move, muted bool) error {
	held, resumed, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	m.spy.muted.Store(muted)
	m.spy.afterChange.Store(new(func() (lose bool) {
		m.spy.muted.Store(false)
		close(held)
		<-resumed
		return fault != "slow answer"
	}))
	go func() { ended <- next.do() }()
	select {
	case <-held:
	case err := <-ended:
		c.fail("the call has changed nothing: %v", err)
	}
	func() {
		defer close(resumed)
		next.apply()
		if c.random.IntN(4) > 0 {
			c.play(next.undo())
		} else {
			c.play(c.draw(pick(c.random, nil, c.other(m))))
		}
		switch fault {
		case "killed agent":
			c.restartAgent()
		case "killed mount":
			m.kill()
		}
	}()
	return <-ended
}

func (c *contest) restartAgent() {
	_, err := c.cluster.API.Inject(c.Context(), labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Kill})
	c.must(errors.Join(err, c.cluster.API.Heal(c.Context())))
	labtest.Eventually(c, patience, func() error {
		_, err := c.s3().HeadBucket(c.Context(), &s3.HeadBucketInput{Bucket: &c.bucket})
		return err
	})
}

// remount first closes the other mount's file, which the start of a process would publish.
func (c *contest) remount(m *machine) {
	m.letGo()
	if other := c.other(m); other.file != nil {
		c.play(c.closing(other))
	}
	m.mounted = c.mountOn(m.dir, m.spy.url)
}

func (m *machine) letGo() {
	_ = unix.Munmap(m.mapping) // there may be none
	m.file.Close()
	m.mapping, m.file, m.name = nil, nil, ""
}

func (c *contest) other(m *machine) *machine {
	if m == c.machines[0] {
		return c.machines[1]
	}
	return c.machines[0]
}

func (c *contest) checkStore() {
	c.Helper()
	for _, name := range []string{"a", "b", "c", lockName} {
		var got version
		o, err := c.s3().GetObject(c.Context(), &s3.GetObjectInput{Bucket: &c.bucket, Key: new(c.prefix + name)})
		if _, absent := errors.AsType[*types.NoSuchKey](err); !absent {
			c.must(err)
			text, err := io.ReadAll(o.Body)
			c.must(errors.Join(err, o.Body.Close()))
			got = version{c.versions[name].number, string(text), 0o644}
			if mode, err := strconv.Atoi(o.Metadata["mode"]); err == nil {
				got.mode = fs.FileMode(mode).Perm()
			}
		}
		if got != c.versions[name] {
			c.fail("the store has %q with %v as %s, and the model %q with %v", got.text, got.mode, name, c.versions[name].text, c.versions[name].mode)
		}
	}
}

func (c *contest) set(name, text string, mode fs.FileMode) {
	c.made++
	c.versions[name] = version{c.made, text, mode}
}

// draw returns a call of a machine, or of the S3 client if that is nil. A machine's other calls leave its open file's name alone.
func (c *contest) draw(m *machine) move {
	names := []string{"a", "b", "c"}
	if m != nil {
		names = slices.DeleteFunc(names, func(name string) bool { return name == m.name })
	}
	c.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for _, other := range c.machines { // a name that another has open is the most interesting
		if i := slices.Index(names, other.name); i >= 0 && c.random.IntN(2) == 0 {
			names[0], names[i] = names[i], names[0]
		}
	}
	name, text := names[0], pick(c.random, "x", "y")
	switch {
	case m == nil && c.versions[name].number != 0:
		return c.putting(name, pick(c.random, c.versions[name], c.versions[name], version{1, text, 0}, version{}))
	case m == nil:
		return c.putting(name, version{1, text, 0})
	case m.mapping != nil:
		return c.unmapping(m)
	case m.file != nil && c.random.IntN(2) == 0:
		return pick(c.random, c.closing(m), c.closing(m), c.closing(m), c.lookingUp(m))
	case m.file == nil && c.random.IntN(2) == 0:
		return c.opening(m, name, text)
	}
	rename := c.renaming(m, name, names[1])
	return pick(c.random, rename, rename, c.reading(m, name), c.unlinking(m, name), c.chmodding(m, name, pick[fs.FileMode](c.random, 0o600, 0o640)), c.locking(m))
}

// putting has the S3 client store a version's text, or delete the name if the version is absent.
func (c *contest) putting(name string, v version) move {
	if v.number == 0 {
		return move{kind: "delete", what: "the client deletes " + name, do: func() error { return c.delete(name) }, apply: func() { delete(c.versions, name) }}
	}
	input := &s3.PutObjectInput{Bucket: &c.bucket, Key: new(c.prefix + name), Body: bytes.NewReader([]byte(v.text))}
	if c.bucket == "linked" { // which cannot tell two writes of one second apart if nothing at all differs
		input.Metadata = map[string]string{"write": fmt.Sprint(c.made)}
	}
	return move{kind: "put", what: fmt.Sprintf("the client puts %q as %s", v.text, name), apply: func() { c.set(name, v.text, 0o644) }, do: func() error {
		_, err := c.s3().PutObject(c.Context(), input)
		return err
	}}
}

// keepingBytes has somebody else give a machine's open file a new version with the same bytes.
func (c *contest) keepingBytes(m *machine) move {
	if other := c.other(m); other.name != m.name && c.random.IntN(2) == 0 {
		return c.chmodding(other, m.name, 0o660)
	}
	return c.putting(m.name, m.base)
}

// onExisting completes a move that fails with ENOENT unless its name has a version.
func (c *contest) onExisting(name string, next move) move {
	found := c.versions[name]
	if found.number == 0 {
		next.want = syscall.ENOENT
		next.apply = nil
	}
	if next.undo == nil {
		next.undo = func() move { return c.putting(name, found) }
	}
	return next
}

func (c *contest) reading(m *machine, name string) move {
	return c.onExisting(name, move{kind: "read", what: m.label + " reads " + name, do: func() error {
		text, err := os.ReadFile(m.path(name))
		if want := c.versions[name]; err == nil && (string(text) != want.text || c.stat(m.path(name)).Mode() != want.mode) {
			return fmt.Errorf("the text %q, or a wrong mode", text)
		}
		return err
	}})
}

func (c *contest) unlinking(m *machine, name string) move {
	return c.onExisting(name, move{
		kind: "unlink", what: m.label + " unlinks " + name,
		do: func() error { return syscall.Unlink(m.path(name)) }, apply: func() { delete(c.versions, name) },
	})
}

func (c *contest) chmodding(m *machine, name string, mode fs.FileMode) move {
	next := move{kind: "chmod", what: fmt.Sprintf("%s gives %s the mode %v", m.label, name, mode), do: func() error { return os.Chmod(m.path(name), mode) }}
	if found := c.versions[name]; found.mode != mode {
		next.apply = func() { c.set(name, found.text, mode) }
	}
	return c.onExisting(name, next)
}

func (c *contest) renaming(m *machine, from, to string) move {
	moved, replaced := c.versions[from], c.versions[to]
	return c.onExisting(from, move{
		kind: "rename", what: m.label + " renames " + from + " to " + to,
		do: func() error { return syscall.Rename(m.path(from), m.path(to)) },
		apply: func() {
			delete(c.versions, from)
			c.set(to, moved.text, moved.mode)
		},
		undo: func() move {
			if other := c.other(m); other.name != from && other.name != to {
				return c.renaming(other, to, from)
			}
			return pick(c.random, c.putting(from, moved), c.putting(to, replaced))
		},
	})
}

// locking has a machine free the lock if it holds it, and otherwise take it if it is free.
func (c *contest) locking(m *machine) move {
	path := m.path(lockName)
	switch c.holder {
	case nil:
		return move{
			kind: "mkdir", what: m.label + " takes the lock", do: func() error { return os.Mkdir(path, 0o700) },
			apply: func() {
				c.holder = m
				c.set(lockName, "", 0o700)
			},
			undo: func() move { return c.draw(nil) },
		}
	case m:
		return move{
			kind: "rmdir", what: m.label + " frees the lock", do: func() error { return syscall.Rmdir(path) },
			apply: func() {
				c.holder = nil
				delete(c.versions, lockName)
			},
			undo: func() move { return c.locking(c.other(m)) },
		}
	}
	return move{kind: "mkdir", what: m.label + " finds the lock taken", want: syscall.EEXIST, do: func() error { return os.Mkdir(path, 0o700) }}
}

func (c *contest) opening(m *machine, name, text string) move {
	base, flags := c.versions[name], pick(c.random, os.O_APPEND, os.O_TRUNC)
	maps := base.number != 0 && c.random.IntN(2) == 0
	writesLate := !maps && c.random.IntN(2) == 0
	return move{kind: "open", what: fmt.Sprintf("%s opens %s to write %q (append: %t, mapped before: %t)", m.label, name, text, flags == os.O_APPEND, maps), do: func() (err error) {
		if maps {
			m.mapping = c.mapAndClose(m.path(name))
		}
		if m.file, err = os.OpenFile(m.path(name), os.O_WRONLY|os.O_CREATE|flags, 0o600); err != nil {
			return err
		}
		m.name, m.base, m.draft, m.unsent = name, base, text, text
		if flags == os.O_APPEND {
			m.draft = base.text + text
		}
		if !writesLate {
			m.unsent = ""
			_, err = m.file.WriteString(text)
		}
		return err
	}}
}

func (c *contest) unmapping(m *machine) move {
	return move{kind: "munmap", what: m.label + " unmaps " + m.name, do: func() error {
		defer time.Sleep(releaseTime)
		mapping := m.mapping
		m.mapping = nil
		return unix.Munmap(mapping)
	}}
}

func (c *contest) lookingUp(m *machine) move {
	return move{kind: "stat", what: m.label + " looks up " + m.name, do: func() error {
		if _, err := os.Stat(m.path(m.name)); !errors.Is(err, syscall.ENOENT) {
			return err
		}
		return nil
	}}
}

// closing succeeds only if the name still has the very version that was opened.
func (c *contest) closing(m *machine) move {
	name, base, draft := m.name, m.base, m.draft
	next := move{kind: "close", what: m.label + " closes " + name, undo: func() move { return c.putting(name, base) }}
	next.do = func() error {
		file, unsent, mapping := m.file, m.unsent, m.mapping
		m.mapping, m.file, m.name = nil, nil, ""
		_ = unix.Munmap(mapping) // there may be none
		_, err := file.WriteString(unsent)
		return errors.Join(err, file.Close())
	}
	switch {
	case c.versions[name] != base:
		next.kind = "stale close"
		next.want = syscall.ESTALE
	case base.number == 0:
		next.apply = func() { c.set(name, draft, 0o600) }
	default:
		next.apply = func() { c.set(name, draft, base.mode) }
	}
	return next
}
