package helm

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/labtest"
)

// patience is for a busy machine. On a quiet one, each wait takes a few seconds.
const patience = 90 * time.Second

// release is the chart's pods, on the lab's bucket.
type release struct {
	*cluster
	objectServer              string
	members, gateways, agents []*pod
}

func install(t *testing.T, platform func(*cluster) (values string)) *release {
	c := newCluster(t)
	lab := c.net + ".200"
	r := &release{cluster: c, objectServer: "http://" + lab + ":9200"}
	c.background("objectserver", exec.Command(filepath.Join(c.bin, "mayfly-lab"), "objectserver", "--listen="+lab+":9200", "--profile=brief",
		"--dir="+c.dir+"/buckets", "--panel="+c.dir+"/panel", "--bucket=store,results", "--access-key=role", "--secret-key=of-the-role"))

	c.manifests = render(t, "--set=credentialsSecret=aws,maxInstances=16,gateways.memoryMiB=1024,gateways.drainSeconds=2",
		"--set=bucketEndpoint="+r.objectServer, "--set=zones={east,west}",
		"--set="+platform(c), "--set=gateways.flags.instance-memory=128MiB,gateways.flags.min-instances=16")
	c.manifests["Secret/aws"] = &manifest{Data: map[string][]byte{"AWS_ACCESS_KEY_ID": []byte("role"), "AWS_SECRET_ACCESS_KEY": []byte("of-the-role")}}
	r.members = c.schedule("StatefulSet/mayfly-member", 3)
	r.gateways = c.schedule("Deployment/mayfly-gateway", 2)
	r.agents = c.schedule("DaemonSet/mayfly-agent", 2)
	return r
}

// onLambda starts the lab's scheduler.
func onLambda(c *cluster) string {
	lab := c.net + ".200"
	c.background("scheduler", exec.Command(filepath.Join(c.bin, "mayfly-lab"), "scheduler", "--listen="+lab+":9300", "--control-listen="+lab+":9301",
		"--profile=brief", "--instance-memory=128MiB"))
	return "gateways.flags.lambda-endpoint=http://" + lab + ":9300"
}

func TestTheRenderedHostsRunTheInstancesOfTheirZones(t *testing.T) {
	t.Parallel()
	r := install(t, func(*cluster) string { return "hosts.enabled=true,hosts.memoryMiB=1088" })
	hosts := r.schedule("DaemonSet/mayfly-host", 2)
	for _, p := range slices.Concat(hosts, r.members, r.gateways) {
		r.start(p)
	}
	// Each host has room for its own zone's eight instances alone.
	for _, p := range r.gateways {
		r.awaitReady(p)
		labtest.Eventually(t, patience, func() error {
			text, err := r.page("https://" + p.ip + ":9090/metrics")
			if err == nil && !(strings.Contains(text, "\nmayfly_hosts 2\n") && strings.Contains(text, "\nmayfly_instance_sockets 8\n")) {
				return fmt.Errorf("%s has %q", p.name, regexp.MustCompile(`(?m)^mayfly_(hosts|instance).*`).FindAllString(text, -1))
			}
			return err
		})
	}
	must(t, hosts[0].process.Process.Signal(syscall.SIGTERM))
	must(t, hosts[0].exit(patience))
}

func (r *release) awaitReady(pods ...*pod) {
	r.t.Helper()
	for _, p := range pods {
		labtest.Eventually(r.t, patience, p.ready)
	}
}

// client is that of a pod on one of the nodes. It dials the endpoint of the Nextflow example.
func (r *release) client(node int, secret, accessKey, secretKey string) *s3.Client {
	example, err := os.ReadFile("../../examples/nextflow/kubernetes.config")
	must(r.t, err)
	endpoint, err := url.Parse(string(regexp.MustCompile(`aws.client.endpoint = '(.*)'`).FindSubmatch(example)[1]))
	must(r.t, err)
	agent := net.JoinHostPort(r.behind(endpoint.Hostname())[node].ip, endpoint.Port())
	key := r.manifests["Secret/"+secret].Data
	return s3.New(s3.Options{
		BaseEndpoint: new(endpoint.String()), Region: "us-east-1", UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider(string(key[accessKey]), string(key[secretKey]), ""),
		HTTPClient: &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, agent)
		}}},
	})
}

