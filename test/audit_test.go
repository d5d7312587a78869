package test

import (
	"bytes"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/admin/audit"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

// TestWhatAnAuditorSees runs one store on a bucket that first reports no encryption, then a KMS key, and then AES256.
func TestWhatAnAuditorSees(t *testing.T) {
	t.Parallel()
	const kmsKey = "arn:aws:kms:us-east-1:111122223333:key/1234abcd"
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "in")
	writeRandomFile(t, file, 9*mb) // the CLI sends it in two parts
	large, err := os.ReadFile(file)
	must(t, err)

	c := labtest.StartIn(t, dir, "--profile=brief", "--churn=0", "--agents=1")
	gateway(c, 0).makeBucket(t)
	t.Run("the access log", func(t *testing.T) { testAccessLog(t, c) })
	_, err = gateway(c, 0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("refused"), ServerSideEncryption: "AES256"})
	if httpStatus(err) != 501 {
		t.Errorf("a bucket that encrypts nothing was asked for AES256: %v", err)
	}
	must(t, gateway(c, 0).put(t.Context(), "old", large))
	must(t, c.Stop())

	c = labtest.StartIn(t, dir, "--profile=brief", "--churn=0", "--pretend-encryption=aws:kms,"+kmsKey)
	awsCLI(t, c, 0, "cp", "--sse=aws:kms", "--sse-kms-key-id=1234abcd", file, "s3://"+bucket+"/kms")
	expectNoClaim(t, c, "old", large)
	upload, err := gateway(c, 0).CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("open"), ServerSideEncryption: "aws:kms"})
	must(t, err)
	must(t, c.Stop())

	c = labtest.StartIn(t, dir, "--profile=brief", "--churn=0", "--pretend-encryption=AES256")
	awsCLI(t, c, 0, "cp", "--sse=AES256", file, "s3://"+bucket+"/aes")
	expectNoClaim(t, c, "aes", large)
	expectNoClaim(t, c, "kms", large)
	t.Run("a tiny object stays out of the log and the catalog", func(t *testing.T) {
		// In a store that has used KMS, every tiny object does, so that would show nothing.
		testTinyEncrypted(t, labtest.Start(t, "--profile=brief", "--churn=0", "--pretend-encryption=AES256"))
	})
	t.Run("a part that the bucket encrypted otherwise does not count", func(t *testing.T) {
		part := randomBytes(100_000)
		_, err := gateway(c, 0).UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(part),
		})
		if httpStatus(err) != 503 {
			t.Errorf("the part: %v", err)
		}
		chosen := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: new(fmt.Sprintf("%x", md5.Sum(part)))}}
		_, err = gateway(c, 1).CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: chosen},
		})
		if httpStatus(err) != 400 {
			t.Errorf("completing the upload: %v", err)
		}
	})
	expectNoCrashes(t, c)
}

// expectNoClaim reads an object, whose encryption the bucket has not just confirmed.
func expectNoClaim(t *testing.T, c *harness.Cluster, key string, data []byte) {
	t.Helper()
	head, err := gateway(c, 1).HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	must(t, err)
	if got := string(head.ServerSideEncryption) + aws.ToString(head.SSEKMSKeyId); got != "" {
		t.Errorf("%s claims %q", key, got)
	}
	must(t, gateway(c, 1).holds(t.Context(), key, data))
}

func testTinyEncrypted(t *testing.T, c *harness.Cluster) {
	gateway(c, 0).makeBucket(t)
	for _, asked := range []types.ServerSideEncryption{"", "AES256"} {
		text := fmt.Sprintf("tiny %x.", randomBytes(16))
		put, err := gateway(c, 0).PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("tiny"), Body: strings.NewReader(text), ServerSideEncryption: asked})
		must(t, err)
		if put.ServerSideEncryption != asked {
			t.Errorf("asked for %q, and was told %q", asked, put.ServerSideEncryption)
		}
		expectNoClaim(t, c, "tiny", []byte(text))
		onDisk := exec.Command("grep", "-rqF", text, c.Dir+"/catalog-0", c.Dir+"/catalog-1", c.Dir+"/catalog-2").Run() == nil
		if onDisk != (asked == "") {
			t.Errorf("with encryption %q, the bytes are on a member's disk: %v", asked, onDisk)
		}
	}
	expectNoCrashes(t, c)
}

