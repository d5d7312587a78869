package backing

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
)

type countedConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func TestASegmentTravelsInFewCallsAndOnlyToATrustedServer(t *testing.T) {
	body := make([]byte, 4<<20)
	rand.Read(body)
	for _, start := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"1"`)
			if r.Method == http.MethodGet {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
			} else if got, _ := io.ReadAll(r.Body); !bytes.Equal(got, body) {
				t.Errorf("%d bytes came, or wrong ones", len(got))
			}
		}))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		start(server)
		defer server.Close()
		var writes atomic.Int64
		b := NewS3(Config{
			Endpoint: server.URL, Region: "us-east-1", Bucket: "bucket", Stall: time.Minute,
			Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				return countedConn{conn, &writes}, err
			},
		})
		if server.TLS != nil {
			err := b.Put(t.Context(), "key", AnyEncryption, body)
			if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); !untrusted {
				t.Errorf("a Put to an unknown server returned %v", err)
			}
			b.transport.http.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
		}
		if err := b.Put(t.Context(), "key", AnyEncryption, body); err != nil || writes.Load() > 50 {
			t.Errorf("a Put to %s took %d calls (%v)", server.URL, writes.Load(), err)
		}
		answer, err := b.GetRange(t.Context(), "key", 0, int64(len(body)))
		if err != nil {
			t.Fatal(err)
		}
		got := make([]byte, len(body))
		if _, err := io.ReadFull(answer, got); err != nil || !bytes.Equal(got, body) {
			t.Errorf("wrong bytes came from %s (%v)", server.URL, err)
		}
		answer.Close()
	}
}

// stuckConn takes a request's head, and then no more until it is closed.
type stuckConn struct {
	net.Conn
	stuck   chan struct{}
	writing *atomic.Bool
}

func (c stuckConn) Write(p []byte) (int, error) {
	if len(p) < sendSize {
		return len(p), nil
	}
	c.writing.Store(true)
	defer c.writing.Store(false)
	close(c.stuck)
	n, err := c.Conn.Write(p)
	time.Sleep(time.Second) // in which it might still read p
	return n, err
}

func TestACancelledPutReturnsOnlyWhenNothingReadsItsBuffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, _ := net.Pipe()
		conn := stuckConn{ours, make(chan struct{}), new(atomic.Bool)}
		b := NewS3(Config{
			Endpoint: "http://127.0.0.1:1", Region: "us-east-1", Bucket: "bucket", Stall: time.Minute,
			Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
			Dial:        func(context.Context, string, string) (net.Conn, error) { return conn, nil },
		})
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-conn.stuck
			cancel()
		}()
		if err := b.Put(ctx, "key", AnyEncryption, make([]byte, 4*sendSize)); err == nil || conn.writing.Load() {
			t.Errorf("the Put returned %v, and its buffer is still being written: %v", err, conn.writing.Load())
		}
	})
}

func TestTheEndOfALoanBreaksAWriteThatIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, _ := net.Pipe()
		conn := stuckConn{ours, make(chan struct{}), new(atomic.Bool)}
		dated := &datedConn{Conn: conn, breaks: new(breaks)}
		body := lend([][]byte{make([]byte, 2*sendSize)})
		go body.sendSome(&bulkConn{dated, dated})
		<-conn.stuck
		body.end()
		if _, err := body.sendSome(&bulkConn{dated, dated}); !errors.Is(err, errLoanEnded) || conn.writing.Load() {
			t.Errorf("the next write returned %v, and the last is still under way: %v", err, conn.writing.Load())
		}
	})
}
