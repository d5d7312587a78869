package s3api_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const (
	viewer      = "Origin: https://igv.lab.example"
	allowOrigin = "Access-Control-Allow-Origin: "
	asksToGet   = "Access-Control-Request-Method: GET"

	corsRules = "<CORSRule><ID>viewer</ID><AllowedOrigin>https://*.lab.example</AllowedOrigin><AllowedMethod>GET</AllowedMethod><AllowedMethod>PUT</AllowedMethod>" +
		"<AllowedHeader>Range</AllowedHeader><AllowedHeader>x-amz-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader><ExposeHeader>Content-Range</ExposeHeader>" +
		"<MaxAgeSeconds>0</MaxAgeSeconds></CORSRule><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>HEAD</AllowedMethod></CORSRule>"
	corsDocument = "<CORSConfiguration>" + corsRules + "</CORSConfiguration>"
)

func TestCORSRulesAreKeptAndHoldOnEveryGatewayAtOnce(t *testing.T) {
	s, c := withBucket(t)
	browser := s.gateway().as("")
	c.do("GET /bkt?cors", "").is("404 NoSuchCORSConfiguration")
	browser.do("OPTIONS /bkt/k", "", viewer, asksToGet).is("403 AccessForbidden")
	c.as("bob").do("PUT /bkt?cors", corsDocument).is("403 AccessDenied")

	c.do("PUT /bkt?cors", corsDocument).is("200")
	c.do("PUT /bkt?tagging", "<Tagging><TagSet></TagSet></Tagging>").is("204")
	if told := c.do("GET /bkt?cors", "").is("200").body; !strings.Contains(told, corsRules) {
		t.Errorf("the rules are told as %s", told)
	}
	c.as("bob").do("GET /bkt?cors", "").is("403 AccessDenied")
	browser.do("OPTIONS /bkt/k", "", viewer, asksToGet).is("200")

	c.do("DELETE /bkt?cors", "").is("204")
	c.do("GET /bkt?cors", "").is("404 NoSuchCORSConfiguration")
	browser.do("OPTIONS /bkt/k", "", viewer, asksToGet).is("403 AccessForbidden")
}

// expectCORSRulesToHold is given a bucket that has corsDocument.
func expectCORSRulesToHold(c client, bucket string) {
	browser, key := c.as(""), bucket+"/k"
	allowed := allowOrigin + "https://igv.lab.example"
	browser.do("OPTIONS "+key+"?X-Amz-Signature=any", "", viewer, asksToGet, "Access-Control-Request-Headers: range, X-Amz-Date").is("200").has(
		allowed, "Access-Control-Allow-Credentials: true", "Access-Control-Allow-Methods: GET, PUT", "Access-Control-Allow-Headers: range, x-amz-date",
		"Access-Control-Max-Age: 0", "Vary: Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	browser.do("OPTIONS /k", "", "Host: "+bucket[1:]+".localhost", viewer, asksToGet).is("200").has(allowed)
	browser.do("OPTIONS "+key, "", viewer, "Access-Control-Request-Method: HEAD").is("200").has(allowOrigin+"*", "Access-Control-Allow-Credentials: ")
	for _, refused := range [][]string{
		{"Origin: https://lab.example", asksToGet},
		{"Origin: https://igv.lab.example.org", asksToGet},
		{"Origin: http://igv.lab.example", asksToGet},
		{viewer, "Access-Control-Request-Method: DELETE"},
		{viewer, asksToGet, "Access-Control-Request-Headers: range,ranges"},
	} {
		browser.do("OPTIONS "+key, "", refused...).is("403 AccessForbidden").has(allowOrigin)
	}
	browser.do("OPTIONS "+key, "", asksToGet).is("400 BadRequest")
	browser.do("OPTIONS "+key, "", viewer).is("400 BadRequest")

	c.do("GET "+key, "", viewer).is("404 NoSuchKey").has(allowed)
	c.do("PUT "+key, "reads", viewer).is("200").has(allowed)
	c.do("GET "+key, "", viewer, "Range: bytes=1-2").is("206").holds("ea").has(allowed, "Access-Control-Expose-Headers: ETag, Content-Range")
	c.do("GET "+key, "", viewer, "If-None-Match: "+etagOf("reads")).is("304").has(allowed)
	c.do("GET "+key, "", "Origin: https://other.example").is("200").has(allowOrigin)
	c.do("GET "+key, "").is("200").has(allowOrigin)
	browser.do("GET "+key, "", viewer).is("403 AccessDenied").has(allowed)
	c.as("unknown").do("GET "+key, "", viewer).is("403 InvalidAccessKeyId").has(allowed)
}

func TestAPageGetsWhatTheFirstRuleThatFitsAllows(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt?cors", corsDocument).is("200")
	expectCORSRulesToHold(c, "/bkt")
	c.as("").do("OPTIONS /absent/k", "", viewer, asksToGet).is("403 AccessForbidden")
}

func TestALinkHasItsBucketsCORSRules(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs?cors", corsDocument).is("200")
	expectCORSRulesToHold(c.client, "/refs")
	before := c.requests.Load()
	for range 50 {
		c.as("").do("OPTIONS /refs/k", "", viewer, asksToGet).is("200")
	}
	if asked := c.requests.Load() - before; asked > 25 {
		t.Errorf("a stranger's 50 preflights cost the bucket %d requests", asked)
	}
	c.do("PUT /refs?cors", corsDocument).is("403 AccessDenied")
	c.do("DELETE /refs?cors", "").is("403 AccessDenied")
}

func TestALinkThatMayNotReadItsCORSRulesStillServes(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "x").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("cors") {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		}
		return r.URL.Query().Has("cors")
	})
	c.do("GET /refs/k", "", viewer).is("200").holds("x").has(allowOrigin)
	c.as("").do("OPTIONS /refs/k", "", viewer, asksToGet).is("403 AccessForbidden")
}

