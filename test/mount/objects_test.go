package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/cluster/labtest"
)

// awaitNextSecond lets a linked bucket tell the next version of a key from the last, even if nothing else differs.
func (p *place) awaitNextSecond() {
	if p.bucket == "linked" {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + 10*time.Millisecond)))
	}
}

// properties describes what an object has that is true of any bytes, and then what is true only of its own.
func (p *place) properties(name string) (lasting, ofBytes string) {
	client, key := p.s3(), p.prefix+name
	head, err := client.HeadObject(p.Context(), &s3.HeadObjectInput{Bucket: &p.bucket, Key: &key})
	p.must(err)
	tags, err := client.GetObjectTagging(p.Context(), &s3.GetObjectTaggingInput{Bucket: &p.bucket, Key: &key})
	p.must(err)
	lasting = fmt.Sprint(head.StorageClass, " ", head.ServerSideEncryption, " ", head.Metadata["metagenome"], head.Metadata["input-md5"])
	for _, header := range []*string{head.ContentType, head.CacheControl, head.ExpiresString, head.WebsiteRedirectLocation, head.SSEKMSKeyId} {
		lasting += " " + aws.ToString(header)
	}
	for _, tag := range tags.TagSet {
		lasting += " " + *tag.Key + "=" + *tag.Value
	}
	if p.bucket != "linked" {
		acl, err := client.GetObjectAcl(p.Context(), &s3.GetObjectAclInput{Bucket: &p.bucket, Key: &key})
		p.must(err)
		var grants []string
		for _, g := range acl.Grants {
			grants = append(grants, fmt.Sprint(aws.ToString(g.Grantee.ID), aws.ToString(g.Grantee.URI), ":", g.Permission))
		}
		lasting += fmt.Sprint(" ", grants)
	}
	return lasting, aws.ToString(head.ContentEncoding) + head.Metadata["md5chksum"]
}

func keepsProperties(p *place) {
	m := p.mount(p.cluster.Agents[0])
	appending := func(size int) func(string) error {
		return func(path string) error {
			f := p.open(path, os.O_WRONLY|os.O_APPEND)
			p.write(f, randomBytes(size))
			return f.Close()
		}
	}
	for name, c := range map[string]struct {
		change   func(path string) error
		newBytes bool
	}{
		"chmod":       {func(path string) error { return os.Chmod(path, 0o600) }, false},
		"touch":       {func(path string) error { return os.Chtimes(path, time.Now(), time.Now()) }, false},
		"mv":          {func(path string) error { return errors.Join(os.Rename(path, path+"2"), os.Rename(path+"2", path)) }, false},
		"append":      {appending(1), true},
		"long append": {appending(part), true},
	} {
		input := &s3.PutObjectInput{
			Bucket: &p.bucket, Key: new(p.prefix + name), Body: bytes.NewReader(randomBytes(10_000)), ContentType: new("text/x-vcf"), ContentEncoding: new("br"),
			CacheControl: new("no-cache"), Expires: new(time.Unix(3e9, 0)), WebsiteRedirectLocation: new("/elsewhere"), Tagging: new("study=a%20b"),
			StorageClass: types.StorageClassStandardIa, Metadata: map[string]string{"metagenome": "7", "input-md5": "theirs", "md5chksum": "old"},
		}
		if p.bucket != "linked" {
			input.GrantRead = new("id=alt")
			input.GrantFullControl = new("id=main")
		}
		_, err := p.s3().PutObject(p.Context(), input)
		p.must(err)
		want, wantOfBytes := p.properties(name)
		if c.newBytes {
			wantOfBytes = ""
		}
		p.must(c.change(m.path(name)))
		if got, ofBytes := p.properties(name); got != want || ofBytes != wantOfBytes {
			p.Errorf("after %s the object has\n%s, %q; want\n%s, %q", name, got, ofBytes, want, wantOfBytes)
		}
	}
}

