package linked

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// keepNotes gives a link a catalog's notes.
func keepNotes(b *Bucket) {
	var mu sync.Mutex
	notes := map[string]string{}
	b.set.config.Note = func(_ context.Context, name string) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		return notes[name], nil
	}
	b.set.config.ReplaceNote = func(_ context.Context, name, old, text string) error {
		mu.Lock()
		defer mu.Unlock()
		if notes[name] != old && notes[name] != text {
			return object.ErrPreconditionFailed
		}
		notes[name] = text
		if text == "" {
			delete(notes, name)
		}
		return nil
	}
	b.set.config.SetNote = func(ctx context.Context, name, text string) error {
		return b.set.config.ReplaceNote(ctx, name, "", text)
	}
}

// A Complete was admitted before the prefix was declared. Its answer is lost, and it makes its object much later.
func TestAKeyIsNotRememberedWhileAnEarlierCompleteMayBeAtWork(t *testing.T) {
	const takes = time.Hour
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		joined := func() bool { return time.Since(start) >= takes }
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			r, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil {
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			status, document := "200 OK", "<a/>"
			switch upload := r.URL.Query().Get("uploadId"); {
			case upload == "1" && r.Method == http.MethodPost:
				status = "502 Bad Gateway"
			case upload != "": // S3 may not know an upload that it is joining
				status, document = "404 Not Found", "<Error><Code>NoSuchUpload</Code></Error>"
			}
			fmt.Fprintf(conn, "HTTP/1.1 %s\r\nETag: %v\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", status, joined(), len(document), document)
		}), nil)
		keepNotes(b)
		b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
		declared := b.declare(t.Context())
		lost := complete(t.Context(), b, patientClient())
		another := Request{Method: http.MethodPost, Key: "k", Query: url.Values{"uploadId": {"unknown"}}}
		if _, refused := b.Change(t.Context(), another, bodyOf(strings.NewReader("parts"), 5), patientClient()); lost == nil || refused == nil {
			t.Fatal("a Complete was acknowledged")
		}
		b.ImmutablePrefixes = []string{"k"}
		if err := errors.Join(declared, b.declare(t.Context())); err != nil {
			t.Fatal(err)
		}
		for ; time.Since(start) < takes+time.Minute; time.Sleep(time.Minute) {
			if found, err := b.Lookup(t.Context(), "k"); err != nil || found.Version.ETag != fmt.Sprint(joined()) {
				t.Fatalf("after %v: a stale object, or %v", time.Since(start), err)
			}
		}
		if !b.remembered.Contains("k") {
			t.Error("each read of the key still needs the bucket, though the Complete has made its object")
		}
	})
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
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nETag: %v\r\nConnection: close\r\n", joined())
				if r.Method != http.MethodPost {
					fmt.Fprint(conn, "Content-Length: 0\r\n\r\n")
					return
				}
				for fmt.Fprint(conn, "\r\n"); !joined(); time.Sleep(5 * time.Second) {
					fmt.Fprint(conn, " ")
				}
				fmt.Fprint(conn, completeResult)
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