func TestFaultyCORSRulesChangeNothing(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt?cors", corsDocument).is("200")
	const origin, method = "<AllowedOrigin>*</AllowedOrigin>", "<AllowedMethod>GET</AllowedMethod>"
	for rule, want := range map[string]string{
		origin: "400 MalformedXML",
		method: "400 MalformedXML",
		origin + method + "<AllowedHeaders>*</AllowedHeaders>":                       "400 MalformedXML",
		origin + method + "<MaxAgeSeconds>-1</MaxAgeSeconds>":                        "400 MalformedXML",
		origin + "<AllowedMethod>get</AllowedMethod>":                                "400 InvalidRequest",
		method + "<AllowedOrigin>*.*</AllowedOrigin>":                                "400 InvalidRequest",
		origin + method + "<ExposeHeader>*</ExposeHeader>":                           "400 InvalidRequest",
		origin + method + "<ExposeHeader>a&#10;b: c</ExposeHeader>":                  "400 InvalidRequest",
		strings.Repeat(origin+method+"</CORSRule><CORSRule>", 100) + origin + method: "400 MalformedXML",
		strings.Repeat(origin, 3000) + method:                                        "400 MaxMessageLengthExceeded",
	} {
		c.do("PUT /bkt?cors", "<CORSConfiguration><CORSRule>"+rule+"</CORSRule></CORSConfiguration>").is(want)
	}
	c.do("GET /bkt?cors", "").says("ID: viewer")
}

func TestAPolicyMustAllowAChangeOfCORSRules(t *testing.T) {
	_, c := withBucket(t, issuesKeys)
	reader := c.assume(allowing(`"s3:GetBucketCORS"`, `"*"`))
	writer := c.assume(allowing(`"s3:PutBucketCORS"`, `"*"`))
	writer.do("PUT /bkt?cors", corsDocument).is("200")
	reader.do("PUT /bkt?cors", corsDocument).is("403 AccessDenied")
	reader.do("DELETE /bkt?cors", "").is("403 AccessDenied")
	reader.do("GET /bkt?cors", "").is("200")
	writer.do("DELETE /bkt?cors", "").is("204")
}

func TestAPageReadsAWarmObjectAtOnceInALinksOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newUnvettedLinkRig(t)
		c.direct.do("PUT /refs?cors", corsDocument).is("200")
		c.direct.do("PUT /refs/fixed/k", "x").is("200")
		go c.links.Find("refs").Watch(t.Context(), "epochs/1", "STORE-ID")
		time.Sleep(10 * time.Minute) // so that the prefix is in force
		c.do("HEAD /refs/fixed/k", "").is("200")
		time.Sleep(10 * time.Second)
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			<-r.Context().Done()
			return true
		})
		var waited time.Duration
		for range 30 {
			began := time.Now()
			c.do("HEAD /refs/fixed/k", "", viewer).is("200").has(allowOrigin + "*")
			waited += time.Since(began)
			time.Sleep(time.Second)
		}
		if waited > 3*time.Second {
			t.Errorf("the page waited for %v in all", waited)
		}
	})
}
