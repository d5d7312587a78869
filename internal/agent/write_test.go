package agent_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/agent"
)

func TestAWriteThatNoGatewayHasSeenGoesElsewhere(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.homeOf("/bkt/k").kill()
	s.do("PUT /bkt/k", []byte("data")).is(200)
}

func TestAnUploadThatIsTooLongToKeepGets503IfItsGatewayDies(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data, home := newPattern(long), s.homeOf("/bkt/k")
	r := s.longRequest("PUT /bkt/k", data, "Expect: 100-continue")
	r.Body = io.NopCloser(io.MultiReader(data.cut(0, 1<<20), then(home.kill), data.cut(1<<20, long)))
	if named := s.send(r).is(503).Header.Get("X-Amz-Id-2"); named != home.address {
		t.Errorf("the 503 names %q, but %s had the write", named, home.address)
	}
	s.do("GET /bkt/k", nil).is(404)
}

// then is a reader of nothing, which does something when it is reached.
type then func()

func (do then) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

func TestRefusalsReachEveryKindOfSender(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	asksFirst := s.request("PUT /bkt/k", make([]byte, 1<<20), "As: bob", "Expect: 100-continue")
	asksFirst.Body = io.NopCloser(iotest.ErrReader(fmt.Errorf("the body of a refused upload was asked for")))
	s.send(asksFirst).is(403)

	c := s.dial()
	must(t, s.longRequest("PUT /bkt/k", newPattern(long), "As: bob").Write(c)) // all of it, before reading
	s.answerOn(c).is(403)

	var request bytes.Buffer
	must(t, s.request("PUT /bkt/k", random(100_000)).Write(&request))
	c = s.dial()
	_, err := c.Write(request.Bytes()[:50_000])
	must(t, err)
	must(t, c.CloseWrite())
	if cut := s.answerOn(c); cut.StatusCode < 400 {
		t.Errorf("half a body was answered %d", cut.StatusCode)
	}
	s.do("GET /bkt/k", nil).is(404)
}

func (s *site) dial() *net.TCPConn {
	c, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	must(s.t, err)
	s.t.Cleanup(func() { c.Close() })
	must(s.t, c.SetDeadline(time.Now().Add(time.Minute)))
	return c.(*net.TCPConn)
}

func (s *site) answerOn(c net.Conn) answer {
	s.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(c), &http.Request{URL: &url.URL{}})
	must(s.t, err)
	return s.finish(response)
}

func TestHeadersKeepTheirSpellingAndAnEmptyBodyIsToldToContinue(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	c := s.dial()
	must(t, s.request("PUT /bkt/k", nil, "X-Amz-Meta-Colour: red", "Expect: 100-continue").Write(c))
	must(t, s.request("HEAD /bkt/k", nil, "Connection: close").Write(c))
	text, err := io.ReadAll(c)
	must(t, err)
	for _, want := range []string{"HTTP/1.1 100 Continue\r\n", "\r\nETag: ", "\r\nx-amz-meta-colour: red\r\n"} {
		if !strings.Contains(string(text), want) {
			t.Errorf("%q is not in\n%s", want, text)
		}
	}
}

// putInSignedChunks uploads as AWS's Java SDK does over plain HTTP. With a wrong
// checksum it sends a trailer too, which is not signed rightly either.
func (s *site) putInSignedChunks(path, user string, data []byte, wrongChecksum bool) answer {
	s.t.Helper()
	headers := []string{"As: " + user, "Content-Encoding: aws-chunked", fmt.Sprint("X-Amz-Decoded-Content-Length: ", len(data)),
		"X-Amz-Content-Sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD"}
	trailer := ""
	if wrongChecksum {
		headers = append(headers, "X-Amz-Content-Sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "X-Amz-Trailer: x-amz-checksum-crc32")
		sum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)+1))
		trailer = fmt.Sprintf("x-amz-checksum-crc32:%s\r\nx-amz-trailer-signature:%x\r\n", sum, sha256.Sum256(nil))
	}
	r := s.request("PUT "+path, nil, headers...)
	_, signature, _ := strings.Cut(r.Header.Get("Authorization"), "Signature=")
	seed, err := hex.DecodeString(signature)
	must(s.t, err)
	at, err := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
	must(s.t, err)
	signer := v4.NewStreamSigner(keyOf(user), "s3", "us-east-1", seed)
	var body bytes.Buffer
	for _, chunk := range append(slices.Collect(slices.Chunk(data, 64<<10)), nil) {
		signature, err := signer.GetSignature(s.t.Context(), nil, chunk, at)
		must(s.t, err)
		fmt.Fprintf(&body, "%x;chunk-signature=%x\r\n%s", len(chunk), signature, chunk)
		if chunk == nil {
			body.WriteString(trailer)
		}
		body.WriteString("\r\n")
	}
	r.Body, r.ContentLength = io.NopCloser(&body), -1 // so HTTP's own chunks go round them
	return s.send(r)
}

