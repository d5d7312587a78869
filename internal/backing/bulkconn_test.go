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
