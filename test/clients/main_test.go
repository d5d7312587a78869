// Package clients drives real, unmodified S3 clients against a real cluster.
// Whatever one writes is read back through another gateway, or another agent.
package clients

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

func TestClients(t *testing.T) {
	cluster := labtest.Start(t, "--profile=brief", "--agents=2")
	throughAgents := *cluster
	throughAgents.S3 = cluster.Agents
	for name, test := range map[string]func(*desk){
		"awscli": awscli, "boto3": boto3, "rclone": rclone, "s3cmd": s3cmd,
		"go-sdk": goSDK, "htslib": htslib, "htslib-refused": refusedHtslib, "snakemake": snakemake, "slow-clocks": slowClocks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newDesk(t, cluster, name))
		})
		t.Run(name+" through agents", func(t *testing.T) {
			t.Parallel()
			test(newDesk(t, &throughAgents, name+"-agents"))
		})
	}
}

// desk is one user's directory and bucket.
type desk struct {
	*testing.T
	cluster *harness.Cluster
	dir     string
	bucket  string
	env     []string // added to that of its scripts
}

func newDesk(t *testing.T, cluster *harness.Cluster, bucket string) *desk {
	d := &desk{T: t, cluster: cluster, dir: t.TempDir(), bucket: bucket}
	_, err := d.sdk(0).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
	d.must(err)
	return d
}

func (d *desk) must(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *desk) sdk(gateway int) *s3.Client {
	c := d.cluster
	return s3.New(s3.Options{
		BaseEndpoint: &c.S3[gateway], Region: c.Region, UsePathStyle: true, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""),
	})
}

// shell runs a bash script that stops at its first failure, and returns its
// output. $AWS_ENDPOINT_URL is one gateway, and $OTHER the other.
func (d *desk) shell(script string) string {
	d.Helper()
	c := d.cluster
	project, err := filepath.Abs("../..")
	d.must(err)
	cmd := exec.CommandContext(d.Context(), "bash", "-euxo", "pipefail", "-c", script)
	cmd.Dir = d.dir
	cmd.Env = []string{ // and nothing of the developer's own
		"PATH=/usr/bin:/bin", "HOME=" + d.dir, "TMPDIR=" + d.dir, "LANG=C.UTF-8", "PROJECT=" + project, "BUCKET=" + d.bucket,
		"AWS_ACCESS_KEY_ID=" + c.AccessKey, "AWS_SECRET_ACCESS_KEY=" + c.SecretKey, "AWS_DEFAULT_REGION=" + c.Region, "AWS_REGION=" + c.Region,
		"AWS_ENDPOINT_URL=" + c.S3[0], "OTHER=" + c.S3[1], "AWS_EC2_METADATA_DISABLED=true", "AWS_PAGER=",
		"HTS_S3_HOST=" + strings.TrimPrefix(c.S3[0], "http://"), "HTS_S3_ADDRESS_STYLE=path",
	}
	cmd.Env = append(cmd.Env, d.env...)
	var trace bytes.Buffer
	cmd.Stderr = &trace
	output, err := cmd.Output()
	if err != nil {
		d.Fatalf("%v (`make tools` installs the clients)\n%s", err, trace.Bytes()[max(0, trace.Len()-4000):])
	}
	return string(output)
}

// tree fills the directory "in" with awkward names and sizes.
func (d *desk) tree() map[string][]byte {
	files := map[string][]byte{
		".exitcode": random(1), "empty": nil, "a b+c%20&é.txt": random(5000), "deep/er/reads.bam": random(21<<20 + 3),
	}
	for name, data := range files {
		path := filepath.Join(d.dir, "in", name)
		d.must(os.MkdirAll(filepath.Dir(path), 0o700))
		d.must(os.WriteFile(path, data, 0o600))
	}
	return files
}

// holds checks, with a client other than the one under test, what was stored.
func (d *desk) holds(prefix string, files map[string][]byte) {
	d.Helper()
	for name, want := range files {
		object, err := d.sdk(1).GetObject(d.Context(), &s3.GetObjectInput{Bucket: &d.bucket, Key: new(prefix + name)})
		d.must(err)
		got, err := io.ReadAll(object.Body)
		object.Body.Close()
		if err != nil || !bytes.Equal(got, want) {
			d.Errorf("%s%s: read %d bytes, %v; they differ from the %d written", prefix, name, len(got), err, len(want))
		}
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
