package s3api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

func impatient(c *s3api.Config) { c.StallLimit = time.Second }

// scripted is a stream whose WriteTo a test supplies. Read is not there to be called.
type scripted struct {
	io.Reader
	writeTo func(io.Writer) (int64, error)
	closed  chan struct{}
}

func (s scripted) WriteTo(w io.Writer) (int64, error) { return s.writeTo(w) }

func (s scripted) Close() error {
	close(s.closed)
	return nil
}

// script makes the next read of a stored object run writeTo.
func (s *site) script(writeTo func(context.Context, io.Writer) (int64, error)) (closed chan struct{}) {
	closed = make(chan struct{})
	s.tier.open.Store(new(opener(func(ctx context.Context, _ bool) (store.Stream, error) {
		return scripted{writeTo: func(w io.Writer) (int64, error) { return writeTo(ctx, w) }, closed: closed}, nil
	})))
	return closed
}

func await(t *testing.T, done <-chan struct{}, what string) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(20 * time.Second):
		t.Fatal("never happened: " + what)
	}
}

// sendHead writes a request's headers, and none of its body.
func sendHead(t *testing.T, conn net.Conn, r *http.Request) {
	head := bufio.NewWriter(conn)
	fmt.Fprintf(head, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", r.Method, r.URL.RequestURI(), r.Host, r.ContentLength)
	must(t, r.Header.Write(head))
	head.WriteString("\r\n")
	must(t, head.Flush())
}

func receive(t *testing.T, in *bufio.Reader) answer {
	t.Helper()
	response, err := http.ReadResponse(in, nil)
	must(t, err)
	return read(t, "raw request", response)
}

func TestAHotReadCostsOneCatalogRead(t *testing.T) {
	s, c := withBucket(t)
	c.do("PUT /bkt/k", strings.Repeat("x", 100_000))
	for _, line := range []string{"GET /bkt/k", "HEAD /bkt/k", "GET /bkt/absent"} {
		before := s.kv.reads.Load()
		c.do(line, "")
		if reads := s.kv.reads.Load() - before; reads != 1 {
			t.Errorf("%s took %d catalog reads", line, reads)
		}
	}
}

func TestASmallBodyNeedNotGiveItsLength(t *testing.T) {
	_, c := withBucket(t)
	put := func(target, body string, headers ...string) answer {
		r := c.request("PUT "+target, body, headers...)
		r.ContentLength = -1
		c.sign(r) // again, without the length
		response, err := c.http.Do(r)
		must(t, err)
		return read(t, "PUT in HTTP's chunks", response)
	}
	most := strings.Repeat("x", 1<<20)
	put("/bkt/k", most).is("200").has("ETag: " + etagOf(most))
	put("/bkt/k", "hullo", "x-amz-checksum-crc32: NhCmhg==").is("400 BadDigest")
	put(c.begin()+"&partNumber=1", "part").is("200").has("ETag: " + etagOf("part"))
	c.do("GET /bkt/k", "").holds(most)
}

func TestSkimmersAreRecognised(t *testing.T) {
	s, c := withBucket(t)
	c.do("PUT /bkt/k", strings.Repeat("x", 100_000))
	skims := make(chan bool, 1)
	s.tier.open.Store(new(opener(func(_ context.Context, skim bool) (store.Stream, error) {
		skims <- skim
		return nil, object.ErrUnavailable
	})))
	for header, want := range map[string]bool{"Range: bytes=5-": true, "User-Agent: htslib/1.16 libcurl/7.88": true, "Range: bytes=5-9": false, "A: b": false} {
		c.do("GET /bkt/k", "", header).is("503 ServiceUnavailable").has("ETag")
		if got := <-skims; got != want {
			t.Errorf("%s: skim is %v", header, got)
		}
	}
}

func TestAHangUpClosesAStreamThatIsWaiting(t *testing.T) {
	s, c := withBucket(t)
	c.do("PUT /bkt/k", strings.Repeat("x", 100_000))
	closed := s.script(func(ctx context.Context, w io.Writer) (int64, error) {
		n, _ := w.Write(make([]byte, 50_000))
		<-ctx.Done()
		return int64(n), ctx.Err()
	})
	response, err := c.http.Do(c.request("GET /bkt/k", ""))
	must(t, err)
	response.Body.Close()
	await(t, closed, "closing the stream")
}

func TestAWriteThatItsClientCancelsIsNotTheStoresFailure(t *testing.T) {
	s, _ := withBucket(t)
	served := make(chan s3api.Served, 1)
	c := s.gateway(func(c *s3api.Config) { c.Observe = func(s s3api.Served) { served <- s } })
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	s.bucket.SetHook(func(call backingtest.Call) backingtest.Fault {
		if _, isSegment := stripe.ParseSegmentKey(call.Key); !isSegment {
			return backingtest.None
		}
		hangUp()
		return backingtest.Hang
	})
	if _, err := c.http.Do(c.request("PUT /bkt/k", strings.Repeat("x", 100_000)).WithContext(ctx)); !errors.Is(err, context.Canceled) {
		t.Fatalf("the PUT ended with %v", err)
	}
	if got := <-served; !got.Abandoned {
		t.Errorf("observed %+v", got)
	}
}

// leftTier has its reader's client hang up, and then fails with an error that does not say so.
type leftTier struct {
	store.Tier
	hangUp func()
}

func (t leftTier) Open(ctx context.Context, _ []stripe.Blob, _, _ int64, _ store.Intent) (store.Stream, error) {
	t.hangUp()
	<-ctx.Done()
	return nil, object.ErrUnavailable
}

// Such an error comes from a call to the leader that was cancelled, or from a question that could not be sent.
func TestAHangUpIsNotTheStoresFailureWhateverErrorItCauses(t *testing.T) {
	s, _ := withBucket(t)
	served := make(chan s3api.Served, 1)
	c := s.gateway(func(c *s3api.Config) { c.Observe = func(s s3api.Served) { served <- s } })
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	c.do("PUT /bkt/k", strings.Repeat("x", 100_000)).is("200")
	<-served
	s.tier.Tier = leftTier{s.tier.Tier, hangUp}
	if _, err := c.http.Do(c.request("GET /bkt/k", "").WithContext(ctx)); !errors.Is(err, context.Canceled) {
		t.Fatalf("the GET ended with %v", err)
	}
	if got := <-served; !got.Abandoned || got.Status != http.StatusServiceUnavailable {
		t.Errorf("observed %+v", got)
	}
}

func TestAFailureInMidBodyBreaksTheConnection(t *testing.T) {
	served := make(chan s3api.Served, 3)
	s, c := withBucket(t, func(c *s3api.Config) { c.Observe = func(s s3api.Served) { served <- s } })
	c.do("PUT /bkt/k", strings.Repeat("x", 100_000))
	s.script(func(_ context.Context, w io.Writer) (int64, error) {
		n, _ := w.Write(make([]byte, 50_000))
		return int64(n), object.ErrUnavailable
	})
	response, err := c.http.Do(c.request("GET /bkt/k", ""))
	must(t, err)
	if got, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("read %d bytes, then %v", len(got), err)
	}
	for range 3 {
		if s := <-served; s.Broken != (s.Operation == "GetObject") {
			t.Errorf("observed %+v", s)
		}
	}
}

