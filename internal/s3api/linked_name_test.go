package s3api_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/s3api"
)

func TestAGatewayThatLacksALinkDoesNotCallItsObjectsAbsent(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	c.do("GET /refs/k", "").is("404 NoSuchBucket")
	_, err := s.log.Commit(t.Context(), catalog.LinkName{Name: "refs"})
	must(t, err)
	for _, line := range []string{"GET /refs/k", "PUT /refs/k", "DELETE /refs/k", "GET /refs"} {
		c.do(line, "").is("503 ServiceUnavailable")
	}
	c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("503 ServiceUnavailable")
	c.do("PUT /refs", "").is("409 BucketAlreadyExists")
}

// The rig's gateway has the link, and has not heard that its name was freed.
func TestAGatewayServesNoLinkWhoseNameABucketHasTaken(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	rig.direct.do("PUT /refs/k", "linked").is("200")
	other := rig.site.gateway()
	other.do("PUT /refs", "").is("200")
	other.do("PUT /refs/k", "own").is("200")
	for _, line := range []string{"GET /refs/k", "GET /refs/absent", "GET /refs", "PUT /refs/k", "DELETE /refs/k", "PUT /refs"} {
		rig.do(line, "").is("503 ServiceUnavailable")
	}
	rig.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("503 ServiceUnavailable")
	rig.direct.do("GET /refs/k", "").holds("linked")
}

// startWithPrefixes starts another gateway for the rig's link, whose file has other immutable prefixes.
func (rig *linkRig) startWithPrefixes(t *testing.T, config linked.Config, prefixes ...string) client {
	config.Links = []linked.Link{config.Links[0]}
	config.Links[0].ImmutablePrefixes = prefixes
	links, err := linked.New(t.Context(), config)
	must(t, err)
	must(t, links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	return rig.site.gateway(func(c *s3api.Config) { c.Linked = links })
}

func TestAGatewayForgetsAnImmutablePrefixThatAnotherHasDropped(t *testing.T) {
	t.Parallel()
	var config linked.Config
	old := newLinkRig(t, func(c *linked.Config) { config = *c })
	old.direct.do("PUT /refs/fixed/k", "first").is("200")
	old.do("HEAD /refs/fixed/k", "").has("ETag: " + etagOf("first"))
	old.startWithPrefixes(t, config).do("PUT /refs/fixed/k", "second").is("200")
	old.do("HEAD /refs/fixed/k", "").has("ETag: " + etagOf("second"))
}

func TestAGatewayChangesNothingUnderAnImmutablePrefixThatAnotherHasAdded(t *testing.T) {
	t.Parallel()
	var config linked.Config
	old := newLinkRig(t, func(c *linked.Config) { config = *c })
	old.do("PUT /refs/added/k", "first").is("200")
	deliver := old.holdBack("PUT")
	old.do("PUT /refs/added/k", "on its way").is("503 ServiceUnavailable")
	restarted := old.startWithPrefixes(t, config, "added/")
	restarted.do("HEAD /refs/added/k", "").has("ETag: " + etagOf("first"))
	deliver()
	restarted.do("HEAD /refs/added/k", "").has("ETag: " + etagOf("on its way"))

	old.locks.lapse()
	old.do("PUT /refs/added/k", "later").is("403 AccessDenied")
	old.do("DELETE /refs/added/k", "").is("403 AccessDenied")
	old.do("POST /refs?delete", "<Delete><Object><Key>added/k</Key></Object><Object><Key>other</Key></Object></Delete>").says("Key: other added/k", "Code: AccessDenied")
	old.direct.do("GET /refs/added/k", "").holds("on its way")
}

func TestALinkOpensThoughTheCatalogIsFull(t *testing.T) {
	t.Parallel()
	newLinkRig(t, func(c *linked.Config) {
		set := c.SetNote
		c.SetNote = func(ctx context.Context, name, text string) error {
			if catalog.Grows(catalog.SetLinkedSource{Upload: name, ETag: text}) {
				return errors.New("the catalog is full")
			}
			return set(ctx, name, text)
		}
	}).do("GET /refs", "").is("200")
}

func TestALinkedUploadIsCompletedThoughTheCatalogIsFull(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, func(c *linked.Config) {
		replace := c.ReplaceNote
		c.ReplaceNote = func(ctx context.Context, name, old, text string) error {
			if catalog.Grows(catalog.ReplaceNote{Name: name, Old: old, New: text}) {
				return errors.New("the catalog is full")
			}
			return replace(ctx, name, old, text)
		}
	})
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))).is("200")
}

func TestGatewaysMayReachOneBucketByDifferentAddresses(t *testing.T) {
	t.Parallel()
	var config linked.Config
	first := newLinkRig(t, func(c *linked.Config) { config = *c })
	config.Links = []linked.Link{config.Links[0]}
	config.Links[0].Endpoint = first.direct.url
	second := first.startWithPrefixes(t, config, "fixed/")
	first.do("PUT /refs/k", "new").is("200")
	second.do("HEAD /refs/k", "").has("ETag: " + etagOf("new"))
}

// The restarted gateway removes the old declaration, and an election fails the commit of its own. It tries again.
func TestADeclarationThatIsInterruptedStillWaitsForChangesOnTheirWay(t *testing.T) {
	t.Parallel()
	var config linked.Config
	old := newLinkRig(t, func(c *linked.Config) { config = *c })
	old.do("PUT /refs/added/k", "first").is("200")
	deliver := old.holdBack("PUT")
	old.do("PUT /refs/added/k", "on its way").is("503 ServiceUnavailable")

	interrupted := config
	interrupted.Links = []linked.Link{config.Links[0]}
	interrupted.Links[0].ImmutablePrefixes = []string{"added/"}
	interrupted.SetNote = func(ctx context.Context, name, text string) error {
		if strings.HasPrefix(name, catalog.PrefixesNote) && strings.Contains(text, "added/") {
			return errors.New("no leader")
		}
		return config.SetNote(ctx, name, text)
	}
	links, err := linked.New(t.Context(), interrupted)
	must(t, err)
	if links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID") == nil {
		t.Fatal("the link is open")
	}

	restarted := old.startWithPrefixes(t, config, "added/")
	restarted.do("HEAD /refs/added/k", "").has("ETag: " + etagOf("first"))
	deliver()
	restarted.do("HEAD /refs/added/k", "").has("ETag: " + etagOf("on its way"))
}

func TestAChangeIsRefusedIfItsLinkDropsItsUserMeanwhile(t *testing.T) {
	t.Parallel()
	var config linked.Config
	c := newLinkRig(t, func(c *linked.Config) { config = *c })
	config.Links[0].Users = []string{"ci"}
	text, err := json.Marshal(config.Links)
	must(t, err)
	c.onRequest(func(http.ResponseWriter, *http.Request) bool {
		c.links.File().Update(t.Context(), text, nil, time.Now())
		return false
	})
	c.do("PUT /refs/k", "x").is("403 AccessDenied")
	c.direct.do("HEAD /refs/k", "").is("404")
}
