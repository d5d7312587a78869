package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func (p *place) put(name string, data []byte) error {
	_, err := p.s3().PutObject(p.Context(), &s3.PutObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name), Body: bytes.NewReader(data)})
	return err
}

func (p *place) delete(name string) error {
	_, err := p.s3().DeleteObject(p.Context(), &s3.DeleteObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name)})
	return err
}

// received fails the test unless a spy's step has been taken, and has succeeded.
func (p *place) received(outcome <-chan error) {
	p.Helper()
	if len(outcome) == 0 {
		p.Fatal("the request that the spy waits for has not come")
	}
	p.must(<-outcome)
}

// Each change takes effect, and somebody else changes the key again before the mount's connection breaks. The later
// change puts back just what the mount's condition had found.
func lostAnswersAndLaterChanges(p *place) {
	s, old, long := p.startSpy(), []byte("old"), randomBytes(part+100)
	m := p.mount(s.url)
	write := func(data []byte) func(string) error {
		return func(name string) error { return os.WriteFile(m.path(name), data, 0o644) }
	}
	restore := func(name string) error { return p.put(name, old) }
	for _, heard := range []bool{true, false} {
		for what, c := range map[string]struct {
			before        []byte
			change, later func(name string) error
		}{
			"create":          {nil, write(old), p.delete},
			"create in parts": {nil, write(long), p.delete},
			"overwrite":       {old, write([]byte("new")), restore},
			"unlink":          {old, func(name string) error { return syscall.Unlink(m.path(name)) }, restore},
			"chmod":           {old, func(name string) error { return os.Chmod(m.path(name), 0o600) }, restore},
		} {
			name := fmt.Sprint(what, heard)
			if c.before != nil {
				p.must(p.put(name, c.before))
				p.awaitNextSecond()
			}
			later := make(chan error, 1)
			s.next.Store(&mishap{passedOn: true, heard: heard, breaks: true, meanwhile: func() { later <- c.later(name) }})
			err := c.change(name)
			p.received(later)
			p.stored(name, c.before)
			if err != nil && (!errors.Is(err, syscall.EIO) || heard && p.bucket != "linked") { // the log knows what has become of a try
				p.Errorf("%s: %v", name, err)
			}
			if c.before != nil && p.stat(m.path(name)).Mode() != 0o644 {
				p.Errorf("%s: the later version's mode has been changed", name)
			}
		}

		lock, taken := fmt.Sprint("lock", heard), make(chan error, 1)
		p.must(os.Mkdir(m.path(lock), 0o755))
		s.next.Store(&mishap{passedOn: true, heard: heard, breaks: true, meanwhile: func() { taken <- p.put(lock+"/", nil) }})
		p.must(syscall.Rmdir(m.path(lock)))
		p.received(taken)
		p.stored(lock+"/", []byte{})
	}
}

// A Complete's fate is unknown, and its repeat finds the upload gone. The key still has the version before, so it is safe
// to upload the file again.
func abortedAfterALostRequest(p *place) {
	s, data := p.startSpy(), randomBytes(part+100)
	m := p.mount(s.url)
	p.must(p.put("f", []byte("old")))
	s.next.Store(&mishap{breaks: true, meanwhile: func() { s.next.Store(&mishap{status: 404, code: "NoSuchUpload"}) }})
	p.must(os.WriteFile(m.path("f"), data, 0o644))
	p.stored("f", data)
}

func renameOfAnOpenFile(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(p.put("log", []byte("1")))
	f := p.open(m.path("log"), os.O_WRONLY|os.O_APPEND)
	s.next.Store(&mishap{passedOn: true, breaks: true})
	p.must(os.Rename(m.path("log"), m.path("rotated")))
	p.write(f, []byte("2"))
	p.must(f.Close())
	p.stored("rotated", []byte("12"))
}

func failedSyncAndDelete(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	f := p.open(m.path("f"), os.O_WRONLY|os.O_CREATE)
	p.write(f, []byte("once"))
	deleted := make(chan error, 1)
	s.next.Store(&mishap{passedOn: true, breaks: true, meanwhile: func() { deleted <- p.delete("f") }})
	p.fails(f.Sync(), syscall.EIO)
	p.received(deleted)
	p.fails(f.Close(), syscall.ESTALE)
	p.stored("f", nil)
}

// An editor carries the metadata of the mount's failed write over to its own version.
func failedSyncAndEdit(p *place) {
	s := p.startSpy()
	m := p.mount(s.url)
	p.must(p.put("f", []byte("1")))
	f := p.open(m.path("f"), os.O_WRONLY|os.O_APPEND)
	p.write(f, []byte("2"))
	s.next.Store(&mishap{passedOn: true, status: 400, code: "Unheard"})
	p.fails(f.Sync(), syscall.EIO)
	head, err := p.s3().HeadObject(p.Context(), &s3.HeadObjectInput{Bucket: &p.bucket, Key: new(p.prefix + "f")})
	p.must(err)
	_, err = p.s3().PutObject(p.Context(), &s3.PutObjectInput{Bucket: &p.bucket, Key: new(p.prefix + "f"), Body: bytes.NewReader([]byte("13")), Metadata: head.Metadata})
	p.must(err)
	p.fails(f.Close(), syscall.ESTALE)
	p.stored("f", []byte("13"))
}

func equalBytes(p *place) {
	a, b := p.twoMounts()
	for size, data := range map[string][]byte{"short": []byte("private"), "long": randomBytes(part + 100)} {
		for what, change := range map[string]func(path string) error{
			"chmod":     func(path string) error { return os.Chmod(path, 0o600) },
			"made anew": func(path string) error { return errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600)) },
		} {
			name := size + " " + what
			p.must(os.WriteFile(a.path(name), data, 0o644))
			f := p.open(a.path(name), os.O_WRONLY|os.O_APPEND)
			p.must(change(b.path(name)))
			p.stat(a.path(name)) // a lookup must not let the open file go on from the new version
			p.write(f, []byte("more"))
			p.fails(f.Close(), syscall.ESTALE)
			p.stored(name, data)
			if mode := p.stat(a.path(name)).Mode(); mode != 0o600 {
				p.Errorf("%s has the mode %v", name, mode)
			}
		}
	}
}