func TestAClientThatStallsIsDropped(t *testing.T) {
	s, c := withBucket(t, impatient)
	data := strings.Repeat("x", 32<<20) // more than the sockets hold
	s.gateway().do("PUT /bkt/k", data).is("200")
	closed := s.script(func(_ context.Context, w io.Writer) (int64, error) { return strings.NewReader(data).WriteTo(w) })
	sendHead(t, c.dial(), c.request("GET /bkt/k", ""))
	await(t, closed, "dropping a reader that reads nothing")

	trickler := c.dial()
	sendHead(t, trickler, c.request("PUT /bkt/k", data[:100_000]))
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = trickler.Write([]byte("x"))
		}
	}()
	receive(t, bufio.NewReader(trickler)).is("400 RequestTimeout")

	mute := c.dial()
	fmt.Fprint(mute, "GET /bkt HTTP/1.1\r\nHost:")
	_, err := io.ReadAll(mute)
	must(t, err)
}

func TestARefusalReachesAClientThatSendsEverythingFirst(t *testing.T) {
	s, c := withBucket(t)
	s.tier.writeError.Store(new(error(object.ErrBusy)))
	for key, want := range map[string]string{"ada": "503 SlowDown", "bob": denied} {
		conn := c.dial()
		must(t, c.as(key).request("PUT /bkt/k", strings.Repeat("x", 32<<20)).Write(conn))
		receive(t, bufio.NewReader(conn)).is(want)

		conn = c.dial() // one that asks first is spared the upload
		sendHead(t, conn, c.as(key).request("PUT /bkt/k", "data"+strings.Repeat("x", 1<<20), "Expect: 100-continue"))
		receive(t, bufio.NewReader(conn)).is(want)
	}
}

func TestAnEmptyPutThatExpectsToContinue(t *testing.T) {
	_, c := withBucket(t)
	conn := c.dial()
	sendHead(t, conn, c.request("PUT /bkt/k", "", "Expect: 100-continue"))
	in := bufio.NewReader(conn)
	receive(t, in).is("100")
	receive(t, in).is("200").has("ETag: " + etagOf(""))
}

func TestHeadersAreSpeltAsClientsExpect(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "", "x-amz-meta-Sample: 1")
	conn := c.dial()
	sendHead(t, conn, c.request("HEAD /bkt/k", "", "Connection: close"))
	head, _ := io.ReadAll(conn)
	for _, name := range []string{"\nETag: ", "\nx-amz-meta-sample: ", "\nx-amz-request-id: "} {
		if !strings.Contains(string(head), name) {
			t.Errorf("no %q in\n%s", name, head)
		}
	}
}

