package linked

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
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
					case strings.HasPrefix(name, "snapshot"):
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

func TestAKeyIsNotRememberedWhileACompleteFromBeforeItsPrefixIsAtWork(t *testing.T) {
	const takes = 20 * time.Minute
	for _, first := range []bool{false, true} { // as after an upgrade from a release that made no declarations
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			joined := func() bool { return time.Since(start) >= takes }
			server := pipeTo(func(conn net.Conn) {
				defer conn.Close()
				r, err := http.ReadRequest(bufio.NewReader(conn))
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, r.Body)
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nServer: AmazonS3\r\nETag: %v\r\nConnection: close\r\n", joined())
				if r.Method != http.MethodPost {
					fmt.Fprint(conn, "Content-Length: 0\r\n\r\n")
					return
				}
				for fmt.Fprint(conn, "\r\n"); !joined(); time.Sleep(5 * time.Second) {
					fmt.Fprint(conn, " ")
				}
				fmt.Fprint(conn, "<a/>")
			})
			old, b := linkTo(t, "http://bucket", server, nil), linkTo(t, "http://bucket", server, nil)
			keepNotes(old)
			b.set.config = old.set.config
			b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
			b.ImmutablePrefixes = []string{"k"}
			if !first && old.declare(t.Context()) != nil {
				t.Fatal("nothing was declared")
			}
			completed := make(chan error, 1)
			go func() { completed <- complete(t.Context(), old, patientClient()) }()
			time.Sleep(time.Second)
			declared := b.declare(t.Context())
			for ; time.Since(start) < takes+time.Minute; time.Sleep(time.Minute) {
				if found, err := b.Lookup(t.Context(), "k"); err != nil || found.Version.ETag != fmt.Sprint(joined()) {
					t.Errorf("after %v: a stale object, or %v", time.Since(start), err)
				}
			}
			if err := errors.Join(declared, <-completed); err != nil || !b.remembered.Contains("k") {
				t.Errorf("the key is not remembered in the end, or %v", err)
			}
		})
	}
}

func TestAKeyIsRememberedLongAfterItsCompleteHasLostItsAnswer(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			r, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			status := "200 OK"
			if r.Method == http.MethodPost {
				status = "502 Bad Gateway"
			} else if r.URL.Query().Has("uploadId") {
				status = "404 Not Found"
			}
			fmt.Fprintf(conn, "HTTP/1.1 %s\r\nServer: AmazonS3\r\nETag: joined\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status)
		}), nil)
		keepNotes(b)
		b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
		if complete(t.Context(), b, patientClient()) == nil {
			t.Fatal("the Complete was acknowledged")
		}
		b.ImmutablePrefixes = []string{"k"}
		declared := b.declare(t.Context())
		time.Sleep(24 * time.Hour)
		_, err := b.Lookup(t.Context(), "k")
		_, otherErr := b.Lookup(t.Context(), "k2")
		if err := errors.Join(declared, err, otherErr); err != nil || !b.remembered.Contains("k2") {
			t.Fatalf("not even another key is remembered, or %v", err)
		}
		if !b.remembered.Contains("k") {
			failure = errors.New("each read of the key still needs the bucket")
		}
	})
	knownissue.Expect(t, "bugs/linked-lost-complete-keeps-a-key-unremembered.md", failure)
}
