package s3api_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

func TestARefusalIsLoggedWithItsRequestsIDAndItsCause(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	s := newSite(t)
	held := heldTier{s.tier.Tier, make(chan error, 1)}
	s.tier.Tier = held
	c := s.gateway(func(c *s3api.Config) { c.Logger = slog.New(slog.NewTextHandler(log, nil)) })
	c.do("PUT /bkt", "").is("200")
	held.outcome <- object.ErrUnavailable
	id := c.do("PUT /bkt/k", strings.Repeat("a", object.MaxInline+1)).is("503 ServiceUnavailable").header.Get("X-Amz-Request-Id")
	logged, err := os.ReadFile(log.Name())
	must(t, err)
	if text := string(logged); !strings.Contains(text, id) || !strings.Contains(text, object.ErrUnavailable.Error()) {
		t.Errorf("request %s left %q", id, text)
	}
}