func TestBadInputLeavesThePreviousVersion(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "kept")
	for _, lost := range []string{"lost", strings.Repeat("lost", 1<<18)} {
		c.do("PUT /bkt/k", lost, "Content-MD5: "+checksum("MD5", "other")).is("400 BadDigest")
		c.do("PUT /bkt/k", lost, "x-amz-checksum-crc32: "+checksum("CRC32", "other")).is("400 BadDigest")
		c.do("PUT /bkt/k", lost, "x-amz-content-sha256: "+strings.Repeat("0", 64)).is("400 XAmzContentSHA256Mismatch")
		conn := c.dial()
		sendHead(t, conn, c.request("PUT /bkt/k", lost))
		fmt.Fprint(conn, lost[1:])
		must(t, conn.(*net.TCPConn).CloseWrite())
		receive(t, bufio.NewReader(conn)).is("400 IncompleteBody")
	}
	c.do("PUT /bkt/k", "lost", "x-amz-meta-a: "+strings.Repeat("x", 2048)).is("400 MetadataTooLarge")
	c.do("PUT /bkt/k", "lost", "Padding: "+strings.Repeat("x", 9000)).is("400 RequestHeaderSectionTooLarge")
	c.do("PUT /bkt/k", "lost", "x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "x-amz-decoded-content-length: 5368709121").is("400 EntityTooLarge")
	c.do("PUT /bkt/k?tagging", strings.Repeat("<a>", 1<<20)).is("400 MaxMessageLengthExceeded")
	c.do("POST /bkt?delete", "<Delete>"+strings.Repeat("<Object/>", 500_000)+"</Delete>").is("400 MalformedXML")
	c.do("PUT /bkt/k?tagging", "<Tagging><TagSet>").is("400 MalformedXML")

	unsized := c.request("PUT /bkt/k", "")
	unsized.Body, unsized.ContentLength = io.NopCloser(strings.NewReader(strings.Repeat("x", 1<<20+1))), -1
	response, err := c.http.Do(unsized)
	must(t, err)
	read(t, "large PUT without a length", response).is("411 MissingContentLength")
	c.do("GET /bkt/k", "").holds("kept")
}

func TestShutdownLetsARunningRequestFinish(t *testing.T) {
	_, c := withBucket(t)
	conn := c.dial()
	in := bufio.NewReader(conn)
	sendHead(t, conn, c.request("PUT /bkt/k", "data", "Expect: 100-continue"))
	receive(t, in).is("100")
	c.stop()
	for { // until the listener has closed
		probe, err := net.Dial("tcp", conn.RemoteAddr().String())
		if err != nil {
			break
		}
		probe.Close()
	}
	fmt.Fprint(conn, "data")
	receive(t, in).is("200")
}

// BenchmarkGet holds the front end against a bare net/http handler that writes
// the same bytes, 1 MiB at a time, with no signature and no catalog.
func BenchmarkGet(b *testing.B) {
	piece := make([]byte, 1<<20)
	for _, pieces := range []int{1, 10, 200} {
		send := func(_ context.Context, w io.Writer) (total int64, err error) {
			for i := 0; i < pieces && err == nil; i++ {
				_, err = w.Write(piece)
			}
			return int64(pieces) << 20, err
		}
		s, front := withBucket(b)
		front.do("PUT /bkt/k", strings.Repeat("x", pieces<<20))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(pieces<<20))
			_, _ = send(r.Context(), w)
		}))
		defer server.Close()
		bare := front
		bare.url = server.URL
		for name, c := range map[string]client{"front end": front, "bare": bare} {
			b.Run(fmt.Sprintf("%d MiB/%s", pieces, name), func(b *testing.B) {
				b.SetBytes(int64(pieces) << 20)
				request, buffer := c.request("GET /bkt/k", ""), make([]byte, 1<<20)
				for b.Loop() {
					s.script(send)
					response, err := c.http.Do(request)
					must(b, err)
					if n, _ := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, buffer); n != int64(pieces)<<20 {
						b.Fatalf("read %d bytes", n)
					}
					response.Body.Close()
				}
			})
		}
	}
}

func TestAnEmptyBodyIsToldToContinueEvenIfItIsRefused(t *testing.T) {
	_, c := withBucket(t)
	conn, r := c.dial(), c.request("PUT /absent/k", "", "Expect: 100-continue")
	must(t, r.Write(conn))
	answers := bufio.NewReader(conn)
	for _, want := range []string{"100", "404 NoSuchBucket"} {
		response, err := http.ReadResponse(answers, r)
		must(t, err)
		read(t, "an empty PUT", response).is(want)
	}
}
