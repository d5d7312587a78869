package s3api_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/internal/s3api"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/users"
)

const denied = "403 AccessDenied"

func allowPublic(c *s3api.Config) { c.AllowPublicACLs = true }

func everyRead(upload string) []string {
	return []string{"GET /bkt", "GET /bkt?list-type=2", "GET /bkt?versions", "GET /bkt?uploads", "GET /bkt?acl", "GET /bkt?location",
		"GET /bkt?versioning", "GET /bkt/k", "GET /bkt/k?acl", "GET /bkt/k?tagging", "GET " + upload}
}

func everyChange(upload string) []string {
	return []string{"DELETE /bkt", "PUT /bkt?acl", "PUT /bkt?tagging", "DELETE /bkt?tagging", "PUT /bkt?lifecycle", "DELETE /bkt?lifecycle",
		"POST /bkt?delete", "PUT /bkt/k", "DELETE /bkt/k", "PUT /bkt/k?acl", "PUT /bkt/k?tagging", "DELETE /bkt/k?tagging",
		"POST /bkt/k?uploads", "PUT " + upload + "&partNumber=1", "POST " + upload, "DELETE " + upload}
}

func TestStrangersGetNowhere(t *testing.T) {
	_, c := withBucket(t, allowPublic)
	c.do("PUT /bkt/k", "secret")
	upload := c.begin()
	for _, stranger := range []client{c.as("bob"), c.as("")} {
		for _, line := range append(append(everyRead(upload), everyChange(upload)...), "GET /bkt/absent", "GET /bkt/k?attributes", "GET /bkt?lifecycle") {
			stranger.do(line, "").is(denied)
		}
		stranger.do("HEAD /bkt/k", "").is("403")
		stranger.do("HEAD /bkt", "").is("403")
		stranger.do("GET /bkt/k", "", "If-None-Match: "+etagOf("secret")).is(denied)
	}
	c.as("").do("GET /", "").is(denied)
	c.as("").do("PUT /new", "").is(denied)
	c.as("eve").do("GET /bkt/k", "").is("403 InvalidAccessKeyId")

	bob := c.as("bob")
	bob.do("PUT /bobs", "").is("200")
	bob.do("GET /", "").says("Name: bobs")
	bob.do("PUT /bobs/loot", "", "x-amz-copy-source: bkt/k").is(denied)
	id := bob.do("POST /bobs/loot?uploads", "").all("UploadId")
	bob.do("PUT /bobs/loot?partNumber=1&uploadId="+id, "", "x-amz-copy-source: bkt/k").is(denied)
	bob.do("GET "+strings.Replace(upload, "bkt", "bobs", 1), "").is("404 NoSuchUpload")
	c.do("GET /bobs", "").is(denied)
	c.do("GET /bkt/k", "", "x-amz-expected-bucket-owner: bob").is(denied)
	c.do("GET /bkt/k", "", "x-amz-expected-bucket-owner: ada").holds("secret")
}

func TestAnUnsignedRequestCostsTheCatalogNothing(t *testing.T) {
	s, c := withBucket(t)
	before := s.kv.reads.Load()
	c.as("").do("GET /bkt/k", "").is(denied)
	if reads := s.kv.reads.Load() - before; reads != 0 {
		t.Errorf("%d catalog reads", reads)
	}
}

func TestLimitedKeys(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "data")
	c.do("PUT /other", "")
	c.do("PUT /other/k", "secret")
	upload := c.begin()
	for _, line := range everyRead(upload) {
		c.as("ada-reads").do(line, "").is("200")
	}
	for _, line := range append(everyChange(upload), "PUT /new") {
		c.as("ada-reads").do(line, "").is(denied)
	}
	ci := c.as("ci")
	ci.do("GET /", "").says("Name: bkt")
	ci.do("PUT /bkt/k", "new").is("200")
	ci.do("GET /other/k", "").is(denied)
	ci.do("PUT /bkt/loot", "", "x-amz-copy-source: other/k").is(denied)
	ci.do("PUT /new", "").is(denied)
}

func TestACachedBucketNeverDecidesWrongly(t *testing.T) {
	s, here := withBucket(t)
	there := s.gateway()
	here.do("GET /bkt", "").is("200")
	for _, line := range []string{"GET /bkt/k", "GET /bkt", "GET /bkt/k?tagging"} {
		there.do("DELETE /bkt", "").is("204")
		there.as("bob").do("PUT /bkt", "").is("200")
		there.as("bob").do("PUT /bkt/k", "bob's").is("200")
		here.do(line, "").is(denied) // though it last saw the bucket as ada's

		there.as("bob").do("DELETE /bkt/k", "")
		there.as("bob").do("DELETE /bkt", "").is("204")
		there.do("PUT /bkt", "").is("200")
		here.do("GET /bkt", "").is("200") // though it last saw it as bob's
	}
	there.do("PUT /bkt?acl", "", "x-amz-grant-read: id=bob").is("200")
	here.as("bob").do("GET /bkt", "").is("200")
	there.do("PUT /bkt?acl", "", "x-amz-acl: private").is("200")
	here.as("bob").do("GET /bkt", "").is(denied)
	there.do("DELETE /bkt", "")
	here.do("GET /bkt/k", "").is("404 NoSuchBucket")
}

