package linked

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

// The other tests of links are in package s3api, and use plain HTTP.
func TestConnectionsAreGuardedBeneathTLS(t *testing.T) {
	var deletes atomic.Int64
	server := httptest.NewTLSServer(withETag(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			deletes.Add(1)
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer server.Close()
	b := linkTo(t, server.URL, new(net.Dialer).DialContext, server.Client().Transport.(*http.Transport).TLSClientConfig)
	for _, abandoned := range []bool{true, false} {
		_, err := b.DeleteMany(t.Context(), []object.Deletion{{Key: "k"}}, clientThat(func() bool { return abandoned }), time.Time{})
		if errors.Is(err, object.ErrUnavailable) != abandoned {
			t.Errorf("abandoned is %v, and the error is %v", abandoned, err)
		}
	}
	if n := deletes.Load(); n != 1 {
		t.Errorf("the bucket got %d deletes, and one was wanted", n)
	}
}

// queueingConn stands for a gateway whose cores are full: a large write waits for its turn.
type queueingConn struct {
	*net.TCPConn
	wait func()
}

func (c queueingConn) Write(p []byte) (int, error) {
	if len(p) >= 16<<10 {
		c.wait()
	}
	return c.TCPConn.Write(p)
}

func TestAChangeThatIsAbandonedWhileItWaitsForTheCoresIsNotCompleted(t *testing.T) {
	const size = 30_000
	var stored, abandoned atomic.Bool
	server := httptest.NewServer(withETag(func(_ http.ResponseWriter, r *http.Request) {
		if n, _ := io.Copy(io.Discard, r.Body); n == size {
			stored.Store(true)
		}
	}))
	defer server.Close()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return queueingConn{conn.(*net.TCPConn), func() { abandoned.Store(true) }}, nil
	}
	b := linkTo(t, server.URL, dial, nil)
	_, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(bytes.NewReader(make([]byte, size)), size), clientThat(abandoned.Load))
	server.Close()
	if !abandoned.Load() || stored.Load() {
		t.Errorf("abandoned: %v, stored: %v, error: %v", abandoned.Load(), stored.Load(), err)
	}
}

func TestABodyThatFailsIsBrokenOffWithoutTLSsFarewell(t *testing.T) {
	begun, ended := make(chan struct{}), make(chan error, 1)
	server := httptest.NewTLSServer(withETag(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			close(begun)
			_, err := io.Copy(io.Discard, conn)
			ended <- err
		}
	}))
	defer server.Close()
	b := linkTo(t, server.URL, new(net.Dialer).DialContext, server.Client().Transport.(*http.Transport).TLSClientConfig)
	wrong := errors.New("the body is wrong")
	_, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"},
		Body{Reader: bytes.NewReader(make([]byte, 2*step)), Size: 2 * step, Vouch: func() (string, error) {
			<-begun
			return "", wrong
		}}, patientClient())
	if err != wrong || <-ended == nil {
		t.Errorf("the change gave %v, and the server saw its body end well", err)
	}
}

// resetConn stands for a connection whose reset is seen before the answer that came ahead of it: a large write fails.
type resetConn struct {
	*net.TCPConn
	failed func()
}

func (c resetConn) Write(p []byte) (int, error) {
	if len(p) >= 16<<10 {
		c.failed()
		return 0, syscall.ECONNRESET
	}
	return c.TCPConn.Write(p)
}

func TestARefusalIsHeardThoughTheBucketHangsUpOnTheBody(t *testing.T) {
	reset, failed := context.WithCancel(t.Context())
	defer failed()
	server := httptest.NewServer(withETag(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			<-reset.Done()
			io.WriteString(conn, "HTTP/1.1 412 Precondition Failed\r\nContent-Length: 0\r\n\r\n")
			_, _ = io.Copy(io.Discard, conn)
		}
	}))
	defer server.Close()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return resetConn{conn.(*net.TCPConn), failed}, nil
	}
	const size = 4 * step
	put := Request{Method: http.MethodPut, Key: "k", Header: http.Header{"If-None-Match": {object.Any}}}
	_, err := linkTo(t, server.URL, dial, nil).Change(t.Context(), put, bodyOf(bytes.NewReader(make([]byte, size)), size), patientClient())
	if statusOf(err) != http.StatusPreconditionFailed {
		t.Errorf("got %v, want the bucket's 412", err)
	}
}

// withETag has a bucket show an object under every key, for a change's condition to name.
func withETag(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		serve(w, r)
	}
}

// linkTo returns an open link to the bucket "refs" at an endpoint.
func linkTo(t *testing.T, endpoint string, dial func(context.Context, string, string) (net.Conn, error), trust *tls.Config) *Bucket {
	set, err := New(t.Context(), Config{
		Links:  []Link{{Bucket: "refs", Endpoint: endpoint, AccessKey: "key", SecretKey: "secret", Users: []string{"ada"}, IsS3: true}},
		Region: "us-east-1", Dial: dial, Logger: slog.New(slog.DiscardHandler), Pace: func(context.Context, int64) {},
		Note:        func(context.Context, string) (string, error) { return "", nil },
		SetNote:     func(context.Context, string, string) error { return nil },
		ReplaceNote: func(context.Context, string, string, string) error { return nil },
		Spool:       new(spool.Disk), Join: func(context.Context, []string, string, func() bool) (Hold, error) { return idleHold{}, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	b := set.Find("refs")
	b.transport.TLSClientConfig = trust
	b.storeLookedAt.Store(new(time.Now())) // these tests' servers cannot list
	if err := b.Vet(t.Context(), "epochs/1", "STORE-ID"); err != nil {
		t.Fatal(err)
	}
	return b
}

type idleHold struct{}

func (idleHold) Await(context.Context, ...string) error { return nil }
func (idleHold) Delayed(time.Duration)                  {}
func (idleHold) PassedAnother() bool                    { return false }
func (idleHold) Good() bool                             { return true }
func (idleHold) Release([]string)                       {}

func clientThat(abandoned func() bool) Client {
	yes := func() error { return nil }
	return Client{Waiting: yes, Record: func([]string) error { return nil }, Admit: func() error { return nil }, Check: yes, Abandoned: abandoned}
}

func patientClient() Client { return clientThat(func() bool { return false }) }

func bodyOf(from io.Reader, size int64) Body {
	return Body{Reader: from, Size: size, Vouch: func() (string, error) { return "", nil }, Digest: func() string { return "" }}
}

// Otherwise a link without an endpoint, which counts as AWS's own, could lead anywhere.
func TestALinkTakesNoEndpointFromTheEnvironment(t *testing.T) {
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(name, "http://127.0.0.1:1")
	}
	set, err := New(t.Context(), Config{Region: "eu-west-1", Links: []Link{{Bucket: "refs", Users: []string{"ada"}, IsS3: true}}}) // it contacts nobody
	if err != nil {
		t.Fatal(err)
	}
	if root := set.Find("refs").root.String(); root != "https://refs.s3.eu-west-1.amazonaws.com" {
		t.Errorf("the link leads to %s", root)
	}
}
