package traffic

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"mayfly/internal/base/s3answer"
	"mayfly/internal/protocol"
	"mayfly/lab/cluster/labapi"
)

// hangUpAfter is how long a client waits without progress before it hangs up.
const hangUpAfter = 30 * time.Second

var (
	errHung    = errors.New("no progress for 30 s")
	errDropped = errors.New("the connection closed without an answer")
)

// Target is a store and the means to sign for it.
type Target struct {
	Endpoints, Agents            []string
	Region, AccessKey, SecretKey string
	// Roots are the authorities to trust for HTTPS. Without them, the system's are.
	Roots *x509.CertPool
	// Linked is the linked bucket on its own server, for Config.Linked.
	Linked labapi.Backing
	// UsersFile is the one that every gateway reads. Without it, no key is revoked.
	UsersFile string
}

// gatewayAt names the gateway with that address, if there is one.
func (t Target) gatewayAt(address string) string {
	for i, endpoint := range t.Endpoints {
		if strings.HasSuffix(endpoint, "://"+address) {
			return fmt.Sprint("gateway-", i)
		}
	}
	return address
}

// dial returns an SDK client that sends each request once.
func (t Target) dial(endpoint string) *s3.Client {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{}).DialContext,
		MaxIdleConnsPerHost: 1024, IdleConnTimeout: 10 * time.Second, ExpectContinueTimeout: time.Second,
		DisableCompression: true, TLSClientConfig: &tls.Config{RootCAs: t.Roots},
	}
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: t.Region, UsePathStyle: true,
		Credentials:                credentials.NewStaticCredentialsProvider(t.AccessKey, t.SecretKey, ""),
		Retryer:                    aws.NopRetryer{},
		HTTPClient:                 watchedTransport{transport},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		APIOptions:                 []func(*middleware.Stack) error{v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware},
	})
}

// wary is for the clients of the bucket itself, which may fail inside a 200. Mayfly's own answers get no such excuse.
type wary struct{ s3.HTTPClient }

func (w wary) Do(r *http.Request) (*http.Response, error) {
	answer, err := w.HTTPClient.Do(r)
	if err != nil {
		return nil, err
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if err := s3answer.Correct(answer, key != ""); err != nil {
		return nil, err
	}
	return answer, nil
}

// sendSigned sends a request without the SDK, on a connection of its own.
func (t Target) sendSigned(request *http.Request) (*http.Response, error) {
	const payloadHash = "X-Amz-Content-Sha256"
	if request.Header.Get(payloadHash) == "" {
		request.Header.Set(payloadHash, "UNSIGNED-PAYLOAD")
	}
	key := aws.Credentials{AccessKeyID: t.AccessKey, SecretAccessKey: t.SecretKey}
	err := v4.NewSigner().SignHTTP(request.Context(), key, request, request.Header.Get(payloadHash), "s3", t.Region, time.Now())
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true, TLSClientConfig: &tls.Config{RootCAs: t.Roots}}
	return transport.RoundTrip(request)
}

// watch follows one request: whether it left, and its longest wait.
type watch struct {
	cancel context.CancelCauseFunc
	alarm  *time.Timer

	mu        sync.Mutex
	since     time.Time
	longest   time.Duration
	connected bool
	sent      bool
	status    int
	misdated  bool
	early     bool
	// host and requestID are as the answer names them.
	host, requestID string
}

type watchKey struct{}

func startWatch(ctx context.Context) (context.Context, *watch) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watch{cancel: cancel, since: time.Now(), alarm: time.AfterFunc(hangUpAfter, func() { cancel(errHung) })}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(httptrace.GotConnInfo) { w.locked(func() { w.connected = true }) },
		WroteHeaders: func() { w.locked(func() { w.sent = true }) },
		// net/http silently repeats a GET whose reused connection closes.
		GetConn: func(string) {
			w.locked(func() {
				if w.sent {
					cancel(errDropped)
				}
			})
		},
	})
	return context.WithValue(ctx, watchKey{}, w), w
}

func (w *watch) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// progress ends one wait and starts the next.
func (w *watch) progress() {
	w.locked(func() { w.longest = max(w.longest, time.Since(w.since)) })
	w.restart()
}

// restart forgets the wait so far, which was of the client's own making.
func (w *watch) restart() {
	w.locked(func() { w.since = time.Now() })
	w.alarm.Reset(hangUpAfter)
}

func (w *watch) stop() {
	w.progress()
	w.alarm.Stop()
	w.cancel(nil)
}

// watchedTransport tells a request's watch of every byte that moves.
type watchedTransport struct{ *http.Transport }

func (t watchedTransport) Do(request *http.Request) (*http.Response, error) {
	w := request.Context().Value(watchKey{}).(*watch)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = watchedBody{request.Body, w}
	}
	if signed, err := time.Parse("20060102T150405Z", request.Header.Get("X-Amz-Date")); err == nil {
		w.locked(func() { w.misdated = time.Since(signed).Abs() > 15*time.Minute })
	}
	response, err := t.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	w.progress()
	w.locked(func() {
		w.status = response.StatusCode
		w.requestID = response.Header.Get("X-Amz-Request-Id")
		w.early = response.Header.Get(protocol.NotDurableHeader) != ""
		w.host = response.Header.Get("X-Amz-Id-2")
	})
	response.Body = watchedBody{response.Body, w}
	return response, nil
}

type watchedBody struct {
	io.ReadCloser
	watch *watch
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.watch.progress()
	return n, err
}
