package fakes3

import (
	"bufio"
	"net/http"
	"net/textproto"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// The key and the time of the examples in S3's documentation of Signature Version 4.
var (
	documented   = verifier{aws.Credentials{AccessKeyID: "AKIAIOSFODNN7EXAMPLE", SecretAccessKey: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"}, "us-east-1"}
	documentedAt = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)
)

// AWS's C++ SDK and its Common Runtime sign headers that the SDK for Go never does.
func TestEveryHeaderCanBeSigned(t *testing.T) {
	for _, line := range []string{"content-length:0", "user-agent:crt", "expect:100-continue", "transfer-encoding:chunked", "x-amzn-trace-id:1"} {
		name, _, _ := strings.Cut(line, ":")
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader("PUT /b/k HTTP/1.1\r\nHost: h\r\n" + line + "\r\n\r\n")))
		if err != nil {
			t.Fatal(err)
		}
		got := string(canonicalRequest(r, signature{headers: []string{name}, payloadHash: unsignedPayload}))
		if want := "PUT\n/b/k\n\n" + line + "\n\n" + name + "\n" + unsignedPayload; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheDocumentedChunkAndTrailer(t *testing.T) {
	const seed, first = "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648"
	if got := documented.sign(documentedAt, algorithm+"-PAYLOAD", seed, hashOf(nil), hashOf([]byte(strings.Repeat("a", 64<<10)))); got != first {
		t.Errorf("the first chunk's signature is %s", got)
	}
	x := exchange{
		Server:    &Server{verifier: documented},
		r:         &http.Request{Header: http.Header{"X-Amz-Trailer": {"x-amz-checksum-crc32c"}}},
		signature: signature{date: documentedAt, payloadHash: signedTrailer},
	}
	for sum, want := range map[string]error{"sOO8/Q==": nil, "AAAAAA==": errSignature} {
		trailer := textproto.MIMEHeader{
			"X-Amz-Checksum-Crc32c":   {sum},
			"X-Amz-Trailer-Signature": {"d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435"},
		}
		if err := x.verifyTrailer(trailer, "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"); err != want {
			t.Errorf("a trailer with %s: %v", sum, err)
		}
	}
}