func TestACLsAreHonoured(t *testing.T) {
	s, c := withBucket(t, allowPublic)
	bob, anyone := c.as("bob"), c.as("")
	c.do("PUT /bkt/private", "x", "x-amz-acl: private")
	c.do("PUT /bkt/public", "x", "x-amz-acl: public-read")
	c.do("PUT /bkt/members", "x", "x-amz-acl: authenticated-read")
	c.do("GET /bkt/private?acl", "").says("ID: ada ada", "Permission: FULL_CONTROL")
	policy := c.do("GET /bkt/public?acl", "").says("Permission: READ FULL_CONTROL").body
	anyone.do("GET /bkt/public", "").holds("x")
	anyone.do("PUT /bkt/public", "y").is(denied)
	anyone.do("GET /bkt/members", "").is(denied)
	bob.do("GET /bkt/members", "").holds("x")
	bob.do("PUT /bobs", "")
	bob.do("PUT /bobs/copy", "", "x-amz-copy-source: bkt/members").is("200")
	c.do("PUT /bkt/copy", "", "x-amz-copy-source: bkt/public")
	anyone.do("GET /bkt/copy", "").is(denied)
	c.do("PUT /bkt/copy?acl", policy).is("200")
	anyone.do("GET /bkt/copy", "").is("200")

	c.do("PUT /bkt?acl", "", "x-amz-acl: public-read-write").is("200")
	bob.do("PUT /bkt/gift", "x").is("200")
	bob.do("GET /bkt/gift", "").is("200")
	bob.do("PUT /bkt/loan", "x", "x-amz-acl: bucket-owner-read").is("200")
	bob.do("GET /bkt/loan?acl", "").says("ID: ada ada bob", "Permission: READ FULL_CONTROL")
	bob.begin()
	c.do("GET /bkt?uploads", "").says("ID: bob bob")
	c.do("PUT /bkt/k", "x", "x-amz-grant-read: id=bob", "x-amz-grant-read-acp: uri="+acl.AllUsers)
	c.do("GET /bkt/k?acl", "").says("Permission: READ_ACP READ")
	bob.do("GET /bkt/private", "").is(denied)
	bob.do("GET /bkt/absent", "").is("404 NoSuchKey")
	c.do("PUT /bkt?acl", "", "x-amz-grant-read: id=nobody").is("400 InvalidArgument")
	c.do("PUT /bkt?acl", "", "x-amz-acl: open").is("400 InvalidArgument")

	strict := s.gateway()
	strict.as("").do("GET /bkt/public", "").is(denied)
	strict.do("PUT /bkt/k", "x", "x-amz-acl: public-read").is(denied)
}

func TestTLS(t *testing.T) {
	donor := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer donor.Close()
	c := newSite(t).gateway(func(c *s3api.Config) { c.TLS = &tls.Config{Certificates: donor.TLS.Certificates} })
	if response, err := c.http.Do(c.request("PUT /bkt", "")); err == nil && response.StatusCode != http.StatusBadRequest {
		t.Errorf("plain HTTP got %s", response.Status)
	}
	c.url, c.http = strings.Replace(c.url, "http:", "https:", 1), donor.Client()
	data := strings.Repeat("ACGT", 1<<18)
	c.do("PUT /bkt", "").is("200")
	c.do("PUT /bkt/k", data).is("200")
	c.do("GET /bkt/k", "").holds(data)
}

func TestUsersFile(t *testing.T) {
	const ada = `"name":"ada","access_key":"A","secret_key":"hunter2"`
	for text, valid := range map[string]bool{
		`[{` + ada + `,"buckets":["abc"],"read_only":true}]`: true,
		`[]`:                                false,
		`[{"name":"ada","access_key":"A"}]`: false,
		`[{` + ada + `,"readonly":true}]`:   false,
		`[{` + ada + `,"buckets":[]}]`:      false,
		`[{` + ada + `},{` + ada + `}]`:     false,
	} {
		path := filepath.Join(t.TempDir(), "users.json")
		must(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := users.Load(path); (err == nil) != valid || err != nil && strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAGuestsACLCannotLandOnALaterVersion(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "shared", "X-Amz-Grant-Full-Control: id=bob").is("200")
	const document = "<AccessControlPolicy><AccessControlList><Grant><Grantee><ID>bob</ID></Grantee>" +
		"<Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>"
	conn := c.dial()
	in := bufio.NewReader(conn)
	sendHead(t, conn, c.as("bob").request("PUT /bkt/k?acl", document, "Expect: 100-continue"))
	receive(t, in).is("100") // bob has been let in

	c.do("PUT /bkt/k", "private").is("200")
	_, err := io.WriteString(conn, document)
	must(t, err)
	receive(t, in).is("409 ConditionalRequestConflict")
	c.as("bob").do("GET /bkt/k", "").is(denied)
}
