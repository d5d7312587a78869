package s3api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/linked"
	"mayfly/internal/s3api"
)

// rollout is a link whose gateways can ask each other. The first has the key "link".
type rollout struct {
	*linkRig
	config  linked.Config
	running []*linked.Set // those that answer
}

func newRollout(t *testing.T, change func(*linked.Link)) *rollout {
	r := new(rollout)
	r.linkRig = newLinkRig(t, func(c *linked.Config) {
		change(&c.Links[0])
		c.AskWitnesses = func(ctx context.Context, sight linked.Sight) bool {
			return slices.ContainsFunc(r.running, func(s *linked.Set) bool { return s.Sees(ctx, sight) })
		}
		r.config = *c
	})
	r.running = []*linked.Set{r.links}
	r.direct.do("PUT /refs/k", "old").is("200")
	return r
}

// startWithNewKey starts a gateway with the key "ada", at the same URL.
func (r *rollout) startWithNewKey(t *testing.T) client {
	config := r.config
	config.Links = slices.Clone(config.Links)
	config.Links[0].AccessKey, config.Links[0].SecretKey = "ada", "ada-secret"
	links, err := linked.New(t.Context(), config)
	must(t, err)
	r.running = append(r.running, links)
	must(t, links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	return r.site.gateway(func(c *s3api.Config) { c.Linked = links })
}

func proxyTo(t *testing.T, other client) http.Handler {
	target, err := url.Parse(other.url)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = other.http.Transport
	return proxy
}

// leadNewKeyTo gives the key "ada" another bucket behind the same URL.
func (r *rollout) leadNewKeyTo(t *testing.T, other client) {
	proxy := proxyTo(t, other)
	r.onRequest(func(w http.ResponseWriter, request *http.Request) bool {
		isNew := strings.Contains(request.Header.Get("Authorization"), "Credential=ada/")
		if isNew {
			proxy.ServeHTTP(w, request)
		}
		return isNew
	})
}

func (r *rollout) vetFirst(t *testing.T) error {
	return r.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID")
}

func withAndWithoutUsers(t *testing.T, test func(*testing.T, *rollout)) {
	t.Run("with users", func(t *testing.T) { test(t, newRollout(t, func(*linked.Link) {})) })
	t.Run("without users", func(t *testing.T) {
		test(t, newRollout(t, func(l *linked.Link) { l.Users, l.Readers = nil, []string{"ada"} }))
	})
}

func TestAnotherTenantsKeyMovesALink(t *testing.T) {
	t.Parallel()
	withAndWithoutUsers(t, func(t *testing.T, old *rollout) {
		tenant := newLinkRig(t)
		tenant.direct.do("PUT /refs/k", "new").is("200")
		old.leadNewKeyTo(t, tenant.direct)
		moved := old.startWithNewKey(t)
		old.do("GET /refs/k", "").is("503 ServiceUnavailable")
		if old.vetFirst(t) == nil {
			t.Error("the old key has the link back")
		}
		old.do("GET /refs/k", "").is("503 ServiceUnavailable")
		moved.do("GET /refs/k", "").holds("new")
		old.hasNoUploads(t)
		tenant.hasNoUploads(t)
	})
}

func TestTheRotationOfALinksKeyClosesNoGateway(t *testing.T) {
	t.Parallel()
	withAndWithoutUsers(t, func(t *testing.T, old *rollout) {
		rotated := old.startWithNewKey(t)
		old.do("GET /refs/k", "").holds("old")
		rotated.do("GET /refs/k", "").holds("old")
		old.hasNoUploads(t)
	})
}

func TestAGatewayThatMissedTheRotationOfALinksKeyServesAgain(t *testing.T) {
	t.Parallel()
	withAndWithoutUsers(t, func(t *testing.T, old *rollout) {
		old.running = nil
		rotated := old.startWithNewKey(t)
		old.do("GET /refs/k", "").is("503 ServiceUnavailable")
		must(t, old.vetFirst(t))
		old.do("GET /refs/k", "").holds("old")
		rotated.do("GET /refs/k", "").holds("old")
	})
}

// The gateway that was left behind sees the same as a second one with its key.
func TestAGatewayThatALinkHasLeftIsNoWitness(t *testing.T) {
	t.Parallel()
	withAndWithoutUsers(t, func(t *testing.T, old *rollout) {
		old.leadNewKeyTo(t, newLinkRig(t).direct)
		old.startWithNewKey(t)
		for _, endpoint := range []string{old.config.Links[0].Endpoint, old.direct.url} {
			if _, err := old.startAt(t, old.config, endpoint); err == nil {
				t.Errorf("the old key has the link back at %s", endpoint)
			}
		}
	})
}

func TestAnAddressThatWasNotedWithoutAnIdentityGetsThatOfItsFirstGateway(t *testing.T) {
	t.Parallel()
	var config linked.Config
	rig := newUnvettedLinkRig(t, func(c *linked.Config) { config = *c })
	const name = "immutable\x00refs/addresses/0"
	earlier := fmt.Sprintf(`{"served":[{"url":"%s/refs","region":"us-east-1"}]}`, config.Links[0].Endpoint)
	must(t, config.SetNote(t.Context(), name, earlier))
	must(t, rig.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	rig.do("PUT /refs/k", "new").is("200")
	noted, err := config.Note(t.Context(), name)
	must(t, err)
	if strings.Count(noted, `"identity"`) != 1 || strings.Count(noted, `"url"`) != 1 {
		t.Errorf("the note is %s", noted)
	}
}