func taggedMeanwhile(p *place) {
	m := p.mount(p.cluster.Agents[0])
	for name, data := range map[string][]byte{"short": randomBytes(100), "long": randomBytes(2*part + 100)} {
		p.must(os.WriteFile(m.path(name), data, 0o644))
		f := p.open(m.path(name), os.O_WRONLY|os.O_APPEND)
		for _, looksUp := range []bool{false, true} {
			p.write(f, []byte("more"))
			data = append(data, "more"...)
			time.Sleep(releaseTime) // for the upload to begin
			tags := &types.Tagging{TagSet: []types.Tag{{Key: new("scanned"), Value: new(fmt.Sprint(looksUp))}}}
			_, err := p.s3().PutObjectTagging(p.Context(), &s3.PutObjectTaggingInput{Bucket: &p.bucket, Key: new(p.prefix + name), Tagging: tags})
			p.must(err)
			if looksUp {
				p.stat(m.path(name))
			}
			p.must(f.Sync())
			p.stored(name, data)
			if got, _ := p.properties(name); !strings.Contains(got, fmt.Sprint("scanned=", looksUp)) {
				p.Errorf("%s has lost its tag: %s", name, got)
			}
		}
	}
}

func folderMadeMeanwhile(p *place) {
	a, b := p.twoMounts()
	f := p.open(a.path("out"), os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	p.must(errors.Join(os.Mkdir(b.path("out"), 0o755), os.WriteFile(b.path("out/result"), []byte("kept"), 0o644)))
	p.fails(f.Close(), syscall.ESTALE)
	p.reads(a.path("out/result"), []byte("kept"))
}

// Each change is held on its way until the other machine has made its own, so no look beforehand can see that.
func fileAndFolderAtOnce(p *place) {
	spy := p.startSpy()
	a, b := p.mount(spy.url), p.mount(p.cluster.S3[0])
	data := []byte("kept")
	p.must(os.WriteFile(a.path("source"), data, 0o644))
	writeFile := func(path string) error { return os.WriteFile(path, data, 0o644) }
	makeFolder := func(path string) error { return os.Mkdir(path, 0o755) }
	for name, c := range map[string]struct {
		late, early func(path string) error
		want        syscall.Errno
	}{
		"close":   {writeFile, makeFolder, syscall.ESTALE},
		"symlink": {func(path string) error { return os.Symlink("target", path) }, makeFolder, syscall.EEXIST},
		"rename":  {func(path string) error { return syscall.Rename(a.path("source"), path) }, makeFolder, syscall.EISDIR},
		"mkdir":   {makeFolder, writeFile, syscall.EEXIST},
	} {
		early := make(chan error, 1)
		spy.beforeChange.Store(new(func() { early <- c.early(b.path(name)) }))
		p.fails(c.late(a.path(name)), c.want)
		p.received(early)
		keys, err := p.s3().ListObjectsV2(p.Context(), &s3.ListObjectsV2Input{Bucket: &p.bucket, Prefix: new(p.prefix + name)})
		p.must(err)
		if len(keys.Contents) != 1 || p.stat(a.path(name)).IsDir() != (name != "mkdir") {
			p.Errorf("after a late %s, %d keys have the name, or the wrong one has", name, len(keys.Contents))
		}
	}
	p.reads(a.path("source"), data)
	p.reads(b.path("source"), data)
}

func identicalWriteOfOneSecond(p *place) {
	m, data := p.mount(p.cluster.S3[0]), []byte("same")
	p.awaitNextSecond()
	p.must(p.put("k", data))
	f := p.open(m.path("k"), os.O_WRONLY|os.O_TRUNC)
	p.must(p.put("k", data))
	p.write(f, []byte("over it"))
	p.fails(f.Close(), syscall.ESTALE)
	p.stored("k", data)
}

func fullMetadata(p *place) {
	m := p.mount(p.cluster.Agents[0])
	for name, size := range map[string]int{"nearly": 2000, "full": 2047} {
		_, err := p.s3().PutObject(p.Context(), &s3.PutObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name), Metadata: map[string]string{"n": strings.Repeat("x", size)}})
		p.must(err)
		p.must(os.WriteFile(m.path(name), []byte("new"), 0o644))
		p.stored(name, []byte("new"))
	}
	p.must(os.Chmod(m.path("nearly"), 0o600))
	p.fails(os.Chmod(m.path("full"), 0o600), syscall.ENOSPC)
	if mode := p.stat(p.mount(p.cluster.Agents[0]).path("nearly")).Mode(); mode != 0o600 {
		p.Errorf("another mount finds the mode %v", mode)
	}
}

