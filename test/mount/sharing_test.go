package mount

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/labtest"
)

// twoMounts returns one that has its own agent, and one that uses the cluster's.
func (p *place) twoMounts() (a, b *mounted) {
	return p.mount(p.cluster.S3[0]), p.mount(p.cluster.Agents[0])
}

func (p *place) stat(path string) os.FileInfo {
	p.Helper()
	info, err := os.Lstat(path)
	p.must(err)
	return info
}

func openFindsAndKeeps(p *place) {
	a, b := p.twoMounts()
	for _, size := range []int{100, 21 * mib} {
		for writer, reader := range map[*mounted]*mounted{a: b, b: a} {
			first, second := randomBytes(size), randomBytes(size)
			_, err := os.Open(reader.path("f"))
			p.fails(err, syscall.ENOENT)
			p.must(os.WriteFile(writer.path("f"), first, 0o644))
			kept, before := p.open(reader.path("f"), os.O_RDONLY), p.stat(reader.path("f"))

			p.must(os.WriteFile(writer.path("f"), second, 0o644))
			p.reads(reader.path("f"), second)
			if os.SameFile(before, p.stat(reader.path("f"))) {
				p.Error("two versions have one inode")
			}
			p.must(os.Remove(writer.path("f")))
			_, err = os.Open(reader.path("f"))
			p.fails(err, syscall.ENOENT)

			if got, err := io.ReadAll(kept); err != nil || !bytes.Equal(got, first) {
				p.Fatalf("the open file gave %d bytes, which are not its %d: %v", len(got), size, err)
			}
		}
	}
}

// numbered returns a version that tells its number, in each of its lines.
func numbered(n int64, lines int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%015d\n", n), lines+int(n%3))
}

// readNumbered fails unless a file is one whole version, and no older than the latest that had been closed.
func readNumbered(path string, lines int, closed *atomic.Int64) error {
	least := closed.Load()
	got, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var n int64
	fmt.Sscan(strings.TrimLeft(string(got[:min(15, len(got))]), "0"), &n)
	if n < least || !bytes.Equal(got, numbered(n, lines)) {
		return fmt.Errorf("read %d bytes that begin as version %d, after the close of version %d", len(got), n, least)
	}
	return nil
}

func opensRaceWrites(p *place) {
	a, b := p.twoMounts()
	var closed atomic.Int64
	p.must(os.WriteFile(a.path("f"), numbered(0, 10), 0o644))
	group, ctx := errgroup.WithContext(p.Context())
	const versions = 150
	group.Go(func() (err error) {
		for n := int64(1); n <= versions && err == nil; n++ {
			if err = os.WriteFile(a.path("f"), numbered(n, 10), 0o644); err == nil {
				closed.Store(n)
			}
		}
		return err
	})
	for range 3 {
		group.Go(func() (err error) {
			for closed.Load() < versions && ctx.Err() == nil && err == nil {
				err = readNumbered(b.path("f"), 10, &closed)
			}
			return err
		})
	}
	p.must(group.Wait())
}

func conflicts(p *place) {
	a, b := p.twoMounts()
	winner := []byte("the winner")
	for name, c := range map[string]struct {
		before        []byte
		flags, length int
		after         []byte
	}{
		"appended to":          {randomBytes(100), os.O_APPEND, 1, winner},
		"long and appended to": {randomBytes(2*part + 5), os.O_APPEND, 1, winner},
		"rewritten in parts":   {randomBytes(100), os.O_TRUNC, part + 1, winner},
		"created":              {nil, os.O_CREATE | os.O_EXCL, 1, winner},
		"created in parts":     {nil, os.O_CREATE, part + 1, winner},
		"deleted":              {randomBytes(100), 0, 1, nil},
	} {
		if c.before != nil {
			p.must(os.WriteFile(a.path(name), c.before, 0o644))
		}
		loser := p.open(a.path(name), os.O_WRONLY|c.flags)
		p.write(loser, randomBytes(c.length))
		if c.after == nil {
			p.must(os.Remove(b.path(name)))
		} else {
			p.must(os.WriteFile(b.path(name), c.after, 0o644))
		}
		p.fails(loser.Sync(), syscall.ESTALE)
		p.fails(loser.Close(), syscall.ESTALE)
		p.stored(name, c.after)
		if c.after != nil {
			p.reads(a.path(name), c.after)
		}
	}
	p.must(os.Mkdir(a.path("lock"), 0o755))
	p.fails(os.Mkdir(b.path("lock"), 0o755), syscall.EEXIST)
	p.fails(unix.Renameat2(unix.AT_FDCWD, a.path("created"), unix.AT_FDCWD, a.path("appended to"), unix.RENAME_NOREPLACE), syscall.EEXIST)
}

