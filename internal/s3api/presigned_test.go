package s3api_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/s3api"
)

// signatureV2 returns the parameters with which "ada" presigns a request.
func signatureV2(method, contentType, headers, resource string) string {
	expires := fmt.Sprint(time.Now().Add(time.Hour).Unix())
	mac := hmac.New(sha1.New, []byte("ada-secret"))
	fmt.Fprintf(mac, "%s\n\n%s\n%s\n%s%s", method, contentType, expires, headers, resource)
	return url.Values{"AWSAccessKeyId": {"ada"}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}.Encode()
}

// bare sends a request with no signature and no header but those given.
func (c client) bare(line, body string, headers ...string) answer {
	c.t.Helper()
	r := c.as("").request(line, body, headers...)
	r.Header.Del("X-Amz-Content-Sha256")
	response, err := c.http.Do(r)
	must(c.t, err)
	return read(c.t, line, response)
}

func TestTheHolderOfAVersion2URLCannotStripWhatWasSigned(t *testing.T) {
	_, c := withBucket(t)
	raw := sha256.Sum256([]byte("good"))
	sum := base64.StdEncoding.EncodeToString(raw[:])
	escaped := url.QueryEscape(sum)
	put := "PUT /bkt/k?" + signatureV2("PUT", "text/plain", "x-amz-acl:private\nx-amz-checksum-sha256:"+sum+"\nx-amz-meta-a:1\n", "/bkt/k")
	for _, forged := range []string{
		"x-amz-acl=private&x-amz-checksum-sha256=" + escaped + "&x-amz-meta-a=1", // as signed, with other bytes
		"x-amz-acl=private&x-amz-meta-a=1",
		"x-amz-acl=private%0Ax-amz-checksum-sha256:" + escaped + "&x-amz-meta-a=1",
		"x-amz-acl:private%0Ax-amz-checksum-sha256=" + escaped + "&x-amz-meta-a=1",
		"x-amz-acl:private%0Ax-amz-checksum-sha256:" + escaped + "%0Ax-amz-meta-a=1",
	} {
		if got := c.bare(put+"&content-type=text/plain&"+forged, "EVIL"); got.status != http.StatusBadRequest && got.status != http.StatusForbidden {
			t.Errorf("%s: got %d", forged, got.status)
		}
	}
	c.do("HEAD /bkt/k", "").is("404")
	honest := put + "&content-type=text/plain&x-amz-acl=private&x-amz-checksum-sha256=" + escaped + "&x-amz-meta-a=1"
	c.bare(honest, "good", "Content-Type: text/html").is("403 SignatureDoesNotMatch")
	c.bare(honest, "good", "Content-Type: text/plain").is("200")

	get := "GET /bkt/k?" + signatureV2("GET", "", "", "/bkt/k?response-expires=0&tagging")
	c.bare(get+"&response-expires=0&tagging", "").is("501 NotImplemented") // signed rightly, but no operation
	c.bare(get+"&response-expires=0%26tagging", "").is("400 InvalidArgument")
	c.bare(get+"&response-expires%3D0%26tagging", "").is("400 InvalidArgument")
	named := "GET /bkt/k?" + signatureV2("GET", "", "", "/bkt/k?response-content-disposition=filename=R&D.txt")
	c.bare(named+"&response-content-disposition=filename%3DR%26D.txt", "").is("200").has("Content-Disposition: filename=R&D.txt")
}

func TestAPresignedChecksumIsEnforcedUnlessItIsOfNoBytes(t *testing.T) {
	_, c := withBucket(t)
	for crc, want := range map[string]string{"AAAAAA==": "200", "3q2+7w==": "400 BadDigest"} {
		r, err := http.NewRequest(http.MethodPut, c.url+"/bkt/k?X-Amz-Expires=60&x-id=PutObject&x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32="+url.QueryEscape(crc), nil)
		must(t, err)
		signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"},
			r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
		must(t, err)
		c.bare("PUT "+strings.TrimPrefix(signed, c.url), "bytes").is(want)
	}
}

func TestAStrangerGetsASmallAnswerCheaply(t *testing.T) {
	_, c := withBucket(t)
	now := time.Now().UTC().Format("20060102T150405Z")
	line := "GET /?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=ada/" + now[:8] + "/us-east-1/s3/aws4_request&X-Amz-Date=" + now +
		"&X-Amz-Expires=60&X-Amz-Signature=0&X-Amz-SignedHeaders=host"
	for _, r := range []struct{ rest, want string }{
		{strings.Repeat(";name", 5000), "400 InvalidArgument"}, // refused before any header is copied
		{";name;Name;nAme;naMe", "400 InvalidArgument"},
		{";name", "403 SignatureDoesNotMatch"},
		{";name&x-pad=" + strings.Repeat("'", 20_000), "403 SignatureDoesNotMatch"},
	} {
		if got := c.bare(line+r.rest, "", "Name: "+strings.Repeat(`"`, 8000)).is(r.want); len(got.body) > 16<<10 {
			t.Errorf("%.20s: the answer has %d bytes", r.rest, len(got.body))
		}
	}
}