func foldersOutlastEntries(p *place) {
	a, b := p.twoMounts()
	for _, name := range []string{"run/sample/qc/x", "work/x", "work/y"} {
		p.must(p.put(name, nil))
	}
	p.must(os.RemoveAll(a.path("run/sample")))
	p.stored("run/", []byte{})

	// The kernel never looks a working folder up again, and another machine has given this one its marker.
	here := p.open(a.path("work"), os.O_RDONLY)
	p.must(os.Remove(b.path("work/x")))
	p.must(here.Chmod(0o700))
	p.must(os.RemoveAll(b.path("work")))
	p.fails(here.Chmod(0o750), syscall.ENOENT)
	p.stored("work/", nil)
}

func startTogether(p *place) {
	env, dir := p.mount(p.cluster.Agents[0]).process.Env, p.TempDir()
	const mounts = 6
	p.Cleanup(func() {
		for isMounted(dir) && syscall.Unmount(dir, syscall.MNT_DETACH) == nil { // only if the test has failed
		}
	})
	s, listing := p.startSpy(), atomic.Int32{}
	s.beforeListing.Store(new(func() { // each lists the bucket as it starts
		listing.Add(1)
		for deadline := time.Now().Add(patience); listing.Load() < mounts && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	}))
	ended := make(chan error, mounts)
	for range mounts {
		cmd := exec.Command(filepath.Join(labtest.Bin(p), "mayfly"), "mount", "s3://"+p.bucket, dir, "--endpoint", s.url)
		cmd.Env = env
		p.must(cmd.Start())
		done := make(chan struct{})
		go func() {
			ended <- cmd.Wait()
			close(done)
		}()
		p.Cleanup(func() {
			_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
			<-done
		})
	}
	for range mounts - 1 {
		select {
		case <-ended:
		case <-time.After(patience):
			p.Fatal("several mounts are running on one folder")
		}
	}
	if !isMounted(dir) {
		p.Error("none is running")
	}
}

func successor(p *place) {
	p.must(p.put("input", nil))
	old := p.mount(p.cluster.Agents[0])
	second := exec.CommandContext(p.Context(), filepath.Join(labtest.Bin(p), "mayfly"), "mount", "s3://"+p.bucket, old.dir, "--endpoint", p.cluster.Agents[0])
	second.Env = old.process.Env
	stop := time.AfterFunc(patience/4, func() { _ = second.Process.Signal(syscall.SIGTERM) })
	if said, err := second.CombinedOutput(); !stop.Stop() || err == nil || !strings.Contains(string(said), "End that one first") {
		p.Fatalf("a mount on top of another said %q (%v)", said, err)
	}

	busy := p.open(old.path("input"), os.O_RDONLY)
	if syscall.Unmount(old.dir, syscall.MNT_DETACH) != nil {
		p.must(exec.Command("fusermount3", "-uz", old.dir).Run())
	}
	next := p.mountOn(old.dir, p.cluster.Agents[0])
	p.must(old.process.Process.Signal(syscall.SIGTERM))
	time.Sleep(releaseTime)
	p.must(busy.Close())
	<-old.ended
	if !isMounted(next.dir) {
		p.Fatal("the old mount has unmounted its successor")
	}
	p.must(os.WriteFile(next.path("result"), []byte("kept"), 0o644))
	p.stored("result", []byte("kept"))
}
