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
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/stripe"
)

// In each story one Complete loses its answer, and replaces the object an hour later. Whatever the others do
// with the key's note, the old object must not be remembered when its prefix becomes immutable.
// The rig grants every lock, as if the last holder had been paused for too long.
func TestNoOtherCompleteTakesAwayTheNoteOfOneThatMayBeAtWork(t *testing.T) {
	const takes = time.Hour
	type sender func(upload string, ifMatch ...string)
	for name, story := range map[string]func(b *Bucket, send sender){
		"a later one for another version is lost too": func(_ *Bucket, send sender) {
			send("lost")
			send("lost", "another")
		},
		"a later one for another version is refused": func(_ *Bucket, send sender) {
			send("lost")
			send("refused", "another")
		},
		"an earlier one ends after it has lost its lock": func(_ *Bucket, send sender) {
			go send("slow")
			time.Sleep(time.Second)
			send("lost")
			time.Sleep(time.Minute)
		},
		"the removal of an earlier one's note arrives late": func(b *Bucket, send sender) {
			replace := b.set.config.ReplaceNote
			var deliver func() error
			b.set.config.ReplaceNote = func(ctx context.Context, name, old, text string) error {
				if name != b.completeNote("k") || text != "" || deliver != nil {
					return replace(ctx, name, old, text)
				}
				deliver = func() error { return replace(ctx, name, old, text) }
				return errors.New("no answer")
			}
			send("refused")
			send("lost")
			_ = deliver() // the reads show what it did
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				etag := func() string { return fmt.Sprint(time.Since(start) >= takes) }
				b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
					defer conn.Close()
					r, err := http.ReadRequest(bufio.NewReader(conn))
					if err != nil {
						return
					}
					_, _ = io.Copy(io.Discard, r.Body)
					status, document := "200 OK", "<a/>"
					switch r.URL.Query().Get("uploadId") {
					case "lost":
						status = "502 Bad Gateway"
					case "slow":
						time.Sleep(2 * time.Second)
						fallthrough
					case "refused":
						status, document = "400 Bad Request", "<Error><Code>InvalidPart</Code></Error>"
					}
					fmt.Fprintf(conn, "HTTP/1.1 %s\r\nETag: %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", status, etag(), len(document), document)
				}), nil)
				keepNotes(b)
				b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
				declared := b.declare(t.Context())
				story(b, func(upload string, ifMatch ...string) {
					r := Request{Method: http.MethodPost, Key: "k", Query: url.Values{"uploadId": {upload}}, Header: http.Header{}}
					for _, etag := range ifMatch {
						r.Header.Add("If-Match", etag)
					}
					if _, err := b.Change(t.Context(), r, bodyOf(strings.NewReader("parts"), 5), patientClient()); err == nil {
						t.Errorf("the Complete %q was acknowledged", upload)
					}
				})
				b.ImmutablePrefixes = []string{"k"}
				if err := errors.Join(declared, b.declare(t.Context())); err != nil {
					t.Fatal(err)
				}
				for ; time.Since(start) < takes+2*time.Minute; time.Sleep(time.Minute) {
					if found, err := b.Lookup(t.Context(), "k"); err != nil || found.Version.ETag != etag() {
						t.Fatalf("after %v: a stale object, or %v", time.Since(start), err)
					}
				}
			})
		})
	}
}

func TestAnObjectIsRememberedLongAfterACompleteHasFailedToReplaceIt(t *testing.T) {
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
			}
			fmt.Fprintf(conn, "HTTP/1.1 %s\r\nETag: 1\r\nConnection: close\r\nContent-Length: 4\r\n\r\n<a/>", status)
		}), nil)
		keepNotes(b)
		b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
		declared := b.declare(t.Context())
		if complete(t.Context(), b, patientClient()) == nil {
			t.Fatal("the Complete was acknowledged")
		}
		b.ImmutablePrefixes = []string{"k"}
		if err := errors.Join(declared, b.declare(t.Context())); err != nil {
			t.Fatal(err)
		}
		for range 24 {
			time.Sleep(time.Hour)
			for _, key := range []string{"k", "k2"} {
				if _, err := b.Lookup(t.Context(), key); err != nil {
					t.Fatal(err)
				}
			}
		}
		if !b.remembered.Contains("k2") {
			t.Fatal("the key's neighbour is not remembered")
		}
		if !b.remembered.Contains("k") {
			t.Error("a day later, each read of the key still needs the bucket")
		}
	})
}

func TestACompleteWaitsForTheLogOnceBeforeItIsSentAndOnceAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 300 * time.Millisecond
		const made = "<CompleteMultipartUploadResult><ETag>new-1</ETag></CompleteMultipartUploadResult>"
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				_, _ = io.Copy(io.Discard, r.Body)
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nETag: old\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(made), made)
			}
		}), nil)
		keepNotes(b)
		replace := b.set.config.ReplaceNote
		var commits atomic.Int64
		b.set.config.ReplaceNote = func(ctx context.Context, name, old, text string) error {
			commits.Add(1)
			time.Sleep(trip)
			return replace(ctx, name, old, text)
		}
		began := time.Now()
		r := Request{Method: http.MethodPost, Key: "k", Query: url.Values{"uploadId": {"upload"}}, Header: http.Header{}}
		_, err := b.Change(t.Context(), r, bodyOf(strings.NewReader("parts"), 5), patientClient())
		if took := time.Since(began); err != nil || commits.Load() != 4 || took >= 3*trip {
			t.Errorf("its %d commits took %v: %v", commits.Load(), took, err)
		}
	})
}
