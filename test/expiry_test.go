package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	backingbucket "mayfly/internal/backing"
	"mayfly/lab/cluster/labtest"
)

func TestALifecycleRuleOnTheStoresBucketStopsWritesAndNotReads(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly")
	var ruled atomic.Bool
	server := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme = "http"
		r.Out.URL.Host = s.ip + ":9200"
	}}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ruled.Load() && r.URL.Query().Has("lifecycle") {
			fmt.Fprint(w, `<LifecycleConfiguration><Rule><ID>cold</ID><Status>Enabled</Status><Filter/>
				<Transition><Days>30</Days><StorageClass>DEEP_ARCHIVE</StorageClass></Transition></Rule></LifecycleConfiguration>`)
			return
		}
		server.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	s.startScheduler("")
	for i := range 3 {
		s.start(2380+i, "mayfly", memberArguments(i))
	}
	startGateway := func(i int) endpoint {
		s.start(9090+i, "mayfly", strings.Replace(s.gatewayArguments(i), "http://IP:9200", proxy.URL, 1))
		s.awaitGateway(i)
		return s.client(9000 + i)
	}
	running := startGateway(0)
	running.makeBucket(t)
	data := randomBytes(mb)
	labtest.Eventually(t, patience, func() error { return running.put(t.Context(), "key", data) })

	refusal := func(client endpoint) error {
		if err := client.put(t.Context(), "tiny", []byte("x")); httpStatus(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), `rule "cold" would archive`) {
			return fmt.Errorf("a write gives %v", err)
		}
		return nil
	}
	ruled.Store(true)
	started := startGateway(1)
	must(t, refusal(started))
	labtest.Eventually(t, patience, func() error { return refusal(running) })
	for _, client := range []endpoint{running, started} {
		must(t, client.holds(t.Context(), "key", data))
	}

	ruled.Store(false)
	labtest.Eventually(t, patience, func() error { return started.put(t.Context(), "key", data) })

	// A rule for any folder that a store really has must count.
	all, err := s.client(9200).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: aws.String("mayfly")})
	must(t, err)
	for _, o := range all.Contents {
		if !backingbucket.MayPrefixStoreKeys(*o.Key) {
			t.Errorf("a rule that expires %s would go unnoticed", *o.Key)
		}
	}
}
