package s3api_test

import (
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

func TestBuckets(t *testing.T) {
	_, c := withBucket(t)
	for _, name := range []string{"ab", "Upper", "under_score", "-dash", "a..b", "a-.b", "192.168.5.4", strings.Repeat("a", 64)} {
		c.do("PUT /"+name, "").is("400 InvalidBucketName")
	}
	c.do("PUT /bkt", "").is("200")
	c.as("bob").do("PUT /bkt", "").is("409 BucketAlreadyExists")
	c.do("PUT /far", "<CreateBucketConfiguration><LocationConstraint>mars</LocationConstraint></CreateBucketConfiguration>").is("400 InvalidLocationConstraint")
	c.do("PUT /a.b-c/", "").is("200").has("Location: /a.b-c")
	c.do("HEAD /bkt", "").is("200").has("x-amz-bucket-region: us-east-1")
	c.do("GET /bkt?versioning", "").is("200").says("Status")
	c.do("GET /bkt?policy", "").is("404 NoSuchBucketPolicy")

	first := c.do("GET /?max-buckets=1", "").says("Name: a.b-c")
	c.do("GET /?continuation-token="+first.all("ContinuationToken"), "").says("Name: bkt", "ContinuationToken")

	c.do("PUT /bkt/k", "")
	c.do("DELETE /bkt", "").is("409 BucketNotEmpty")
	c.do("DELETE /bkt/k", "")
	c.do("DELETE /bkt", "").is("204")
	c.do("DELETE /bkt", "").is("404 NoSuchBucket")
	c.do("HEAD /bkt", "").is("404")
}

func TestVirtualHosts(t *testing.T) {
	_, c := withBucket(t, func(c *s3api.Config) { c.Domains = []string{"s3.example"} })
	c.do("PUT /dir/k", "data", "Host: bkt.s3.example:9000").is("200")
	c.do("GET /bkt/dir/k", "", "Host: s3.example").holds("data")
	c.do("GET /", "", "Host: bkt.localhost").says("Key: dir/k")
}

func TestListings(t *testing.T) {
	_, c := withBucket(t)
	for _, key := range []string{"%C3%A9", "a/2", "a.txt", "b%20c%2B", "a/1", "a0", "Z"} {
		c.do("PUT /bkt/"+key, "x")
	}
	c.do("GET /bkt", "").says("Key: Z a.txt a/1 a/2 a0 b c+ é", "IsTruncated: false", "MaxKeys: 1000")
	c.do("GET /bkt?encoding-type=url&marker=a0", "").says("Key: b%20c%2B %C3%A9", "EncodingType: url")
	c.do("GET /bkt?encoding-type=url&prefix=b%20c%2B", "").says("Prefix: b c%2B")
	c.do("GET /bkt?encoding-type=url&prefix=b%20c%2B&list-type=2", "").says("Prefix: b%20c%2B")
	c.do("GET /bkt?delimiter=/&max-keys=3", "").says("Key: Z a.txt", "Prefix:  a/", "NextMarker: a/", "IsTruncated: true")
	c.do("GET /bkt?delimiter=/&max-keys=1&marker=a/", "").says("Key: a0")
	c.do("GET /bkt?max-keys=0", "").says("Key", "IsTruncated: false")
	c.do("GET /bkt?list-type=2&prefix=a/&start-after=a/1", "").says("Key: a/2", "KeyCount: 1", "StartAfter: a/1", "ID")
	c.do("GET /bkt?list-type=2&prefix=Z&fetch-owner=true", "").says("ID: ada", "Size: 1", "ETag: "+etagOf("x"))
	c.do("GET /bkt?versions&max-keys=1", "").says("Key: Z", "VersionId: null", "IsLatest: true", "NextKeyMarker: Z")
	c.do("GET /bkt?versions&prefix=a/&key-marker=a/1&version-id-marker=null", "").says("Key: a/2")
	for _, bad := range []string{"max-keys=many", "max-keys=-1", "encoding-type=rot13", "list-type=2&continuation-token=x"} {
		c.do("GET /bkt?"+bad, "").is("400 InvalidArgument")
	}

	var pages []string
	for token, more := "", true; more; {
		page := c.do("GET /bkt?list-type=2&max-keys=2&delimiter=/&continuation-token="+token, "").is("200")
		pages = append(pages, page.all("Key"))
		token, more = page.all("NextContinuationToken"), page.all("IsTruncated") == "true"
	}
	if got := strings.Join(pages, "|"); got != "Z a.txt|a0|b c+ é" {
		t.Errorf("pages: %s", got)
	}
}

func TestLifecycleConfiguration(t *testing.T) {
	s, c := withBucket(t)
	other := s.gateway()
	rules := func(rules ...string) string {
		return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + strings.Join(rules, "</Rule><Rule><Status>Enabled</Status>") + "</Rule></LifecycleConfiguration>"
	}
	const week, abort = "<Expiration><Days>7</Days></Expiration>", "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	const tagged = "<Tag><Key>temporary</Key><Value>true</Value></Tag>"
	for bad, want := range map[string]string{
		rules("<Filter/><Expiration><Days>0</Days></Expiration>"):                    "400 InvalidArgument",
		rules("<Filter/><Expiration><Date>2030-01-01T12:00:00Z</Date></Expiration>"): "400 InvalidArgument",
		rules(week):  "400 MalformedXML",
		rules(abort): "400 MalformedXML",
		rules("<ID>x</ID><Filter/>"+week, "<ID>x</ID><Filter/>"+week): "400 InvalidArgument",
		rules("<Filter/>"): "400 InvalidRequest",
		rules("<Filter>" + tagged + "</Filter>" + abort):                    "400 InvalidRequest",
		rules("<Filter><Prefix>a</Prefix>" + tagged + "</Filter>" + week):   "400 MalformedXML",
		rules("<Filter><And/></Filter>" + week):                             "400 MalformedXML",
		rules("<Filter><Suffix>.tmp</Suffix></Filter>" + week):              "400 MalformedXML",
		rules("<Transition><Days>30</Days></Transition>"):                   "501 NotImplemented",
		rules("<Transition><Date>2030-01-01T12:00:00Z</Date></Transition>"): "400 InvalidArgument",
	} {
		c.do("PUT /bkt?lifecycle", bad).is(want)
	}
	c.do("GET /bkt?lifecycle", "").is("404 NoSuchLifecycleConfiguration")

	c.do("PUT /bkt/work/a", "x", "x-amz-tagging: temporary=true")
	modified, err := time.Parse(time.RFC1123, other.do("HEAD /bkt/work/a", "").has("x-amz-expiration").header.Get("Last-Modified"))
	must(t, err)
	c.do("PUT /bkt?lifecycle", rules("<ID>work</ID><Filter><And><Prefix>work/</Prefix>"+tagged+"<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter>"+week,
		"<ID>parts</ID><Prefix></Prefix>"+abort)).is("200")
	other.do("HEAD /bkt/work/a", "").has(`x-amz-expiration: expiry-date="` + modified.AddDate(0, 0, 8).Format("Mon, 02 Jan 2006") + ` 00:00:00 GMT", rule-id="work"`)
	other.do("GET /bkt?lifecycle", "").says("ID: work parts", "Days: 7", "Key: temporary", "DaysAfterInitiation: 1")
	c.do("PUT /bkt/work/untagged", "x").has("x-amz-expiration")
	c.do("PUT /bkt/work/empty", "", "x-amz-tagging: temporary=true").has("x-amz-expiration")
	c.do("DELETE /bkt?lifecycle", "").is("204")
	other.do("GET /bkt?lifecycle", "").is("404 NoSuchLifecycleConfiguration")
}

func TestARulesIDCannotAddToItsHeader(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt?lifecycle", `<LifecycleConfiguration><Rule><ID>100% "old"</ID><Filter/><Status>Enabled</Status>
		<Expiration><Date>2100-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>`).is("200")
	c.do("PUT /bkt/k", "").has(`x-amz-expiration: expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="100%25 %22old%22"`)
}

func TestARuleThatWasStoredWithoutAFilterCanBeWrittenBack(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	b, err := s.store.Bucket(t.Context(), "bkt")
	must(t, err)
	for _, filter := range []string{"", "<Filter><And></And></Filter>"} {
		source := "<Rule><ID>old</ID>" + filter + "<Status>Enabled</Status><Expiration><Days>7</Days></Expiration></Rule>"
		stored := []object.Rule{{ID: "old", ExpireAfterDays: 7, Source: source}}
		_, err = s.log.Commit(t.Context(), catalog.SetBucket{Bucket: b.BucketRef, Settings: object.Settings{Lifecycle: &stored}})
		must(t, err)
		read := c.do("GET /bkt?lifecycle", "").is("200").body
		if !strings.Contains(read, "<Filter></Filter>") {
			t.Errorf("the rule does not say that it covers the whole bucket: %s", read)
		}
		c.do("PUT /bkt?lifecycle", read).is("200")
	}
}

func TestEveryWayToWriteTellsWhatTheRulesWillDo(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt?lifecycle", `<LifecycleConfiguration>
		<Rule><ID>tagged</ID><Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter><Status>Enabled</Status>
			<Expiration><Date>2100-01-01T00:00:00Z</Date></Expiration></Rule>
		<Rule><ID>open</ID><Prefix>k</Prefix><Status>Enabled</Status>
			<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule>
		</LifecycleConfiguration>`).is("200")
	const expires = `x-amz-expiration: expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="tagged"`

	created := c.do("POST /bkt/k?uploads", "", "X-Amz-Tagging: a=b")
	began, err := time.Parse(time.RFC3339, c.do("GET /bkt?uploads", "").all("Initiated"))
	must(t, err)
	upload := "/bkt/k?uploadId=" + created.all("UploadId")
	for _, told := range []answer{created, c.do("GET "+upload, "")} {
		told.has("x-amz-abort-rule-id: open", "x-amz-abort-date: "+began.AddDate(0, 0, 3).Format("Mon, 02 Jan 2006")+" 00:00:00 GMT")
	}
	c.do("POST /bkt/other?uploads", "").has("x-amz-abort-date")

	c.do("PUT "+upload+"&partNumber=1", "x").is("200")
	c.do("POST "+upload, chosen(1, "x")).has(expires)
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k").has(expires)
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k", "X-Amz-Tagging-Directive: REPLACE").is("200").has("x-amz-expiration")
}

func TestNoTagCanHaveAReservedName(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "", "X-Amz-Tagging: aws:x=1").is("400 InvalidTag")
	c.do("PUT /bkt/k", "", "X-Amz-Tagging: aws=aws:x").is("200")
	for _, target := range []string{"/bkt", "/bkt/k"} {
		c.do("PUT "+target+"?tagging", "<Tagging><TagSet><Tag><Key>aws:x</Key><Value>1</Value></Tag></TagSet></Tagging>").is("400 InvalidTag")
	}
}
