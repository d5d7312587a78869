// Package mount drives `mayfly mount` on a real cluster.
//
// Its tests run one at a time. A child process closes its copies of all descriptors when it starts, and each close
// publishes a file, so a test that starts one would disturb the others.
package mount

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

const (
	mib      = 1 << 20
	part     = 8 * mib
	patience = time.Minute
)

func TestMount(t *testing.T) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skip("needs /dev/fuse:", err)
	}
	device.Close()
	cluster := labtest.Start(t, "--profile=brief", "--gateways=3", "--agents=1", "--linked-bucket=linked")
	(&place{T: t, cluster: cluster, bucket: "files"}).makeBucket()
	for _, test := range []struct {
		name, bucket string
		run          func(*place)
	}{
		{"random calls", "files", func(p *place) { playRandomCalls(p, p.cluster.S3[0], *seed, *steps) }},
		{"random calls through an agent", "files", func(p *place) { playRandomCalls(p, p.cluster.Agents[0], *seed+1, *steps/2) }},
		{"random calls on a link", "linked", func(p *place) { playRandomCalls(p, p.cluster.S3[0], *seed+2, *steps/5) }},
		{"an open finds the latest version and keeps it", "files", openFindsAndKeeps},
		{"a file that is replaced all the time always opens", "files", opensRaceWrites},
		{"a replaced file is not overwritten", "files", conflicts},
		{"files are ordinary objects", "files", ordinaryObjects},
		{"what cannot work says so", "files", refusals},
		{"a key that may only read fails the open", "files", readOnlyKey},
		{"other users can be let in", "files", otherUsers},
		{"each byte is sent once, and early", "files", sendsOnceAndEarly},
		{"an append sends only its own bytes", "files", continuesWithoutSendingAgain},
		{"a sync stores only the parts that have changed", "files", syncsStoreOnlyNewParts},
		{"a close reports a failure", "files", closeFails},
		{"a read that fails does not end the file", "files", readFails},
		{"a full scratch disk fails the write", "files", fullScratch},
		{"a change whose answer is lost takes effect once", "files", lostAnswers},
		{"a change whose answer is lost undoes no later one", "files", lostAnswersAndLaterChanges},
		{"a change whose answer is lost undoes no later one on a link", "linked", lostAnswersAndLaterChanges},
		{"an upload that is lost with its request is sent again", "files", abortedAfterALostRequest},
		{"a failed sync does not bring a deleted file back", "files", failedSyncAndDelete},
		{"a failed sync does not take an edit for its own", "files", failedSyncAndEdit},
		{"another machine's use gives no lock twice", "files", locksOutlastOthersUse},
		{"random locks", "files", randomLocks},
		{"locks of two versions exclude each other", "files", locksOfTwoVersions},
		{"a duplicate's failed close keeps the draft", "files", failedCloseOfADuplicate},
		{"locks follow their file", "files", locksFollowTheirFile},
		{"an old descriptor changes no later file", "files", oldDescriptor},
		{"an append that meets a failed close keeps the old bytes", "files", appendMeetsFailedClose},
		{"an open file outlasts its rename's lost answer", "files", renameOfAnOpenFile},
		{"of mounts that start together one is refused", "files", startTogether},
		{"each open is authorised", "files", eachOpenIsAuthorised},
		{"equal bytes are another version", "files", equalBytes},
		{"equal bytes are another version on a link", "linked", equalBytes},
		{"only the last writer's release publishes", "files", lateRelease},
		{"the next open reports a lost mapping", "files", lostMapping},
		{"a refused change leaves an open file as it was", "files", refusedEdits},
		{"an append after a failed truncate stores no zeros", "files", appendAfterFailedTruncate},
		{"a failure gives no lock twice", "files", locksOutlastFailures},
		{"a change keeps an object's properties", "files", keepsProperties},
		{"a change keeps an object's properties on a link", "linked", keepsProperties},
		{"a tag does not fail an append", "files", taggedMeanwhile},
		{"a new file hides no new folder", "files", folderMadeMeanwhile},
		{"no file and folder of one name are made at once", "files", fileAndFolderAtOnce},
		{"no file and folder of one name are made at once on a link", "linked", fileAndFolderAtOnce},
		{"an identical write of the same second is not overwritten", "linked", identicalWriteOfOneSecond},
		{"full metadata leaves room for a mode", "files", fullMetadata},
		{"a folder outlasts its entries", "files", foldersOutlastEntries},
		{"a file whose hold fails is opened anew", "files", holdFails},
		{"reads beside a truncation", "linked", readsBesideTruncation},
		{"a damaged scratch file is not published", "files", scratchDamaged},
		{"the scratch folder may be made anew", "files", scratchMadeAnew},
		{"a mount unmounts only itself", "files", successor},
		{"a killed mount leaves only published states", "files", killedMount},
		{"a signal lets open files finish", "files", signalledMount},
		{"two mounts and a client contest the same names", "files", func(p *place) { playContest(p, *seed, *steps/5) }},
		{"two mounts and a client contest the same names on a link", "linked", func(p *place) { playContest(p, *seed, *steps/12) }},
		{"real tools", "files", realTools},
		{"two mounts outlive their gateways in mid-file", "files", gatewaysDie},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.run(&place{T: t, cluster: cluster, bucket: test.bucket, prefix: strings.ReplaceAll(test.name, " ", "-") + "/"})
		})
	}
}

