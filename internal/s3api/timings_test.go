package s3api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/timing"
)

func TestAStrangersRefusedRequestIsNotTimed(t *testing.T) {
	served := make(chan s3api.Served, 2)
	_, c := withBucket(t, func(c *s3api.Config) { c.Observe = func(s s3api.Served) { served <- s } })
	<-served
	c.as("").do("GET /bkt/k", "", "Authorization: none")
	if s := <-served; s.Status != 400 || s.Timing.Kind != timing.None {
		t.Errorf("a stranger's request got %d, and counts as %+v", s.Status, s.Timing)
	}
	c.do("GET /bkt/k", "")
	if s := <-served; s.Status != 404 || s.Timing.Kind != timing.Read {
		t.Errorf("a user's request got %d, and counts as %+v", s.Status, s.Timing)
	}
	for user, marked := range map[string]bool{"": true, "ada": false} {
		refusal := c.as(user).do("GET /bkt/k", "", protocol.TimedHeader+": 1")
		<-served
		if got := refusal.header.Get("Mayfly-Stranger") != ""; got != marked {
			t.Errorf("an agent is told that %q is a stranger: %v", user, got)
		}
	}
}

func TestAPostedTimingKeepsOnlyAShortNameAndKnowsItsVirtualHost(t *testing.T) {
	posted := make(chan timing.Request, 3)
	c := newSite(t).gateway(servesAgents, func(c *s3api.Config) {
		c.Domains = []string{"s3.test"}
		c.Agents.Timed = func(_ string, t timing.Request) { posted <- t }
	})
	timed := func(path, host string) timing.Request {
		r := c.request("PUT /"+path, "")
		return timing.Of(r, nil, path).WithHost(host).Ended(time.Now(), 200, 0, 7)
	}
	long := timed("bkt/k", "")
	long.Name += strings.Repeat("x", 40_000)
	long.Host = strings.Repeat("x", 40_000)
	body, err := cbor.Marshal([]timing.Request{timed("k", "bkt.s3.test"), timed("bkt", "localhost"), long})
	must(t, err)
	c.do("POST "+protocol.TimingsPath, string(body)).is("200")
	got := []timing.Request{<-posted, <-posted, <-posted}
	if got[0].Name != "bkt/k" || got[0].Bytes != 7 || got[1].Kind != timing.Change || got[1].Bytes != 0 {
		t.Fatalf("the book got %.100v", got)
	}
	if len(got[2].Name) != timing.MaxName || got[2].Host != "" {
		t.Errorf("it keeps a name of %d bytes, and a host of %d", len(got[2].Name), len(got[2].Host))
	}
}
