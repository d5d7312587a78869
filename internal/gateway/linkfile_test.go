package gateway

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"mayfly/internal/linked"
)

func TestAMistypedUserOfALinkIsLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := linked.Link{Bucket: "refs", AccessKey: "key", SecretKey: "secret", Users: []string{"ada"}, Readers: []string{"bbo"}, IsS3: true}
		links, err := linked.New(t.Context(), linked.Config{Region: "us-east-1", Links: []linked.Link{link}})
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithTimeout(t.Context(), 5*recheckEvery)
		defer stop()
		var log strings.Builder
		warnOfUnknownUsers(ctx, links, func(name string) bool { return name == "ada" }, slog.New(slog.NewTextHandler(&log, nil)))
		if strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "bucket=refs user=bbo") {
			t.Errorf("the log has %q", &log)
		}
	})
}
