package auth_test

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/payload"
)

// The requests and signatures are the worked examples in Amazon's documentation.
const (
	exampleKey    = "AKIAIOSFODNN7EXAMPLE"
	exampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	credential    = "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,"

	headerV4 = `GET /test.txt HTTP/1.1
Host: examplebucket.s3.amazonaws.com
Authorization: ` + credential + `SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41
Range: bytes=0-9
x-amz-content-sha256: e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855
x-amz-date: 20130524T000000Z
`
	urlV4 = `GET /test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404 HTTP/1.1
Host: examplebucket.s3.amazonaws.com
`
	headerV2 = `GET /johnsmith/photos/puppy.jpg HTTP/1.1
Host: s3.amazonaws.com
Date: Tue, 27 Mar 2007 19:36:42 +0000
Authorization: AWS AKIAIOSFODNN7EXAMPLE:bWq2s1WEIj+Ydj0vQ697zp+IXMU=
`
	urlV2 = `GET /johnsmith/photos/puppy.jpg?AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D&Expires=1175139620 HTTP/1.1
Host: s3.amazonaws.com
`
	chunkedV4 = `PUT /examplebucket/chunkObject.txt HTTP/1.1
Host: s3.amazonaws.com
x-amz-date: 20130524T000000Z
x-amz-storage-class: REDUCED_REDUNDANCY
Authorization: ` + credential + `SignedHeaders=content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class,Signature=4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9
x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD
Content-Encoding: aws-chunked
x-amz-decoded-content-length: 66560
Content-Length: 66824
`
	trailerV4 = `PUT /examplebucket/chunkObject.txt HTTP/1.1
Host: s3.amazonaws.com
x-amz-date: 20130524T000000Z
x-amz-storage-class: REDUCED_REDUNDANCY
Authorization: ` + credential + `SignedHeaders=content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer,Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e
x-amz-content-sha256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER
Content-Encoding: aws-chunked
x-amz-decoded-content-length: 66560
x-amz-trailer: x-amz-checksum-crc32c
`
	signedV4At = 1369353600
	signedV2At = 1175024202
)

func verify(head string, at int64) (*http.Request, auth.Identity, error) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head + "\n")))
	if err != nil {
		return nil, auth.Identity{}, err
	}
	query, _ := url.ParseQuery(r.URL.RawQuery)
	v := auth.Verifier{Region: "us-east-1", Secret: func(accessKey, _ string) (string, error) {
		if accessKey != exampleKey {
			return "", s3err.GetInvalidAccessKeyIdErr(accessKey)
		}
		return exampleSecret, nil
	}}
	id, err := v.Verify(auth.Request{Request: r, Query: query}, time.Unix(at, 0))
	return r, id, err
}