func TestTheRenderedPodsFormAStoreAndOutlastAnUpdate(t *testing.T) {
	t.Parallel()
	r, ctx := install(t, onLambda), t.Context()
	for _, p := range slices.Concat(r.members[:1], r.gateways, r.agents) {
		r.start(p)
	}
	for _, p := range slices.Concat(r.members[:1], r.gateways, r.agents) {
		labtest.Eventually(t, patience, p.alive)
		if err := p.ready(); !errors.Is(err, errNotReady) {
			t.Fatalf("with one member of three, %s must live and not be ready: %v", p.name, err)
		}
	}
	for i, p := range r.members {
		if !r.manifests["Service/"+p.name].Spec.PublishNotReadyAddresses {
			t.Fatalf("nobody could reach %s to make it ready", p.name)
		}
		if i > 0 {
			r.start(p)
		}
	}
	r.awaitReady(r.pods...)

	// One node writes, and another reads.
	writer := r.client(0, "mayfly-pipelines", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
	reader := r.client(1, "mayfly-pipelines", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
	data := make([]byte, 10<<20)
	rand.Read(data)
	labtest.Eventually(t, patience, func() error {
		_, err := writer.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("work")})
		return err
	})
	_, err := writer.PutObject(ctx, &s3.PutObjectInput{Bucket: new("work"), Key: new("reads"), Body: bytes.NewReader(data)})
	must(t, err)
	read := func(client *s3.Client, bucket string) error {
		object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: new("reads")})
		if err != nil {
			return err
		}
		defer object.Body.Close()
		got, err := io.ReadAll(object.Body)
		if err == nil && !bytes.Equal(got, data) {
			t.Fatalf("%s/reads has other bytes", bucket)
		}
		return err
	}
	must(t, read(reader, "work"))
	r.checkInstancesHoldData()
	r.checkAgentsKnowTheirZones()

	// Neither a pod without a key, nor one that has stolen the agents', gets anything.
	options := reader.Options()
	options.Credentials = aws.AnonymousCredentials{}
	for _, stranger := range []*s3.Client{s3.New(options), r.client(1, "mayfly-agent", "access-key", "secret-key")} {
		if err := read(stranger, "work"); err == nil || !strings.Contains(err.Error(), "AccessDenied") {
			t.Errorf("a stranger's read: %v", err)
		}
	}

	// A link is added by changing the Secret.
	r.manifests["Secret/mayfly-users"].Data["linked-buckets.json"] = fmt.Appendf(nil,
		`[{"bucket": "results", "endpoint": %q, "is_s3": true, "users": ["pipelines"]}]`, r.objectServer)
	for _, p := range r.gateways {
		r.mount(p)
	}
	labtest.Eventually(t, patience, func() error {
		_, err := writer.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("results"), Key: new("reads"), CopySource: new("work/reads")})
		return errors.Join(err, read(reader, "results"))
	})

	// An update replaces a pod of each kind. Each must end by itself on SIGTERM.
	for _, p := range []*pod{r.members[0], r.gateways[0], r.agents[0]} {
		must(t, p.process.Process.Signal(syscall.SIGTERM))
		if p == r.gateways[0] {
			labtest.Eventually(t, patience, func() error {
				if p.ready() == nil {
					return errors.New("a draining gateway is still ready")
				}
				return nil
			})
		}
		labtest.Eventually(t, patience, func() error { return read(reader, "work") })
		must(t, p.exit(patience))
		r.start(p)
		r.awaitReady(p)
	}
	must(t, read(writer, "work"))
	output(t, r.command(r.gateways[0], "fsck"))

	r.checkNotesOutlastThePods()
}

// checkInstancesHoldData shows that functions can dial the address which a gateway announces.
func (r *release) checkInstancesHoldData() {
	labtest.Eventually(r.t, patience, func() error {
		text, err := r.page("http://" + r.net + ".200:9301/stats")
		if err == nil && !regexp.MustCompile(`"bytes_in":\s*\d{7}`).MatchString(text) {
			return fmt.Errorf("the instances have got less than a megabyte: %s", text)
		}
		return err
	})
}

func (r *release) checkAgentsKnowTheirZones() {
	for i, p := range r.agents {
		labtest.Eventually(r.t, patience, func() error {
			text, err := r.page("http://" + p.ip + ":9600/_mayfly/ready")
			if err == nil && (strings.Count(text, "in another zone") != 1 || !strings.Contains(text, r.gateways[i].ip+":9000: ready")) {
				return fmt.Errorf("%s sees its gateways as: %s", p.name, text)
			}
			return err
		})
	}
}

func (r *release) page(url string) (string, error) {
	answer, err := prober.Get(url)
	must(r.t, err)
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return string(text), err
}

// checkNotesOutlastThePods replaces every member's pod while the bucket is emptied. They must not begin a new store.
func (r *release) checkNotesOutlastThePods() {
	for _, p := range slices.Concat(r.members, r.gateways) {
		must(r.t, p.process.Process.Kill())
		_ = p.process.Wait()
	}
	bare := s3.New(s3.Options{
		BaseEndpoint: &r.objectServer, Region: "us-east-1", UsePathStyle: true,
		Credentials: credentials.NewStaticCredentialsProvider("role", "of-the-role", ""),
	})
	listing, err := bare.ListObjectsV2(r.t.Context(), &s3.ListObjectsV2Input{Bucket: new("store")})
	must(r.t, err)
	for _, object := range listing.Contents {
		_, err := bare.DeleteObject(r.t.Context(), &s3.DeleteObjectInput{Bucket: new("store"), Key: object.Key})
		must(r.t, err)
	}
	for _, p := range r.members {
		r.start(p)
	}
	labtest.Eventually(r.t, patience, func() error {
		for _, p := range r.members {
			if text, _ := os.ReadFile(p.process.Stderr.(*os.File).Name()); bytes.Contains(text, []byte("has seen store")) {
				return nil
			}
		}
		return errors.New("no member has refused the empty bucket")
	})
}
