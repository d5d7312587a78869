package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/labtest"
)

func TestAGatewaysFirstWriteIsNotDatedByAFastBucket(t *testing.T) {
	t.Parallel()
	const ahead = 10 * time.Minute
	s := newSite(t)
	s.startBucket("mayfly")
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme = "http"
			r.Out.URL.Host = s.ip + ":9200"
		},
		ModifyResponse: func(answer *http.Response) error {
			if answer.Request.Method == http.MethodPut {
				time.Sleep(400 * time.Millisecond) // so that the write comes before the gateway's first proof
			}
			answer.Header.Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
			return nil
		},
	})
	t.Cleanup(proxy.Close)
	behindProxy := strings.NewReplacer("http://IP:9200", proxy.URL).Replace
	s.startScheduler("")
	for i := range 3 {
		s.start(2380+i, "mayfly", behindProxy(memberArguments(i)))
	}
	s.start(9090, "mayfly", s.gatewayArguments(0))
	s.awaitGateway(0)
	s.client(9000).makeBucket(t)

	s.start(9091, "mayfly", behindProxy(s.gatewayArguments(1)))
	labtest.Eventually(t, patience, func() error { return s.client(9001).put(t.Context(), "key", nil) })
	head, err := s.client(9000).HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("key")})
	must(t, err)
	if early := time.Until(*head.LastModified); early > ahead/2 {
		t.Errorf("the write is dated %v ahead", early)
	}
}