func code(err error) string {
	if known, ok := errors.AsType[s3err.S3Error](err); ok {
		return known.BaseError().Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func TestSignatures(t *testing.T) {
	const mismatch, denied = "SignatureDoesNotMatch", "AccessDenied"
	for _, c := range []struct {
		name, head, from, to string
		at                   int64
		want                 string
	}{
		{"V4 header", headerV4, "", "", signedV4At, ""},
		{"V4 URL", urlV4, "", "", signedV4At + 86399, ""},
		{"V2 header", headerV2, "", "", signedV2At, ""},
		{"V2 URL", urlV2, "", "", signedV2At, ""},
		{"path spelt another way", headerV4, "/test.txt", "/t%65st.txt", signedV4At, ""},

		{"another key", headerV4, "/test.txt", "/other.txt", signedV4At, mismatch},
		{"another range", headerV4, "0-9", "0-99", signedV4At, mismatch},
		{"replayed late", headerV4, "", "", signedV4At + 901, "RequestTimeTooSkewed"},
		{"unknown user", headerV4, exampleKey, "NOBODY", signedV4At, "InvalidAccessKeyId"},
		{"another region", headerV4, "us-east-1", "eu-west-1", signedV4At, "AuthorizationHeaderMalformed"},
		{"no date", headerV4, "x-amz-date: ", "x-date: ", signedV4At, denied},
		{"unknown scheme", headerV4, "AWS4-HMAC-SHA256", "Bearer", signedV4At, "InvalidArgument"},

		{"V4 URL expired", urlV4, "", "", signedV4At + 86400, denied},
		{"V4 URL not yet valid", urlV4, "", "", signedV4At - 1000, denied},
		{"V4 URL extended", urlV4, "86400", "86401", signedV4At, mismatch},
		{"V4 URL for over a week", urlV4, "86400", "604801", signedV4At, "AccessDenied"},
		{"V4 URL with another method", urlV4, "GET", "DELETE", signedV4At, mismatch},
		{"V4 URL with another operation", urlV4, "?", "?acl&", signedV4At, mismatch},
		{"V4 URL with a header added", urlV4, "Host:", "x-amz-copy-source: a/b\nHost:", signedV4At, denied},

		{"V2 URL expired", urlV2, "", "", 1175139620, denied},
		{"V2 URL extended", urlV2, "1175139620", "1175139621", signedV2At, mismatch},
		{"V2 URL with another operation", urlV2, "?", "?attributes&", signedV2At, mismatch},
		{"V2 URL with a header added", urlV2, "Host:", "x-amz-acl: public-read\nHost:", signedV2At, mismatch},
		{"V2 URL with a header smuggled", urlV2, "?", "?x-amz-copy-source=a/b&", signedV2At, mismatch},
		{"V2 header replayed late", headerV2, "", "", signedV2At + 901, "RequestTimeTooSkewed"},
	} {
		_, id, err := verify(strings.Replace(c.head, c.from, c.to, 1), c.at)
		if code(err) != c.want || (id.AccessKey == exampleKey) != (c.want == "") {
			t.Errorf("%s: signed by %q, error %q; want error %q", c.name, id.AccessKey, code(err), c.want)
		}
	}
}

func TestAVersion2URLCannotListBeyondItsPrefix(t *testing.T) {
	for _, c := range []struct{ target, signed, want string }{
		{"/bkt/?prefix=public/", "/bkt/", "InvalidRequest"},
		{"/bkt/?prefix=secret/", "/bkt/", "InvalidRequest"},
		{"/bkt?list-type=2", "/bkt/", "InvalidRequest"},
		{"/bkt/?versions", "/bkt/?versions", "InvalidRequest"},
		{"/bkt/?uploads", "/bkt/?uploads", "InvalidRequest"},
		{"/?prefix=b", "/", "InvalidRequest"},
		{"/bkt/?location", "/bkt/?location", ""},
		{"/bkt/key?uploadId=1", "/bkt/key?uploadId=1", ""},
	} {
		mac := hmac.New(sha1.New, []byte(exampleSecret))
		mac.Write([]byte("GET\n\n\n1175139620\n" + c.signed))
		query := url.Values{"AWSAccessKeyId": {exampleKey}, "Expires": {"1175139620"}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
		_, _, err := verify("GET "+c.target+"&"+query.Encode()+" HTTP/1.1\nHost: s3.test\n", signedV2At)
		if code(err) != c.want {
			t.Errorf("%s: error %q, want %q", c.target, code(err), c.want)
		}
	}
}

func signedChunks(first, second, last string) string {
	return "10000;chunk-signature=" + first + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + second + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + last + "\r\n"
}

func TestSignedChunks(t *testing.T) {
	plain := signedChunks("ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
		"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9") + "\r\n"
	trailing := signedChunks("b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
		"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
		"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992") + "x-amz-checksum-crc32c:sOO8/Q==\r\n" +
		"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"
	lastByte := strings.LastIndex(plain, "a\r\n0;")
	for _, c := range []struct{ name, head, body, want string }{
		{"intact", chunkedV4, plain, ""},
		{"intact, with a trailer", trailerV4, trailing, ""},
		{"first chunk altered", chunkedV4, strings.Replace(plain, "aaaa", "aaab", 1), "SignatureDoesNotMatch"},
		{"last chunk altered", chunkedV4, plain[:lastByte] + "b" + plain[lastByte+1:], "SignatureDoesNotMatch"},
		{"last chunk altered, and the rest cut off", chunkedV4, plain[:lastByte] + "b", "IncompleteBody"},
		{"trailer altered", trailerV4, strings.Replace(trailing, "sOO8", "sOO9", 1), "SignatureDoesNotMatch"},
	} {
		r, id, err := verify(c.head, signedV4At)
		if err != nil {
			t.Fatalf("%s: %v", c.name, code(err))
		}
		promise, err := payload.Parse(r, id.Payload, id.Chain)
		if err != nil {
			t.Fatalf("%s: %v", c.name, code(err))
		}
		body := promise.Open(strings.NewReader(c.body))
		_, _ = io.Copy(io.Discard, body) // Verify repeats the error
		if _, err := body.Verify(); code(err) != c.want {
			t.Errorf("%s: got %q, want %q", c.name, code(err), c.want)
		}
		body.Close()
	}
}

// No change to a signed request may move its signature to another method or path.
func FuzzVerify(f *testing.F) {
	f.Add(headerV4, int64(signedV4At))
	f.Add(urlV4, int64(signedV4At))
	f.Add(headerV2, int64(signedV2At))
	f.Add(urlV2, int64(signedV2At))
	f.Fuzz(func(t *testing.T, head string, at int64) {
		r, id, err := verify(head, at)
		if err != nil || id.AccessKey == "" {
			return
		}
		if r.Method != http.MethodGet || r.URL.Path != "/test.txt" && r.URL.Path != "/johnsmith/photos/puppy.jpg" {
			t.Fatalf("accepted %s %s", r.Method, r.URL)
		}
	})
}
