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
		`[{"bucket": "b", "Bucket": "c"}]`:                                         "Bucket",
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