// place is one test's prefix.
type place struct {
	*testing.T
	cluster        *harness.Cluster
	bucket, prefix string
	key            []string // for the environment of its mounts, in place of the cluster's
}

func (p *place) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *place) fails(err error, want syscall.Errno) {
	p.Helper()
	if !errors.Is(err, want) {
		p.Fatalf("got %v, want %v", err, want)
	}
}

// s3 returns a client of the agent, which never retries.
func (p *place) s3() *s3.Client {
	c := p.cluster
	return s3.New(s3.Options{
		BaseEndpoint: &c.Agents[0], Region: c.Region, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""),
	})
}

func (p *place) makeBucket() {
	_, err := p.s3().CreateBucket(p.Context(), &s3.CreateBucketInput{Bucket: &p.bucket})
	p.must(err)
}

// stored fails the test unless an S3 client finds those bytes under a name. nil stands for no object.
func (p *place) stored(name string, want []byte) {
	p.Helper()
	o, err := p.s3().GetObject(p.Context(), &s3.GetObjectInput{Bucket: &p.bucket, Key: new(p.prefix + name)})
	if _, absent := errors.AsType[*types.NoSuchKey](err); absent && want == nil {
		return
	}
	p.must(err)
	defer o.Body.Close()
	got, err := io.ReadAll(o.Body)
	p.must(err)
	if want == nil || !bytes.Equal(got, want) {
		p.Fatalf("the store has %d bytes as %s, which are not the %d expected", len(got), name, len(want))
	}
}

// reads fails the test unless a file has those bytes.
func (p *place) reads(path string, want []byte) {
	p.Helper()
	got, err := os.ReadFile(path)
	p.must(err)
	if !bytes.Equal(got, want) {
		p.Fatalf("%s has %d bytes, which are not the %d expected", path, len(got), len(want))
	}
}

func (p *place) open(path string, flags int) *os.File {
	p.Helper()
	f, err := os.OpenFile(path, flags, 0o644)
	p.must(err)
	p.Cleanup(func() { f.Close() })
	return f
}

func (p *place) write(f *os.File, data []byte) {
	p.Helper()
	_, err := f.Write(data)
	p.must(err)
}

// mounted is a running `mayfly mount`.
type mounted struct {
	dir     string
	process *exec.Cmd
	ended   chan struct{}
}

func (m *mounted) path(name string) string { return filepath.Join(m.dir, name) }

func (p *place) mount(endpoint string, flags ...string) *mounted {
	dir, err := os.MkdirTemp("", "mayfly-mount-test-") // TempDir would empty a mount that had outlived its test
	p.must(err)
	p.Cleanup(func() { p.must(os.Remove(dir)) })
	return p.mountOn(dir, endpoint, flags...)
}

// mountOn mounts the test's prefix until the test ends. If the test's process dies, the mount unmounts itself.
func (p *place) mountOn(dir, endpoint string, flags ...string) *mounted {
	var log bytes.Buffer
	cmd := exec.Command(filepath.Join(labtest.Bin(p), "mayfly"), "mount", "s3://"+p.bucket+"/"+p.prefix, dir, "--endpoint", endpoint)
	cmd.Args = append(cmd.Args, flags...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "AWS_EC2_METADATA_DISABLED=true", "AWS_ACCESS_KEY_ID=" + p.cluster.AccessKey, "AWS_SECRET_ACCESS_KEY=" + p.cluster.SecretKey}
	cmd.Env = append(cmd.Env, p.key...)
	cmd.Stderr = &log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	p.must(cmd.Start())
	m := &mounted{dir: dir, process: cmd, ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // ProcessState has the outcome
		close(m.ended)
	}()
	p.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM) // it may have ended
		stop := time.AfterFunc(patience, m.kill)
		<-m.ended
		if !stop.Stop() || cmd.ProcessState.ExitCode() > 0 || strings.Contains(log.String(), "panic") {
			p.Errorf("the mount ended badly: %v", cmd.ProcessState)
		}
		if isMounted(dir) {
			p.Error("the folder is still mounted", syscall.Unmount(dir, syscall.MNT_DETACH), exec.Command("fusermount3", "-uz", dir).Run())
		}
		if p.Failed() {
			p.Logf("the log of %s:\n%s", dir, &log)
		}
	})
	labtest.Eventually(p, patience, func() error {
		select {
		case <-m.ended:
			p.Fatal("the mount has ended")
		default:
		}
		if !isMounted(dir) {
			return errors.New("the folder is not mounted")
		}
		return syscall.Statfs(dir, new(syscall.Statfs_t))
	})
	return m
}

func (m *mounted) kill() {
	_ = m.process.Process.Kill() // it may have ended
	<-m.ended
}

func isMounted(dir string) bool {
	table, _ := os.ReadFile("/proc/self/mounts")
	return strings.Contains(string(table), " "+dir+" fuse")
}

func randomBytes(size int) []byte { return bytesFrom(rand.Uint64(), size) }

func bytesFrom(seed uint64, size int) []byte {
	data := make([]byte, size)
	var key [32]byte
	for i := range 8 {
		key[i] = byte(seed >> (8 * i))
	}
	_, _ = rand.NewChaCha8(key).Read(data) // it cannot fail
	return data
}
