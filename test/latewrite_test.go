package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/labtest"
)

func TestAWriteThatIsAsLateAsTheBucketsClockIsSlowIsModifiedSinceADownloadInBetween(t *testing.T) {
	t.Parallel()
	const behind = 4 * time.Second
	s := newSite(t)
	s.startBucket("mayfly")
	var heldUntil atomic.Pointer[time.Time]
	heldUntil.Store(new(time.Time))
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme = "http"
			r.Out.URL.Host = s.ip + ":9200"
			if r.In.Method == http.MethodPut && strings.Contains(r.In.URL.Path, "/log/") {
				time.Sleep(time.Until(*heldUntil.Load()))
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			answer.Header.Set("Date", time.Now().Add(-behind).UTC().Format(http.TimeFormat))
			return nil
		},
	})
	t.Cleanup(proxy.Close)
	s.startScheduler("")
	for i := range 3 {
		s.start(2380+i, "mayfly", strings.ReplaceAll(memberArguments(i), "http://IP:9200", proxy.URL))
	}
	s.start(9090, "mayfly", s.gatewayArguments(0))
	s.awaitGateway(0)
	client := s.client(9000)
	client.makeBucket(t)
	must(t, client.put(t.Context(), "key", []byte("old")))
	time.Sleep(time.Second) // so that the next version has a second of its own

	released := time.Now().Add(behind + time.Second/2)
	heldUntil.Store(&released)
	labtest.Eventually(t, patience, func() error { return client.put(t.Context(), "key", []byte("new")) })
	head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("key")})
	must(t, err)
	// A machine that stalls may have dated the write too late for there to be a time in between.
	if between := head.LastModified.Add(2 * time.Second); between.Before(released) {
		_, err = client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("key"), IfModifiedSince: &between})
		must(t, err)
	}
}

func TestAGatewayThatStartsInALeapOfTheBucketsClockLearnsOfIt(t *testing.T) {
	t.Parallel()
	const leap = 14 * time.Minute
	s := newSite(t)
	s.startBucket("mayfly")
	var ahead atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme = "http"
			r.Out.URL.Host = s.ip + ":9200"
		},
		ModifyResponse: func(answer *http.Response) error {
			answer.Header.Set("Date", time.Now().Add(time.Duration(ahead.Load())).UTC().Format(http.TimeFormat))
			return nil
		},
	})
	t.Cleanup(proxy.Close)
	throughProxy := func(arguments string) string { return strings.ReplaceAll(arguments, "http://IP:9200", proxy.URL) }
	s.startScheduler("")
	for i := range 3 {
		s.start(2380+i, "mayfly", throughProxy(memberArguments(i)))
	}
	s.start(9090, "mayfly", s.gatewayArguments(0))
	s.awaitGateway(0)
	s.client(9000).makeBucket(t)

	ahead.Store(int64(leap))
	s.start(9091, "mayfly", throughProxy(s.gatewayArguments(1)))
	s.awaitGateway(1)
	client := s.client(9001)
	labtest.Eventually(t, patience, func() error { return client.put(t.Context(), "key", []byte("bytes")) })
	head, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("key")})
	must(t, err)
	if dated := time.Until(*head.LastModified); dated > leap/2 {
		t.Errorf("the object is dated %v ahead", dated)
	}
}
