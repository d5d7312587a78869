package auth

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/versity/versitygw/s3err"
)

// form is one of the four ways to sign.
type form struct{ v4, inURL bool }

// verify checks a PUT that has a signature in this form.
func (f form) verify(target, headers, signature string) (Request, error) {
	const credential, stamp = "key/20130524/us-east-1/s3/aws4_request", "20130524T000000Z"
	raw, err := http.ReadRequest(bufio.NewReader(strings.NewReader("PUT " + target + " HTTP/1.1\nHost: h\n" + headers + "\n\n")))
	if err != nil {
		return Request{}, err
	}
	r := Request{Request: raw}
	r.Query, err = url.ParseQuery(raw.URL.RawQuery)
	if err != nil || !strings.HasPrefix(target, "/") {
		return r, errors.New("the front end refuses it")
	}
	if !f.inURL {
		r.Header.Set("X-Amz-Date", stamp)
		r.Header.Set(payloadHeader, Unsigned)
	}
	signed := strings.ToLower(strings.Join(append(slices.Sorted(maps.Keys(r.Header)), "host"), ";"))
	switch f {
	case form{v4: true}:
		r.Header.Set("Authorization", algorithmV4+" Credential="+credential+",SignedHeaders="+signed+",Signature="+signature)
	case form{v4: true, inURL: true}:
		maps.Copy(r.Query, url.Values{"X-Amz-Algorithm": {algorithmV4}, "X-Amz-Credential": {credential}, "X-Amz-Date": {stamp},
			"X-Amz-Expires": {"60"}, "X-Amz-SignedHeaders": {signed}, "X-Amz-Signature": {signature}})
	case form{inURL: true}:
		maps.Copy(r.Query, url.Values{"AWSAccessKeyId": {"key"}, "Expires": {"4000000000"}, "Signature": {signature}})
	default:
		r.Header.Set("Authorization", "AWS key:"+signature)
	}
	v := Verifier{Region: "us-east-1", Secret: func(_, _ string) (string, error) { return "secret", nil }}
	_, err = v.Verify(r, time.Unix(1369353600, 0))
	return r, err
}

func (f form) sign(text string) string {
	if f.v4 {
		return hex.EncodeToString(hmacSHA256((&Verifier{Region: "us-east-1"}).newChain("secret", v4Fields{day: "20130524"}).key, text))
	}
	mac := hmac.New(sha1.New, []byte("secret"))
	mac.Write([]byte(text))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// meaning is all that a signature vouches for, but for spacing.
func (f form) meaning(r Request) string {
	path := r.URL.Path
	if strings.Count(path, "/") == 1 {
		path += "/"
	}
	parameters := url.Values{}
	for name, values := range r.Query {
		if f.v4 || signedInV2(name) {
			parameters[name] = slices.Sorted(slices.Values(values))
		}
	}
	headers := map[string][]string{"Content-Type": nil, "Content-Md5": nil}
	for name := range r.Header {
		if _, always := headers[name]; always || isAmz(name) {
			headers[name] = strings.Fields(strings.Join(r.Header[name], ","))
		}
	}
	return fmt.Sprintf("%q %q %q", path, parameters, headers)
}

func FuzzASignatureFitsOneRequest(f *testing.F) {
	f.Add("/b/k", "Content-Type: a", "/b/k", "Content-Type: a\nContent-Type: b")
	f.Add("/b/k?response-expires=0&tagging", "", "/b/k?response-expires=0%26tagging", "")
	f.Add("/b/k?x-amz-acl=a&x-amz-meta-a=b", "", "/b/k?x-amz-acl=a%0Ax-amz-meta-a:b", "")
	f.Add("/b?acl", "X-Amz-Acl: a", "/b/?acl=", "X-Amz-Acl: a")
	f.Add("/b/k?partNumber=1&uploadId=u", "Content-Md5: a", "/b/%6b?uploadId=u&partNumber=1", "Content-Md5: a\nContent-Md5: b")
	f.Fuzz(func(t *testing.T, target, headers, otherTarget, otherHeaders string) {
		for _, way := range []form{{}, {v4: true}, {inURL: true}, {v4: true, inURL: true}} {
			_, err := way.verify(target, headers, "0")
			mismatch, ok := errors.AsType[s3err.SignatureDoesNotMatchError](err)
			if !ok {
				continue
			}
			signature := way.sign(mismatch.StringToSign)
			honest, err := way.verify(target, headers, signature)
			if err != nil && !strings.Contains(target, "?") {
				t.Fatalf("%+v: the test cannot sign: %v", way, err)
			}
			other, otherErr := way.verify(otherTarget, otherHeaders, signature)
			if err == nil && otherErr == nil && way.meaning(honest) != way.meaning(other) {
				t.Fatalf("%+v: one signature fits\n%s\n%s", way, way.meaning(honest), way.meaning(other))
			}
		}
	})
}
