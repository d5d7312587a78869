package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/store/storetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const testSecretKey = "a secret that is long enough"

// runOnOneCore runs a gateway whose S3 side has a store in memory, and returns that side's address.
func runOnOneCore(t *testing.T) (*gateway, string) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	users := filepath.Join(t.TempDir(), "users.json")
	must(t, os.WriteFile(users, []byte(`[{"name": "ada", "access_key": "ada", "secret_key": "`+testSecretKey+`"}]`), 0o600))
	var c Config
	parser, err := kong.New(&c)
	must(t, err)
	_, err = parser.Parse([]string{
		"--name=g", "--users-file=" + users, "--max-instances=0", "--cluster-secret=" + strings.Repeat("s", 32), "--scratch-dir=" + t.TempDir(),
		"--backing-bucket=b", "--backing-endpoint=http://127.0.0.1:1", "--lambda-endpoint=http://127.0.0.1:1", "--etcd=127.0.0.1:1",
		"--s3-listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--link-listen=127.0.0.1:0",
	})
	must(t, err)
	g, err := assemble(t.Context(), c, slog.New(slog.DiscardHandler))
	must(t, err)
	t.Cleanup(g.close)
	g.cores.Width = 1
	g.store = storetest.New(t).Store
	g.registry = prometheus.NewRegistry() // neither takes a name twice
	g.peerServer = rpc.NewServer(c.Links.ClusterSecret)
	must(t, g.buildFront())

	l, err := g.listen()
	must(t, err)
	t.Cleanup(l.close)
	var running sync.WaitGroup
	running.Go(func() { _ = g.run(t.Context(), l) })
	t.Cleanup(running.Wait)
	return g, l.s3.Addr().String()
}

func callS3(ctx context.Context, method, url string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	key := aws.Credentials{AccessKeyID: "ada", SecretAccessKey: testSecretKey}
	if err := v4.NewSigner().SignHTTP(ctx, key, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()); err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s", method, url, answer)
	}
	return err
}

// sendToANode writes to a socket that the gateway has dialled, as it does with a segment.
func sendToANode(ctx context.Context, g *gateway, data []byte) error {
	node, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer node.Close()
	go func() {
		if conn, err := node.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	conn, err := g.network.Dial(ctx, "tcp", node.Addr().String())
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write(data)
	return err
}

func TestBulkWorkWaitsForTheCoresAndSmallCallsDoNot(t *testing.T) {
	g, address := runOnOneCore(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	bucket, large := "http://"+address+"/bkt", make([]byte, 1<<20)
	must(t, callS3(ctx, "PUT", bucket, nil))
	must(t, callS3(ctx, "PUT", bucket+"/large", large))

	for name, work := range map[string]func() error{
		"a download":       func() error { return callS3(ctx, "GET", bucket+"/large", nil) },
		"an upload":        func() error { return callS3(ctx, "PUT", bucket+"/other", large) },
		"a call on a node": func() error { return sendToANode(ctx, g, large) },
	} {
		g.cores.Enter(0)
		done := make(chan error, 1)
		go func() { done <- work() }()
		small := errors.Join(callS3(ctx, "PUT", bucket+"/small", []byte("x")), callS3(ctx, "GET", bucket+"/small", nil))
		time.Sleep(300 * time.Millisecond) // a slow machine can only hide a failure
		if len(done) > 0 {
			t.Errorf("%s took no turn", name)
		}
		g.cores.Leave()
		must(t, errors.Join(small, <-done))
	}
}