func TestWhoeverChoosesAnUploadsTypeCannotSpellAnotherRequestInIt(t *testing.T) {
	const rule = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
	_, c := withBucket(t)
	for _, forged := range []struct{ path, parameter string }{{"/bkt", "lifecycle"}, {"/bkt/other", "uploadId"}} {
		signed, err := url.ParseQuery(signatureV2("PUT", "image/png\n4000000000\n"+forged.path+"?"+forged.parameter+"=", "", "/bkt/photo"))
		must(t, err)
		signed.Set(forged.parameter, "\n"+signed.Get("Expires")+"\n/bkt/photo")
		signed.Set("Expires", "4000000000")
		c.bare("PUT "+forged.path+"?"+signed.Encode(), rule, "Content-Type: image/png").is("400 InvalidArgument").says("ArgumentName: " + forged.parameter)
	}
	c.bare("PUT /bkt?lifecycle=x&"+signatureV2("PUT", "", "", "/bkt?lifecycle=x"), rule).is("400 InvalidArgument")
	c.do("GET /bkt?lifecycle", "").is("404 NoSuchLifecycleConfiguration")
}

func TestVersion2SignsEveryLineOfTheType(t *testing.T) {
	_, c := withBucket(t)
	r := c.as("").request("PUT /bkt/k?"+signatureV2("PUT", "image/png", "", "/bkt/k"), "x")
	r.Header = http.Header{"Content-Type": {"image/png", "text/html"}}
	response, err := c.http.Do(r)
	must(t, err)
	read(t, "two types", response).is("403 SignatureDoesNotMatch")
}

func TestAURLAndAHeaderCannotNameDifferentSources(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/payroll", "secret").is("200")
	c.do("PUT /bkt/readme", "harmless").is("200")
	line := "PUT /bkt/mine?x-amz-copy-source=bkt/payroll&" + signatureV2("PUT", "", "x-amz-copy-source:bkt/payroll\n", "/bkt/mine")
	c.bare(line, "", "X-Amz-Copy-Source: bkt/readme").is("403 SignatureDoesNotMatch")
	c.bare(line, "", "X-Amz-Copy-Source: ").is("403 SignatureDoesNotMatch")
	c.bare(line, "", "X-Amz-Copy-Source: bkt/payroll").is("200")
}

func TestNoOperationCanBeAddedToAVersion2URL(t *testing.T) {
	_, c := withBucket(t)
	for _, subresource := range s3api.ServedSubresources() {
		c.bare("GET /bkt/k?"+signatureV2("GET", "", "", "/bkt/k")+"&"+subresource, "").is("403 SignatureDoesNotMatch")
	}
}

func TestTheHolderOfAURLCannotAddAHeaderThatLiftsASignedOne(t *testing.T) {
	inBothKinds(t, func(t *testing.T, c *linkRig, path string) {
		c.do("PUT "+path, "open, and secret").is("200")
		presigned := func(method, query string, headers ...string) string {
			r := c.as("").request(method+" "+path+"?X-Amz-Expires=60"+query, "", headers...)
			r.Header.Del("X-Amz-Content-Sha256")
			signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: "ada", SecretAccessKey: "ada-secret"},
				r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now(), func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
			must(t, err)
			return method + " " + strings.TrimPrefix(signed, c.url)
		}
		const past, future = "Mon, 01 Jan 1990 00:00:00 GMT", "Fri, 01 Jan 2100 00:00:00 GMT"
		for _, k := range []struct{ method, signed, added, alone string }{
			{"GET", "Range: bytes=0-3", `If-Range: "another"`, "206"},
			{"GET", "If-Unmodified-Since: " + past, "If-Match: *", "412 PreconditionFailed"},
			{"DELETE", "X-Amz-If-Match-Size: 1", "If-Match: " + etagOf("open, and secret"), "412 PreconditionFailed"},
		} {
			c.bare(presigned(k.method, "", k.signed), "", k.signed).is(k.alone)
			c.bare(presigned(k.method, "", k.signed), "", k.signed, k.added).is("403 AccessDenied")
		}
		c.bare(presigned("GET", "", "If-Modified-Since: "+future), "", "If-Modified-Since: "+future, `If-None-Match: "another"`).is("403 AccessDenied")
		c.bare(presigned("GET", "&partNumber=1"), "", "Range: bytes=0-").is("400 InvalidRequest")
		c.bare(presigned("GET", ""), "", "Range: bytes=0-3", `If-Range: "another"`).holds("open, and secret")
	})
}
