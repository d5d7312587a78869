package linked

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/stripe"
)

// A Complete was admitted before the prefix was declared, and makes its object much later.
func TestAKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork(t *testing.T) {
	for server, takes := range map[string]time.Duration{"AmazonS3": joinStall, "VERSITYGW": time.Hour} {
		t.Run(server, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				joined := func() bool { return time.Since(start) >= takes }
				b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
					defer conn.Close()
					if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
						fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nServer: %s\r\nETag: %v\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", server, joined())
					}
				}), nil)
				b.ImmutablePrefixes = []string{"ref/"}
				b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
				b.set.config.Note = func(_ context.Context, name string) (string, error) {
					switch {
					case !strings.HasPrefix(name, "joining"):
						return `{"id": "1", "prefixes": ["ref/"], "replaces": true}`, nil
					case server == "VERSITYGW" && !joined():
						return "upload/ref/k", nil
					}
					return "", nil
				}
				for ; time.Since(start) <= takes; time.Sleep(time.Minute) {
					found, err := b.Lookup(t.Context(), "ref/k")
					if err != nil || found.Version.ETag != fmt.Sprint(joined()) {
						t.Fatalf("after %v: a stale object, or %v", time.Since(start), err)
					}
				}
			})
		})
	}
}