func ordinaryObjects(p *place) {
	m, data := p.mount(p.cluster.S3[0]), randomBytes(2*part+1)
	for _, name := range []string{"implied/in/theirs", "implied//hidden"} {
		_, err := p.s3().PutObject(p.Context(), &s3.PutObjectInput{
			Bucket: &p.bucket, Key: new(p.prefix + name), Body: bytes.NewReader(data), ContentType: new("text/x-sam"), Metadata: map[string]string{"sample": "7"},
		})
		p.must(err)
	}
	if names, err := list(m.path("implied")); !slices.Equal(names, []string{"in d---------"}) {
		p.Errorf("the folder has %q (%v)", names, err)
	}
	p.reads(m.path("implied/in/theirs"), data)
	p.must(os.Chmod(m.path("implied/in/theirs"), 0o400))
	p.must(os.Rename(m.path("implied/in/theirs"), m.path("ours")))
	p.must(syscall.Rmdir(m.path("implied/in"))) // it has outlasted its last file
	p.stored("implied/in/theirs", nil)
	p.stored("ours", data)
	head, err := p.s3().HeadObject(p.Context(), &s3.HeadObjectInput{Bucket: &p.bucket, Key: new(p.prefix + "ours")})
	p.must(err)
	if *head.ContentType != "text/x-sam" || head.Metadata["sample"] != "7" || head.Metadata["mode"] != "33024" {
		p.Errorf("the object has the type %s and the metadata %v", *head.ContentType, head.Metadata)
	}

	// As cp -p does, this sets attributes after the upload has begun.
	f, date := p.open(m.path("dated"), os.O_WRONLY|os.O_CREATE), time.Unix(1e9, 7)
	p.write(f, data)
	p.must(f.Chmod(0o750))
	p.must(os.Chtimes(f.Name(), date, date))
	p.must(f.Close())
	if info := p.stat(p.mount(p.cluster.S3[1]).path("dated")); info.Mode() != 0o750 || !info.ModTime().Equal(date) {
		p.Errorf("another mount finds the mode %v and the time %v", info.Mode(), info.ModTime())
	}
}

func refusals(p *place) {
	m := p.mount(p.cluster.S3[0])
	p.must(os.Mkdir(m.path("d"), 0o755))
	p.must(os.WriteFile(m.path("d/f"), []byte("kept"), 0o644))
	p.fails(os.Rename(m.path("d"), m.path("e")), syscall.EXDEV)
	p.fails(os.Link(m.path("d/f"), m.path("g")), syscall.EPERM)
	p.fails(syscall.Mkfifo(m.path("g"), 0o644), syscall.EPERM)
	p.fails(os.Chown(m.path("d/f"), os.Getuid()+1, -1), syscall.EPERM)
	p.fails(unix.Setxattr(m.path("d/f"), "user.a", nil, 0), syscall.EOPNOTSUPP)
	p.fails(os.Truncate(m.path("d/f"), 6<<40), syscall.EFBIG)
	p.fails(os.Rename(m.path("d/f"), m.path("\xff")), syscall.EILSEQ)
	p.fails(os.Rename(m.path("d/f"), m.path(strings.Repeat("n", 1020))), syscall.ENAMETOOLONG)
	p.stored("d/f", []byte("kept"))

	for want, secret := range map[string]string{"SignatureDoesNotMatch": "wrong", "NoSuchBucket": p.cluster.SecretKey} {
		cmd := exec.CommandContext(p.Context(), filepath.Join(labtest.Bin(p), "mayfly"), "mount", "s3://absent", p.TempDir(), "--endpoint", p.cluster.S3[0], "--log-level=error")
		cmd.Env = []string{"AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=" + p.cluster.AccessKey, "AWS_SECRET_ACCESS_KEY=" + secret}
		if said, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
			p.Errorf("a mount that should fail with %s said %q (%v)", want, said, err)
		}
	}
}

func readOnlyKey(p *place) {
	p.uploadInParts("f", []byte("kept"))
	policy := fmt.Sprintf(`{"Statement": [{"Effect": "Allow", "Action": ["s3:Get*", "s3:List*"], "Resource": "*"},
		{"Effect": "Allow", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::%s/%sout/*"}]}`, p.bucket, p.prefix)
	issued, err := sts.New(sts.Options{BaseEndpoint: &p.cluster.S3[0], Region: p.cluster.Region, Credentials: p.s3().Options().Credentials}).
		AssumeRole(p.Context(), &sts.AssumeRoleInput{RoleArn: new("arn:aws:iam::000000000000:role/any"), RoleSessionName: new("reader"), Policy: &policy})
	p.must(err)
	key := issued.Credentials
	p.key = []string{"AWS_ACCESS_KEY_ID=" + *key.AccessKeyId, "AWS_SECRET_ACCESS_KEY=" + *key.SecretAccessKey, "AWS_SESSION_TOKEN=" + *key.SessionToken}
	m := p.mount(p.cluster.S3[0])

	p.must(os.Mkdir(m.path("out"), 0o755))
	p.must(os.WriteFile(m.path("out/new"), []byte("allowed"), 0o644))
	for name, flags := range map[string]int{"f": os.O_RDWR | os.O_TRUNC, "new": os.O_WRONLY | os.O_CREATE} {
		_, err := os.OpenFile(m.path(name), flags, 0o644)
		p.fails(err, syscall.EACCES)
	}
	p.reads(m.path("f"), []byte("kept"))
	p.stored("out/new", []byte("allowed"))
}

func otherUsers(p *place) {
	if os.Geteuid() != 0 {
		p.Skip("needs root, to act as another user")
	}
	copyAsNobody := func(m *mounted) ([]byte, error) {
		cmd := exec.CommandContext(p.Context(), "cp", "-p", m.path("f"), m.path("copy"))
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		return cmd.CombinedOutput()
	}
	private, open := p.mount(p.cluster.Agents[0]), p.mount(p.cluster.Agents[0], "--allow-other")
	p.must(os.WriteFile(private.path("f"), []byte("shared"), 0o644))
	if _, err := copyAsNobody(private); err == nil {
		p.Error("another user has used a private mount")
	}
	if said, err := copyAsNobody(open); err != nil {
		p.Fatalf("%v: %s", err, said)
	}
	p.stored("copy", []byte("shared"))
}
