package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/labtest"
)

func TestALinkedNameIsReservedOnEveryGateway(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly", bucket)
	s.startCluster() // its gateway has no link
	links := filepath.Join(t.TempDir(), "links.json")
	link := `[{"bucket": %q, "endpoint": %q, "access_key": %q, "secret_key": %q, "users": ["a"]}]`
	must(t, os.WriteFile(links, fmt.Appendf(nil, link, bucket, s.url(9200), siteKey, siteSecret), 0o600))
	kill := s.start(9091, "mayfly", s.gatewayArguments(1)+" --linked-buckets "+links)
	must(t, s.client(9200).put(t.Context(), "k", []byte("linked")))
	s.client(9001).eventuallyHolds(t, "k", []byte("linked"))

	create := func() error {
		_, err := s.client(9000).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		return err
	}
	kill()
	if err := create(); httpStatus(err) != http.StatusConflict {
		t.Fatalf("creating the linked name gives %v", err)
	}
	s.start(9091, "mayfly", s.gatewayArguments(1))
	labtest.Eventually(t, patience, create)
}
