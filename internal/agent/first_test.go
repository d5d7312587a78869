package agent_test

import (
	"log/slog"
	"net/url"
	"testing"
	"time"

	"mayfly/internal/agent"
)

func TestTheFirstDownloadOfANewAgentHasATicket(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_ACCESS_KEY_ID", "ada")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "ada-secret")
	s := startSite(t, options{gateways: 1})
	data, g := s.putLong("/bkt/k", long), s.gateways[0]
	g.pause()
	config := agent.Config{Gateway: []*url.URL{{Scheme: "http", Host: g.address}}, Region: "us-east-1", MemoryLimit: 256e6, BlockMemory: 512 << 20}
	a, err := agent.New(config, slog.New(slog.NewTextHandler(&s.log, nil)))
	must(t, err)
	s.url = "http://" + s.serve(a.Serve)
	time.AfterFunc(300*time.Millisecond, g.resume) // the GET has reached the agent by then
	s.expect(s.open("GET /bkt/k"), 200, data)
	s.eventually("a block is asked for with a ticket", func() bool { return g.count("ResumeRead OK") > 0 })
}
