package test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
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
	link := `[{"bucket": %q, "endpoint": %q, "access_key": %q, "secret_key": %q, "readers": ["a"], "immutable_prefixes": [""]}]`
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

func TestAThirdPartyServerIsLinkedOnlyForReadingWhatNeverChanges(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly", bucket)
	s.startCluster() // its gateway has no link
	withLink := func(rights string) string {
		links := filepath.Join(t.TempDir(), "links.json")
		link := `[{"bucket": %q, "endpoint": %q, "access_key": %q, "secret_key": %q, %s}]`
		must(t, os.WriteFile(links, fmt.Appendf(nil, link, bucket, s.url(9200), siteKey, siteSecret, rights), 0o600))
		return s.gatewayArguments(1) + " --linked-buckets " + links
	}
	for rights, wayOut := range map[string]string{`"users": ["a"], "immutable_prefixes": ["ref/"]`: `"readers"`, `"readers": ["a"]`: `"immutable_prefixes"`} {
		if said, err := s.command("mayfly", withLink(rights)).CombinedOutput(); err == nil || !strings.Contains(string(said), wayOut) {
			t.Errorf("with %s the gateway gives %v, and says %s", rights, err, said)
		}
	}

	s.start(9091, "mayfly", withLink(`"readers": ["a"], "immutable_prefixes": ["ref/"]`))
	data := bytes.Repeat([]byte("ACGT"), mb)
	for _, key := range []string{"ref/k", "loose"} {
		must(t, s.client(9200).put(t.Context(), key, data))
	}
	way := s.client(9001)
	way.eventuallyHolds(t, "ref/k", data)
	for call, err := range map[string]error{
		"a read of another key":   way.holds(t.Context(), "loose", data),
		"a read by way of a path": way.holds(t.Context(), "ref/../loose", data),
		"a write":                 way.put(t.Context(), "new", data),
	} {
		if httpStatus(err) != http.StatusForbidden {
			t.Errorf("%s gives %v", call, err)
		}
	}
}

func TestLinksAreAddedAndRemovedWithoutARestart(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startBucket("mayfly", bucket)
	s.startCluster() // its gateway has no link
	must(t, s.client(9200).put(t.Context(), "k", []byte("linked")))
	links := filepath.Join(t.TempDir(), "links.json")
	write := func(text string) { must(t, os.WriteFile(links, []byte(text), 0o600)) }
	link := fmt.Sprintf(`[{"bucket": %q, "endpoint": %q, "access_key": %q, "secret_key": %q, "readers": ["a"], "immutable_prefixes": [""]}]`, bucket, s.url(9200), siteKey, siteSecret)
	write("[]")
	s.start(9091, "mayfly", s.gatewayArguments(1)+" --linked-buckets "+links)
	s.awaitGateway(1)
	way := s.client(9001)
	reports := func(want string) {
		t.Helper()
		labtest.Eventually(t, patience, func() error {
			if _, metrics := fetch(s.url(9091) + "/metrics"); !strings.Contains(metrics, `problem="linked-bucket-unusable"} `+want) {
				return fmt.Errorf("the link's problem is not %s", want)
			}
			return nil
		})
	}

	way.makeBucket(t)
	must(t, way.put(t.Context(), "k", []byte("own")))
	write(link)
	reports("1")
	must(t, way.holds(t.Context(), "k", []byte("own"))) // the link hides no bucket, and does not end its gateway

	must(t, way.remove(t, "k"))
	_, err := way.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(bucket)})
	must(t, err)
	reports("0")
	way.eventuallyHolds(t, "k", []byte("linked"))

	write("[]")
	labtest.Eventually(t, patience, func() error {
		_, err := s.client(9000).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		return err
	})
	if err := way.holds(t.Context(), "k", []byte("linked")); httpStatus(err) != http.StatusNotFound {
		t.Errorf("the link is gone, and a read gives %v", err)
	}
}
