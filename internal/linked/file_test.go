package linked_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/internal/linked"
)

func TestTheLinksFileIsReadWholeOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "links.json")
	for text, place := range map[string]string{
		`[{"bucket": "b", "immutable_prefixes": ["a"], "immutable_prefixes": []}]`: "immutable_prefixes",
		`[{"bucket": "b", "endpoint": null}]`:                                      "/0/endpoint",
		`[{"bucket": "b", "Bucket": "c"}]`:                                         "line 1, column 18",
		`[{"bucket": "b"}] [{"bucket": "c"}]`:                                      "offset",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := linked.Load(path); err == nil || !strings.Contains(err.Error(), place) {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

// New contacts no bucket, so nothing here is sent anywhere.
func TestALinkThatAsksForMoreThanItsServerAllowsIsRefusedWithTheWayOut(t *testing.T) {
	const aws, other = "https://s3.eu-west-1.amazonaws.com", "https://s3.lab.example"
	names, prefixes := []string{"ada"}, []string{"ref/"}
	t.Setenv("SSL_CERT_DIR", "")
	for name, c := range map[string]struct {
		link      linked.Link
		authority string
		refusal   string
	}{
		"AWS":                         {link: linked.Link{Users: names}},
		"AWS by its name":             {link: linked.Link{Endpoint: aws, Users: names}},
		"vouched for":                 {link: linked.Link{Endpoint: other, Users: names, IsS3: true}},
		"read where nothing changes":  {link: linked.Link{Endpoint: other, Readers: names, ImmutablePrefixes: prefixes}},
		"written":                     {link: linked.Link{Endpoint: other, Users: names, ImmutablePrefixes: prefixes}, refusal: `Move its "users" to "readers"`},
		"read where objects change":   {link: linked.Link{Endpoint: other, Readers: names}, refusal: `"immutable_prefixes"`},
		"AWS without TLS":             {link: linked.Link{Endpoint: "http://s3.amazonaws.com", Users: names}, refusal: "not reached over TLS"},
		"AWS under another authority": {link: linked.Link{Users: names}, authority: "/home/ada/ca.pem", refusal: "SSL_CERT_FILE"},
	} {
		t.Setenv("SSL_CERT_FILE", c.authority)
		c.link.Bucket, c.link.AccessKey, c.link.SecretKey = "refs", "key", "secret"
		_, err := linked.New(t.Context(), linked.Config{Region: "us-east-1", Links: []linked.Link{c.link}})
		if (err == nil) != (c.refusal == "") || err != nil && !(strings.Contains(err.Error(), c.refusal) && strings.Contains(err.Error(), `"is_s3"`)) {
			t.Errorf("%s: got %v, want a refusal with %q", name, err, c.refusal)
		}
	}
}

func TestAnAnonymousLinkHasNoCredentialsAndNoUsers(t *testing.T) {
	names := []string{"ada"}
	for _, link := range []linked.Link{{Users: names}, {Readers: names, Profile: "p"}, {Readers: names, AccessKey: "key", SecretKey: "secret"}} {
		link.Bucket, link.Anonymous, link.IsS3 = "refs", true, true
		if _, err := linked.New(t.Context(), linked.Config{Region: "us-east-1", Links: []linked.Link{link}}); err == nil || !strings.Contains(err.Error(), "anonymous") {
			t.Errorf("%+v: got %v", link, err)
		}
	}
}

func TestALinkNamesAWholeBucket(t *testing.T) {
	for _, name := range []string{"s3://refs", "refs/", "refs/GRCh38", "refs*", "refs ", "arn:aws:s3:::refs", "r"} {
		link := linked.Link{Bucket: name, Readers: []string{"ada"}, Anonymous: true, IsS3: true}
		if _, err := linked.New(t.Context(), linked.Config{Region: "us-east-1", Links: []linked.Link{link}}); err == nil || !strings.Contains(err.Error(), "name alone") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