func testAccessLog(t *testing.T, c *harness.Cluster) {
	data, ctx := randomBytes(25*mb), t.Context()
	main, alt := gateway(c, 0), dial(c.S3[1], c.Region, c.AltAccessKey, c.AltSecretKey)
	must(t, main.put(ctx, "shared", data))
	_, err := main.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: new(bucket), Key: new("shared"), GrantRead: new("id=alt")})
	must(t, err)

	stat := exec.CommandContext(ctx, "sh", "-c", `. "$1/env.sh" && test "$AWS_ENDPOINT_URL" = "$2" && "$3/mayfly" stat s3://`+bucket, "sh", c.Dir, c.S3[0], labtest.Bin(t))
	if output, err := stat.CombinedOutput(); err != nil {
		t.Errorf("stat after env.sh: %v: %s", err, output)
	}

	// logrotate moves the file away and sends SIGHUP.
	first := filepath.Join(c.Dir, "logs", "access-gateway-0.jsonl")
	must(t, os.Rename(first, first+".1"))
	must(t, syscall.Kill(pids(t, c)["gateway-0"], syscall.SIGHUP))

	// The agent has main's key, and fetches the blocks of a read that alt signed.
	link, err := s3.NewPresignClient(dial(c.Agents[0], c.Region, c.AltAccessKey, c.AltSecretKey).Client).
		PresignGetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: new("shared")})
	must(t, err)
	if _, body := fetch(link.URL); body != string(data) {
		t.Fatalf("through the agent: %.200q", body)
	}
	refusals := []error{
		alt.put(ctx, "forbidden", data[:100]),
		dial(c.S3[0], c.Region, c.AccessKey, "wrong").put(ctx, "forged", nil),
		dial(c.S3[0], c.Region, c.SecretKey, c.AccessKey).put(ctx, "swapped", nil),
	}
	if slices.Contains(refusals, nil) {
		t.Fatalf("not all were refused: %v", refusals)
	}
	_, err = main.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("shared")}}}})
	must(t, err)

	var logs []string
	var text []byte
	labtest.Eventually(t, patience, func() error {
		logs, _ = filepath.Glob(filepath.Join(c.Dir, "logs", "access-*"))
		text, _ = exec.Command("cat", logs...).Output()
		var seen []string
		for line := range bytes.Lines(text) {
			var e audit.Entry
			if err := json.Unmarshal(line, &e); err != nil {
				return err
			}
			seen = append(seen, fmt.Sprintf("%s|%s|%s|%s%s|%s|%d", e.User, e.AccessKey, e.Operation, e.Key, strings.Join(e.Deleted, ","), e.AgentKey, e.Status))
		}
		for _, want := range []string{
			"main|" + c.AccessKey + "|PutObject|shared||200",
			"alt|" + c.AltAccessKey + "|GetObject|shared||200",
			"alt|" + c.AltAccessKey + "|ResumeRead|shared|" + c.AccessKey + "|200",
			"alt|" + c.AltAccessKey + "|PutObject|forbidden||403",
			"|" + c.AccessKey + "|PutObject|forged||403",
			"||PutObject|swapped||403",
			"main|" + c.AccessKey + "|DeleteObjects|shared||200",
		} {
			if !slices.Contains(seen, want) {
				return fmt.Errorf("no line is %s:\n%s", want, text)
			}
		}
		return nil
	})
	_, signature, _ := strings.Cut(link.URL, "X-Amz-Signature=")
	for _, secret := range []string{c.SecretKey, c.AltSecretKey, signature[:64]} {
		if bytes.Contains(text, []byte(secret)) {
			t.Errorf("the log holds %s", secret)
		}
	}
	if _, err := os.Stat(first); err != nil {
		t.Errorf("after SIGHUP: %v", err)
	}

	report, err := mayfly[audit.Report](t, c, append([]string{"usage"}, logs...)...)
	must(t, err)
	writer, reader := report.Users["main"], report.Users["alt"]
	if writer.BytesWritten != 25*mb || reader.BytesRead != 25*mb || writer.BytesRead+reader.BytesWritten != 0 || reader.Dollars <= 0 {
		t.Errorf("mayfly usage says %+v", report)
	}
	_, open := fetch(c.Metrics[0])
	_, guarded := fetch(c.Metrics[0] + "/users")
	if want := fmt.Sprintf(`mayfly_user_written_bytes_total{user="main"} %g`, float64(25*mb)); !strings.Contains(guarded, want) || strings.Contains(open, "user=") {
		t.Errorf("the open metrics name a user, or the guarded ones lack %s:\n%s", want, guarded)
	}
}
