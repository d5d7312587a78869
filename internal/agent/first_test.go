package agent_test

import (
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"mayfly/internal/agent"
)

func putKeyInEnvironment(t *testing.T, user string) {
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_ACCESS_KEY_ID", user)
	t.Setenv("AWS_SECRET_ACCESS_KEY", user+"-secret")
}

// useAgentThatFindsItsKey replaces the site's agent.
func (s *site) useAgentThatFindsItsKey() {
	config := agent.Config{Gateway: []*url.URL{{Scheme: "http", Host: s.gateways[0].address}}, Region: "us-east-1", MemoryLimit: 256e6, BlockMemory: 512 << 20}
	a, err := agent.New(config, slog.New(slog.NewTextHandler(&s.log, &slog.HandlerOptions{Level: slog.LevelDebug})))
	must(s.t, err)
	s.url = "http://" + s.serve(a.Serve)
}

func TestADownloadOutlastsAChangeOfItsAgentsKey(t *testing.T) {
	putKeyInEnvironment(t, "ada")
	s := startSite(t, options{gateways: 1})
	data, g := s.putLong("/bkt/k", long), s.gateways[0]
	s.useAgentThatFindsItsKey()
	download := s.open("GET /bkt/k", "Range: bytes=0-")
	putKeyInEnvironment(t, "bob")
	g.outOfTouch.Store(true) // which makes the agent look for a key
	s.eventually("the agent has the other key", func() bool { return strings.Contains(s.log.String(), "access_key=bob") })
	g.outOfTouch.Store(false)
	s.awaitReady(1)
	g.hangUp()
	s.expect(download, 206, data)
}

func TestTheFirstDownloadOfANewAgentHasATicket(t *testing.T) {
	putKeyInEnvironment(t, "ada")
	s := startSite(t, options{gateways: 1})
	data, g := s.putLong("/bkt/k", long), s.gateways[0]
	g.pause()
	s.useAgentThatFindsItsKey()
	time.AfterFunc(300*time.Millisecond, g.resume) // the GET has reached the agent by then
	s.expect(s.open("GET /bkt/k"), 200, data)
	s.eventually("a block is asked for with a ticket", func() bool { return g.count("ResumeRead OK") > 0 })
}
