package fakes3_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"mayfly/lab/fakes3"
	"mayfly/test/memnet"
)

const bucket, region = "test", "us-east-1"

var user = aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}

// fixture is a server, seen only through HTTP and its panel.
type fixture struct {
	*testing.T
	config fakes3.Command
	url    string
	stop   func()
	s3     *s3.Client
	panel  *fakes3.Panel
}

func newConfig(t *testing.T) fakes3.Command {
	dir := t.TempDir()
	return fakes3.Command{
		Dir: dir, Panel: filepath.Join(dir, "panel"), Profile: "aws", Region: region, Bucket: bucket,
		AccessKey: user.AccessKeyID, SecretKey: user.SecretAccessKey,
	}
}

func start(t *testing.T) *fixture { return startWith(t, newConfig(t)) }

func startWith(t *testing.T, config fakes3.Command) *fixture {
	server, err := fakes3.Open(config)
	must(t, err)
	front := memnet.Serve(t, server)
	f := connect(t, config, front.URL)
	f.stop = func() {
		front.Close()
		must(t, server.Close())
	}
	t.Cleanup(f.stop)
	return f
}

func connect(t *testing.T, config fakes3.Command, url string) *fixture {
	panel, err := fakes3.OpenPanel(config.Panel)
	must(t, err)
	return &fixture{T: t, config: config, url: url, panel: panel, s3: s3.New(s3.Options{
		BaseEndpoint: &url, UsePathStyle: true, Region: region, Retryer: aws.NopRetryer{},
		HTTPClient:  awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) { t.DialContext = memnet.Dial }),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return user, nil }),
	})}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func errorCode(err error) string {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		return api.ErrorCode()
	}
	return ""
}

// request signs a request for a path under the bucket. Headers come as names and values in turn.
func (f *fixture) request(method, path string, body []byte, headers ...string) *http.Request {
	r, err := http.NewRequestWithContext(f.Context(), method, f.url+"/"+bucket+"/"+path, bytes.NewReader(body))
	must(f.T, err)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	must(f.T, v4.NewSigner().SignHTTP(f.Context(), user, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", region, time.Now()))
	return r
}

type reply struct {
	status int
	body   []byte
	etag   string
	err    error
}

func send(r *http.Request) reply { return sendBy(http.DefaultClient, r) }

func sendBy(client s3.HTTPClient, r *http.Request) reply {
	response, err := client.Do(r)
	if err != nil {
		return reply{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return reply{response.StatusCode, body, response.Header.Get("ETag"), err}
}

func (f *fixture) do(method, path string, body []byte, headers ...string) reply {
	return send(f.request(method, path, body, headers...))
}

// want fails the test unless the reply has this status, and this text in its body.
func (f *fixture) want(got reply, status int, text string) reply {
	f.Helper()
	if got.err != nil || got.status != status || !bytes.Contains(got.body, []byte(text)) {
		f.Fatalf("got %d %.200q (%v), want %d with %.40q", got.status, got.body, got.err, status, text)
	}
	return got
}

func (f *fixture) put(key string, body []byte) reply {
	f.Helper()
	return f.want(f.do("PUT", key, body), 200, "")
}

func (f *fixture) wantObject(key string, want []byte) {
	f.Helper()
	if got := f.want(f.do("GET", key, nil), 200, ""); !bytes.Equal(got.body, want) {
		f.Fatalf("%s holds %d bytes that are not the %d wanted", key, len(got.body), len(want))
	}
}

func (f *fixture) inject(faults fakes3.Faults) { must(f.T, f.panel.SetFaults(faults)) }
