package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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

// One address leads each key to a versitygw of its own. Two share a folder, and the third has a copy with its dates.
func TestARotatedKeyJoinsALinkAndAnotherTenantsMovesIt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly")
	s.startCluster() // its gateway has no link
	ports := map[string]int{"first": 9201, "rotated": 9202, "tenant": 9203}
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		_, credential, _ := strings.Cut(r.In.Header.Get("Authorization"), "Credential=")
		key, _, _ := strings.Cut(credential, "/")
		r.Out.URL.Scheme, r.Out.URL.Host = "http", fmt.Sprint(s.ip, ":", ports[key])
	}})
	t.Cleanup(front.Close)
	startWith := func(i int, key, folder string) endpoint {
		s.start(ports[key], versitygw(t), fmt.Sprintf("--port IP:%d --access %s --secret secret --quiet posix %s", ports[key], key, folder))
		links := filepath.Join(t.TempDir(), "links.json")
		link := `[{"bucket": %q, "endpoint": %q, "access_key": %q, "secret_key": "secret", "users": ["a"]}]`
		must(t, os.WriteFile(links, fmt.Appendf(nil, link, bucket, front.URL, key), 0o600))
		s.start(9090+i, "mayfly", s.gatewayArguments(i)+" --linked-buckets "+links)
		s.awaitGateway(i)
		return s.client(9000 + i)
	}
	folder, copied := t.TempDir(), t.TempDir()
	must(t, os.Mkdir(filepath.Join(folder, bucket), 0o700))
	first := startWith(1, "first", folder)
	labtest.Eventually(t, patience, func() error { return first.put(t.Context(), "k", []byte("old")) })

	rotated := startWith(2, "rotated", folder)
	rotated.eventuallyHolds(t, "k", []byte("old"))
	first.eventuallyHolds(t, "k", []byte("old"))
	rotated.eventuallyHolds(t, "k", []byte("old"))

	must(t, exec.Command("cp", "-a", folder+"/.", copied).Run())
	startWith(3, "tenant", copied).eventuallyHolds(t, "k", []byte("old"))
	for _, old := range []endpoint{first, rotated} {
		if err := old.put(t.Context(), "k", []byte("new")); httpStatus(err) != http.StatusServiceUnavailable {
			t.Errorf("a write to the former tenant's bucket gives %v", err)
		}
	}
}
