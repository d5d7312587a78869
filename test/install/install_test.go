// Package install installs Mayfly in the ways that the README gives, and uses it far from any checkout.
package install

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// shell runs a script in dir, and returns what it printed.
func shell(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = dir
	command.Env = append(os.Environ(), env...)
	var complaints bytes.Buffer
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", script, err, output, &complaints)
	}
	return strings.TrimSpace(string(output))
}

func TestTheMainJobRunsFromEachInstallation(t *testing.T) {
	project, err := filepath.Abs("../..")
	must(t, err)
	readme, err := os.ReadFile(project + "/README.md")
	must(t, err)
	goInstall := regexp.MustCompile(`(?m)^ +go install .*`).Find(readme)
	if goInstall == nil {
		t.Fatal("the README has no line that installs")
	}

	// The origin is a new repository of the files as they are, whether they are committed or not.
	root := t.TempDir()
	commit := shell(t, root, `
		export GIT_CONFIG_GLOBAL=/dev/null
		git init -q --bare origin.git
		git() { command git --git-dir="$ROOT/origin.git" -C "$PROJECT" --work-tree=. -c user.name=test -c user.email=test@localhost "$@"; }
		git add --all
		git commit -q -m "As it is"
		command git clone -q "file://$ROOT/origin.git" clone
		git rev-parse HEAD`, "ROOT="+root, "PROJECT="+project)
	archive := "mayfly-linux-" + runtime.GOARCH
	shell(t, root+"/clone", string(goInstall), "GOBIN="+root+"/go-install")
	shell(t, root, "make -C clone dist/$NAME.tar.gz; tar -xzf clone/dist/$NAME.tar.gz; test -s $NAME/mayfly-function.zip", "NAME="+archive)
	// A later clone in another folder must give the same archive.
	shell(t, root, `
		git clone -q origin.git other
		make -C other dist/$NAME.tar.gz
		cmp clone/dist/$NAME.tar.gz other/dist/$NAME.tar.gz >&2
		rm -rf clone other origin.git`, "NAME="+archive)

	for _, folder := range []string{"go-install", archive} {
		t.Run(folder, func(t *testing.T) {
			t.Chdir(t.TempDir())
			bin := filepath.Join(root, folder)
			for _, ask := range []string{"mayfly version", "mayfly-lab --version"} {
				if said := shell(t, ".", `PATH=$BIN; `+ask, "BIN="+bin); !strings.Contains(said, " "+commit[:7]) || strings.Contains(said, "dirty") {
					t.Errorf("%s says %q at the commit %s", ask, said, commit)
				}
			}
			mainJob(t, bin)
		})
	}
}

// mainJob writes an object through one gateway, and reads it from instances through the other.
func mainJob(t *testing.T, bin string) {
	c, err := harness.StartFrom(t.Context(), bin, "state", "--instance-memory=64MiB", "--max-instances=32", "--gateway-cache=0", "--churn=0")
	must(t, err)
	defer func() { must(t, c.Stop()) }()
	gateway := func(i int) *s3.Client {
		key := credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, "")
		return s3.New(s3.Options{BaseEndpoint: &c.S3[i], Region: c.Region, UsePathStyle: true, Credentials: key})
	}
	bucket, key, written := new("work"), new("reads.bam"), make([]byte, 30<<20)
	rand.Read(written)
	_, err = gateway(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	must(t, err)
	_, err = gateway(0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(written)})
	must(t, err)

	// On a busy machine the first read may come before the instances have their chunks.
	labtest.Eventually(t, time.Minute, func() error {
		object, err := gateway(1).GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
		must(t, err)
		defer object.Body.Close()
		if read, err := io.ReadAll(object.Body); err != nil || !bytes.Equal(read, written) {
			t.Fatalf("read %d bytes, %v; they differ from those written", len(read), err)
		}
		stats, err := c.API.Stats(t.Context())
		if err == nil && stats.Instances.BytesOut < int64(len(written))/2 {
			err = fmt.Errorf("instances sent only %d bytes", stats.Instances.BytesOut)
		}
		return err
	})
}
