package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	lambdatypes "github.com/aws/aws-sdk-go-v2/service/lambda/types"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	bucketclient "mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/lab/cluster/labtest"
)

const (
	siteKey    = "operator"
	siteSecret = "a secret that is long enough"
	siteRegion = "us-east-1"
)

// site starts programs one by one, as an operator would, without `mayfly up`. They get a loopback
// address of their own, so they can use fixed ports.
type site struct {
	t       *testing.T
	ip, bin string
	// processes has the one that was last started on each port.
	processes map[int]*os.Process
	// env overrides the usual environment.
	env []string
}

func newSite(t *testing.T) site {
	ip := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	return site{t: t, ip: ip, bin: labtest.Bin(t), processes: map[int]*os.Process{}}
}

// command takes a program in bin or a path, and replaces IP in its arguments. It runs in an empty folder.
func (s site) command(program, arguments string) *exec.Cmd {
	if !filepath.IsAbs(program) {
		program = filepath.Join(s.bin, program)
	}
	command := exec.Command(program, strings.Fields(strings.ReplaceAll(arguments, "IP:", s.ip+":"))...)
	command.Dir = s.t.TempDir()
	command.Env = []string{
		"AWS_ACCESS_KEY_ID=" + siteKey, "AWS_SECRET_ACCESS_KEY=" + siteSecret, "MAYFLY_CLUSTER_SECRET=" + siteSecret,
		"ROOT_ACCESS_KEY=" + siteKey, "ROOT_SECRET_KEY=" + siteSecret, "MAYFLY_SECRET_KEY=" + siteSecret,
	}
	command.Env = append(command.Env, s.env...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// start returns once the program listens on port. kill ends it with SIGKILL, as the test's end does.
func (s site) start(port int, program, arguments string) (kill func()) {
	command := s.command(program, arguments)
	var output bytes.Buffer
	command.Stderr = &output
	command.WaitDelay = time.Second
	must(s.t, command.Start())
	s.processes[port] = command.Process
	kill = func() {
		_ = command.Process.Kill() // fails only if it has ended
		_ = command.Wait()
	}
	s.t.Cleanup(func() {
		kill()
		if s.t.Failed() {
			s.t.Logf("%s %s:\n%s", program, arguments, &output)
		}
	})
	labtest.Eventually(s.t, patience, func() error {
		conn, err := net.Dial("tcp", fmt.Sprint(s.ip, ":", port))
		if err == nil {
			conn.Close()
		}
		return err
	})
	return kill
}

func (s site) url(port int) string { return fmt.Sprint("http://", s.ip, ":", port) }

func (s site) startScheduler(flags string) (kill func()) {
	return s.start(9300, "mayfly-lab", "scheduler --listen IP:9300 --control-listen IP:9301 --profile brief --instance-memory 64MiB "+flags)
}

func TestProvisionFailsUnlessItsFunctionsCanRun(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startScheduler("--prefix= --full-subnet=full --time-scale=4")
	apply := "provision --lambda-endpoint http://IP:9300 --max-instances 2 --role ours --security-groups sg --zip " + functionZip(t, "")
	for _, step := range []struct {
		subnet, want string
		succeeds     bool
	}{
		{"full", "its state is Failed (SubnetOutOfIPAddresses", false},
		{"full", "its state is Failed (SubnetOutOfIPAddresses", false},
		{"roomy", "2 functions created", true},
		{"full", "its update failed (SubnetOutOfIPAddresses", false},
		{"roomy", "2 updated", true},
		{"roomy", "2 unchanged", true},
	} {
		output, err := s.command("mayfly", apply+" --subnets "+step.subnet).CombinedOutput()
		if !strings.Contains(string(output), step.want) || (err == nil) != step.succeeds {
			t.Fatalf("in the subnet %s: %v: %s; want %q", step.subnet, err, output, step.want)
		}
	}
}

func TestProvisionTagsItsFunctionsAndDeletesNoOthers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startScheduler("--prefix=")
	api := lambda.New(lambda.Options{
		BaseEndpoint: new(s.url(9300)), Region: siteRegion, RetryMaxAttempts: 10,
		Credentials: credentials.NewStaticCredentialsProvider(siteKey, siteSecret, ""),
	})
	create := func(name, role string) {
		_, err := api.CreateFunction(t.Context(), &lambda.CreateFunctionInput{FunctionName: &name, Role: &role, Code: &lambdatypes.FunctionCode{}})
		must(t, err)
	}
	expect := func(flags, want string) {
		t.Helper()
		output, _ := s.command("mayfly", "provision --lambda-endpoint http://IP:9300 --rate 14 "+flags).CombinedOutput()
		if !strings.Contains(string(output), want) {
			t.Fatalf("%s: %s; want %q", flags, output, want)
		}
	}
	apply := "--role ours --zip " + functionZip(t, "")

	// Sixty others come first in the listing, so ours are on its second page.
	for i := range 60 {
		create(fmt.Sprint("a-", i), "theirs")
		time.Sleep(time.Second / 15)
	}
	create("mayfly-0-0", "ours") // as an earlier version left it
	create("mayfly-0-3", "theirs")
	expect(apply+" --max-instances 3 --tags team=genomics", "2 functions created, 1 updated")
	for _, name := range []string{"mayfly-0-0", "mayfly-0-1"} {
		found, err := api.GetFunction(t.Context(), &lambda.GetFunctionInput{FunctionName: &name})
		must(t, err)
		if got := fmt.Sprint(found.Tags); got != "map[mayfly:fleet:mayfly team:genomics]" {
			t.Errorf("%s has the tags %s", name, got)
		}
	}
	expect(apply+" --max-instances 4", "mayfly-0-3: it has neither the tag")
	expect(apply+" --max-instances 1 --function-prefix mayfly-test", "1 functions created")

	expect("--delete --max-instances 2 --zones a,b", "nothing was deleted: 2 of the 2 functions to keep do not exist")
	expect("--delete --max-instances 2", "1 functions deleted; 2 more")
	expect(apply+" --max-instances 2", "0 functions created, 0 updated, 2 unchanged")
	expect("--delete --max-instances 0", "2 functions deleted; 2 more")
	left, err := api.ListFunctions(t.Context(), &lambda.ListFunctionsInput{Marker: new("b")})
	must(t, err)
	var names []string
	for _, function := range left.Functions {
		names = append(names, *function.FunctionName)
	}
	if !slices.Equal(names, []string{"mayfly-0-3", "mayfly-test-0-0"}) {
		t.Errorf("left: %v", names)
	}
}

// The bucket is versitygw's, on a folder. Every process is killed, and a new cluster starts with
// empty disks and empty memory.
func TestAClusterOnAThirdPartyServerRestartsFromTheBucketAlone(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	program, disk := versitygw(t), t.TempDir()
	startServer := func() (kill func()) {
		return s.start(9200, program, "--port IP:9200 --quiet posix "+disk)
	}
	killServer := startServer()
	for _, name := range []string{"mayfly", "conformance"} {
		_, err := dial(s.url(9200), siteRegion, siteKey, siteSecret).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
		must(t, err)
	}
	backingtest.Conformance(t, bucketclient.WithRetry(bucketclient.NewS3(bucketclient.Config{
		Endpoint: s.url(9200), Region: siteRegion, Bucket: "conformance", Stall: patience,
		Credentials: credentials.NewStaticCredentialsProvider(siteKey, siteSecret, ""),
	})))

	killCluster := s.startCluster()
	client := dial(s.url(9000), siteRegion, siteKey, siteSecret)
	client.makeBucket(t)
	must(t, client.put(t.Context(), "overwritten", randomBytes(mb)))
	must(t, client.put(t.Context(), "deleted", randomBytes(mb)))
	objects := map[string][]byte{"empty": {}, "tiny": randomBytes(100), "overwritten": randomBytes(2 * mb), "large": randomBytes(25 * mb)}
	for key, data := range objects {
		must(t, client.put(t.Context(), key, data))
	}
	objects["in parts"] = randomBytes(13 * mb)
	putInParts(t, client, "in parts", objects["in parts"])
	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted")})
	must(t, err)
	verify := func() {
		t.Helper()
		for key, data := range objects {
			must(t, client.holds(t.Context(), key, data))
		}
		if err := client.holds(t.Context(), "deleted", nil); httpStatus(err) != http.StatusNotFound {
			t.Errorf("the deleted key: %v", err)
		}
	}
	verify()

	killCluster()
	killServer()
	startServer()
	s.startCluster()
	client = dial(s.url(9000), siteRegion, siteKey, siteSecret)
	verify()
	objects["afterwards"] = randomBytes(3 * mb)
	must(t, client.put(t.Context(), "afterwards", objects["afterwards"]))
	verify()
	if output, err := s.command("mayfly", "fsck "+siteBucket+siteCatalog).CombinedOutput(); err != nil {
		t.Errorf("fsck: %v: %s", err, output)
	}
}

const (
	siteBucket  = " --backing-bucket mayfly --backing-endpoint http://IP:9200"
	siteCatalog = " --etcd IP:2370,IP:2371,IP:2372"
)

// startCluster runs three members, a gateway and the stand-in for Lambda, and waits until they serve.
func (s site) startCluster() (kill func()) {
	kills := []func(){s.startScheduler("")}
	for i := range 3 {
		kills = append(kills, s.start(2380+i, "mayfly", memberArguments(i)))
	}
	kills = append(kills, s.start(9090, "mayfly", s.gatewayArguments(0)))
	s.awaitGateway(0)
	return func() {
		for _, kill := range slices.Backward(kills) {
			kill()
		}
	}
}

func memberArguments(i int) string {
	return fmt.Sprintf("catalog --name m%d --dir catalog --peer-listen IP:238%[1]d --client-listen IP:237%[1]d", i) +
		" --members m0=IP:2380,m1=IP:2381,m2=IP:2382" + siteBucket
}

// gatewayArguments are those of a gateway that serves S3 on port 9000+i, and its operators on 9090+i.
func (s site) gatewayArguments(i int) string {
	users := filepath.Join(s.t.TempDir(), "users.json")
	must(s.t, os.WriteFile(users, fmt.Appendf(nil, `[{"name": "a", "access_key": %q, "secret_key": %q}]`, siteKey, siteSecret), 0o600))
	return "gateway --users-file " + users + siteBucket + siteCatalog + " --lambda-endpoint http://IP:9300 --max-instances 16 --instance-memory 64MiB" +
		fmt.Sprintf(" --name g%d --s3-listen IP:900%[1]d --admin-listen IP:909%[1]d --peer-listen IP:940%[1]d --link-listen IP:950%[1]d", i)
}

func (s site) awaitGateway(i int) {
	s.t.Helper()
	labtest.Eventually(s.t, patience, func() error {
		if status, reason := fetch(s.url(9090+i) + "/readyz"); status != http.StatusOK {
			return fmt.Errorf("the gateway says %q", reason)
		}
		return nil
	})
}

// startBucket runs versitygw with these buckets.
func (s site) startBucket(names ...string) {
	s.start(9200, versitygw(s.t), "--port IP:9200 --quiet posix "+s.t.TempDir())
	for _, name := range names {
		_, err := s.client(9200).CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: &name})
		must(s.t, err)
	}
}

func (s site) client(port int) endpoint { return dial(s.url(port), siteRegion, siteKey, siteSecret) }

func putInParts(t *testing.T, e endpoint, key string, data []byte) {
	upload, err := e.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
	must(t, err)
	var parts []types.CompletedPart
	for part := range slices.Chunk(data, 8<<20) {
		number := new(int32(len(parts) + 1))
		stored, err := e.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(part)})
		must(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: stored.ETag})
	}
	_, err = e.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	must(t, err)
}