func (s *site) presign(method, path, user string) string {
	r, err := http.NewRequest(method, s.url+path+"?X-Amz-Expires=60", nil)
	must(s.t, err)
	signed, _, err := newSigner().PresignHTTP(s.t.Context(), keyOf(user), r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
	must(s.t, err)
	return method + " " + signed
}

func TestEverySignatureIsJudgedByTheGateway(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := random(200_000)
	s.putInSignedChunks("/bkt/chunks", "ada", data, false).is(200)
	s.do(s.presign("GET", "/bkt/chunks", "ada"), nil, "As: nobody").is(200).holds(data)
	s.do(s.presign("PUT", "/bkt/a%20b/../c", "ada"), data, "As: nobody").is(200)
	s.do("GET /bkt/a%20b/../c", nil).is(200).holds(data)
	for _, user := range []string{"nobody", "bob", "unknown"} {
		s.do("GET /bkt/chunks", nil, "As: "+user).is(403)
		s.do("DELETE /bkt/chunks", nil, "As: "+user).is(403)
	}
}

func TestATrustingAgentSignsForLocalProgramsAndNotForWebPages(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	data := random(200_000)
	s.do("PUT /bkt/a%20b+c", data, "As: cloud", "X-Amz-Security-Token: token", "X-Amz-Meta-Note: two  spaces").is(200)
	s.do("GET /bkt/a%20b+c", nil, "As: nobody").is(200).holds(data)
	s.do("GET /bkt?list-type=2&prefix=a%20b", nil, "As: cloud").is(200)
	s.putInSignedChunks("/bkt/chunks", "cloud", data, false).is(200)
	s.do("GET /chunks", nil, "As: cloud", "Host: bkt.localhost").is(200).holds(data)
	s.putInSignedChunks("/bkt/chunks", "cloud", data, true).is(400)
	s.do(s.presign("GET", "/bkt/chunks", "cloud"), nil, "As: nobody").is(403)

	for _, header := range []string{
		"Origin: https://evil.example", "Origin: null", "Referer: https://evil.example/", "Sec-Fetch-Site: cross-site",
		"User-Agent: Mozilla/5.0", "Host: evil.example:9600", "Host: 127.0.0.1.evil.example",
	} {
		s.do("GET /bkt/chunks", nil, "As: nobody", header).is(403)
		s.do("DELETE /bkt/chunks", nil, "As: nobody", header).is(403)
	}
}

func TestATrustingAgentSignsForHadoop(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	const audit = "Referer: https://audit.example.org/hadoop/1/op_create/1-00000007/?op=op_create&p1=part-0&pr=spark"
	s.do("PUT /bkt/part-0", []byte("rows"), "As: cloud", audit).is(200)
	s.do("GET /bkt/part-0", nil, "As: cloud", audit).is(200).holds([]byte("rows"))
	for _, header := range []string{"Origin: https://evil.example", "Sec-Fetch-Site: cross-site", "User-Agent: Mozilla/5.0", "Host: evil.example"} {
		s.do("GET /bkt/part-0", nil, "As: nobody", audit, header).is(403)
	}
	for _, page := range []string{"https://audit.example.org.evil.example/", "https://audit.example.org@evil.example/", "http://audit.example.org/"} {
		s.do("GET /bkt/part-0", nil, "As: nobody", "Referer: "+page).is(403)
	}
}

func TestTrustIsRefusedOffLoopback(t *testing.T) {
	for _, listen := range []string{":9600", "0.0.0.0:9600", "10.0.0.1:9600", "[::]:9600"} {
		config := agent.Config{Gateway: []*url.URL{{Scheme: "http", Host: "gateway:9000"}}, Listen: listen, TrustLocal: true, MemoryLimit: 256e6, BlockMemory: 512 << 20}
		if _, err := agent.New(config, slog.Default()); err == nil || !strings.Contains(err.Error(), "not loopback") {
			t.Errorf("%s: got %v", listen, err)
		}
	}
}

// Its path and method are those of a call to STS.
func TestATrustingAgentSignsADeleteObjectsForAVirtualHost(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	s.do("POST /?delete", []byte("<Delete><Object><Key>k</Key></Object></Delete>"), "As: cloud", "Host: bkt.localhost").is(200)
}

func TestThePathOfReadinessIsAKeyOnAVirtualHost(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	s.do("PUT "+agent.ReadyPath, []byte("bytes"), "Host: bkt.localhost").is(200)
	s.do("GET /bkt"+agent.ReadyPath, nil).is(200).holds([]byte("bytes"))
	s.do("GET "+agent.ReadyPath, nil, "As: nobody", "Host: bkt.localhost:1").is(200).holds([]byte("bytes"))
	s.do("PUT "+agent.ReadyPath, []byte("bytes")).is(404)
}

// After a final answer in place of 100 Continue, botocore misreads the next one on that connection.
func TestARefusedEmptyBodyIsToldToContinueOrItsConnectionCloses(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	for _, r := range []*http.Request{
		s.request("PUT /absent/k", nil, "Expect: 100-continue"),
		s.request("PUT /bkt/k", nil, "Expect: 100-continue", "Origin: null"), // which the agent itself refuses
	} {
		c := s.dial()
		must(t, r.Write(c))
		first, err := http.ReadResponse(bufio.NewReader(c), r)
		must(t, err)
		if first.StatusCode != http.StatusContinue && !first.Close {
			t.Errorf("%s: got %d first, on a connection that is kept", r.URL.Path, first.StatusCode)
		}
	}
}

func TestABusyAgentSendsALargeBodyOnlyWhenItIsAskedFor(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	var puts, asked atomic.Int64
	s.gateways[0].relayed.Store(func(data []byte) {
		if bytes.HasPrefix(data, []byte("PUT ")) {
			asked.Add(int64(bytes.Count(data, []byte("Expect: 100-continue"))))
			puts.Add(1)
		}
	})
	large, err := io.ReadAll(newPattern(1 << 20))
	must(t, err)
	s.do("PUT /bkt/k", large).is(200)
	for i := range int64(40) {
		var request bytes.Buffer
		must(t, s.request("PUT /bkt/stalled", []byte("xx")).Write(&request))
		_, err := s.dial().Write(request.Bytes()[:request.Len()-1])
		must(t, err)
		for puts.Load() < i+2 {
			time.Sleep(time.Millisecond)
		}
	}
	if asked.Load() > 0 {
		t.Fatal("a small write, or one through a calm agent, took a round trip more")
	}
	for user, status := range map[string]int{"ada": 200, "bob": 403} {
		c := s.dial()
		must(t, s.request("PUT /bkt/busy", large, "As: "+user).Write(c))
		s.answerOn(c).is(status) // and no 100 Continue, for which the client has not asked
	}
	s.do("GET /bkt/busy", nil).is(200).holds(large)
	if asked.Load() < 2 {
		t.Errorf("the agent asked first for %d of 2 bodies", asked.Load())
	}
}

// One HTTP chunk takes longer than the gateway waits for progress.
func TestASlowUploadInOneHTTPChunkReachesItsGatewayAsItComes(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	const step = 8 << 10
	data := random(16 * step)
	var passed atomic.Int64
	s.gateways[0].relayed.Store(func(relayed []byte) {
		if bytes.Contains(relayed, data[:32]) {
			passed.Add(1)
		}
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	must(t, err)
	defer conn.Close()
	r := s.request("PUT /bkt/k", nil, "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", fmt.Sprint("X-Amz-Decoded-Content-Length: ", len(data)),
		"X-Amz-Trailer: x-amz-checksum-crc32")
	fmt.Fprintf(conn, "PUT /bkt/k HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n", r.Host)
	must(t, r.Header.Write(conn))
	fmt.Fprintf(conn, "\r\n%x\r\n%x\r\n%s", len(data), len(data), data[:step])
	s.eventually("the gateway has the chunk's start", func() bool { return passed.Load() > 0 })
}
