package s3api_test

import (
	"strings"
	"testing"

	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
)

func TestNoSpellingOfAVirtualHostLeadsToAnotherBucket(t *testing.T) {
	var usual s3api.Config
	s, c := withBucket(t, func(c *s3api.Config) { usual = *c })
	c.do("PUT /results", "").is("200")
	for _, domain := range []string{"s3.example", "S3.example", "s3.example.", "s3.example:9000", " s3.example"} {
		virtual := s.gateway(func(c *s3api.Config) { c.Domains = []string{domain} })
		for _, host := range []string{"bkt.s3.example", "bkt.S3.example.", "bkt.s3.example.:9000", "bkt.localhost."} {
			virtual.do("PUT /results/k", domain+host, "Host: "+host).is("200")
			c.do("GET /bkt/results/k", "").holds(domain + host)
		}
	}
	c.do("GET /results/k", "").is("404 NoSuchKey")

	for _, domain := range []string{"https://s3.example", "*.s3.example", ".s3.example", "s3.example/"} {
		usual.Domains = []string{domain}
		if _, err := s3api.New(usual); err == nil || !strings.Contains(err.Error(), "--domain") {
			t.Errorf("%s: got %v", domain, err)
		}
	}
}

func TestAnAgentReachesAGatewayThatIsAdvertisedUnderItsDomain(t *testing.T) {
	const own = "bkt.localhost:9000"
	_, c := withBucket(t, servesAgents, func(c *s3api.Config) {
		c.Agents.Status = func() protocol.Status { return protocol.Status{Address: own} }
	})
	c.do("GET "+protocol.StatusPath, "", "Host: "+own, protocol.AgentHeader+": one", protocol.OwnCallHeader+": 1").is("200")
	c.do("GET "+protocol.StatusPath, "", "Host: "+own, protocol.AgentHeader+": one").is("404 NoSuchKey") // as an agent passes it on
	c.do("GET "+protocol.StatusPath, "", "Host: "+own).is("404 NoSuchKey")
}
