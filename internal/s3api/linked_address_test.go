package s3api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// startAt starts another gateway for the rig's link, whose file has another endpoint. It returns what the link's check says.
func (rig *linkRig) startAt(t *testing.T, config linked.Config, endpoint string, changes ...func(*linked.Link)) (client, error) {
	config.Links = []linked.Link{config.Links[0]}
	config.Links[0].Endpoint = endpoint
	for _, change := range changes {
		change(&config.Links[0])
	}
	links, err := linked.New(t.Context(), config)
	must(t, err)
	return rig.site.gateway(func(c *s3api.Config) { c.Linked = links }), links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID")
}

func (rig *linkRig) hasNoUploads(t *testing.T) {
	t.Helper()
	if left := rig.direct.do("GET /refs?uploads", "").all("Key"); left != "" {
		t.Errorf("the bucket has the uploads %s", left)
	}
}

func TestAnAddressThatALinkHasLeftComesBackOnlyByACountedMove(t *testing.T) {
	t.Parallel()
	var config linked.Config
	old := newLinkRig(t, func(c *linked.Config) { config = *c })
	copied := newLinkRig(t)
	moved, err := old.startAt(t, config, copied.direct.url)
	must(t, err)
	outdated, err := old.startAt(t, config, config.Links[0].Endpoint)
	if !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the check of the outdated file says %v", err)
	}
	for _, line := range []string{"PUT /refs/k", "DELETE /refs/k", "GET /refs/k", "GET /refs"} {
		old.do(line, "").is("503 ServiceUnavailable")
		outdated.do(line, "").is("503 ServiceUnavailable")
	}
	moved.do("PUT /refs/k", "new").is("200")
	old.hasNoUploads(t)
	copied.hasNoUploads(t)

	back, err := old.startAt(t, config, config.Links[0].Endpoint, func(l *linked.Link) { l.Moves = 1 })
	must(t, err)
	back.do("PUT /refs/k", "back").is("200")
	moved.do("GET /refs/k", "").is("503 ServiceUnavailable")
}

func TestAnAddressThatCouldNotBeComparedIsServedAgainOnceItCanBe(t *testing.T) {
	t.Parallel()
	var config linked.Config
	first := newLinkRig(t, func(c *linked.Config) { config = *c })
	first.direct.do("POST /refs/of-a-client?uploads", "").is("200")
	first.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		refuse(w, http.StatusForbidden, "InvalidAccessKeyId")
		return true
	})
	second, err := first.startAt(t, config, first.direct.url)
	must(t, err)
	first.meddle.Store(nil)
	first.do("PUT /refs/k", "new").is("503 ServiceUnavailable")
	must(t, first.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	first.do("PUT /refs/k", "new").is("200")
	second.do("GET /refs/k", "").holds("new")
	if uploads := first.direct.do("GET /refs?uploads", "").all("Key"); uploads != "of-a-client" {
		t.Errorf("the bucket has the uploads %s", uploads)
	}
}

func TestALinkThatHasNoUsersOrManyAddressesGetsNoMark(t *testing.T) {
	t.Parallel()
	for oldAddressGets, change := range map[string]func(*linked.Link){
		"200":                    func(l *linked.Link) { l.ManyAddresses = true },
		"503 ServiceUnavailable": func(l *linked.Link) { l.Users, l.Readers = nil, []string{"ada"} },
	} {
		for _, fromTheStart := range []bool{true, false} {
			var config linked.Config
			first := newLinkRig(t, func(c *linked.Config) {
				if fromTheStart {
					change(&c.Links[0])
				}
				config = *c
			})
			first.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
				if strings.Contains(r.URL.RawQuery, "uploads") {
					t.Errorf("the bucket was sent %s %s", r.Method, r.URL)
				}
				return false
			})
			second, err := first.startAt(t, config, first.direct.url, change)
			must(t, err)
			first.do("GET /refs", "").is(oldAddressGets)
			second.do("GET /refs", "").is("200")
		}
	}
}

// The server gives each tenant a bucket of that name, and the operator has not counted the move.
func TestAWriteIsNotUndoneByTheRolloutOfAnotherTenantsCredentials(t *testing.T) {
	t.Parallel()
	var config linked.Config
	old := newLinkRig(t, func(c *linked.Config) { config = *c })
	old.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		ofTheTenant := strings.Contains(r.Header.Get("Authorization"), "Credential=tenant/")
		if ofTheTenant {
			refuse(w, http.StatusNotFound, "NoSuchKey")
		}
		return ofTheTenant
	})
	restarted, err := old.startAt(t, config, config.Links[0].Endpoint, func(l *linked.Link) { l.AccessKey = "tenant" })
	must(t, err)
	if old.do("PUT /refs/k", "new").status == 200 && restarted.do("GET /refs/k", "").status == 404 {
		t.Error("the acknowledged write is not in the new tenant's bucket")
	}
}

func TestAnotherSpellingOfAnAddressThatWasLeftDoesNotTakeTheLinkBack(t *testing.T) {
	t.Parallel()
	var config linked.Config
	old := newLinkRig(t, func(c *linked.Config) { config = *c })
	moved, err := old.startAt(t, config, newLinkRig(t).direct.url)
	must(t, err)
	moved.do("PUT /refs/k", "new").is("200")
	outdated, err := old.startAt(t, config, old.direct.url)
	if !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the check of the outdated file says %v", err)
	}
	outdated.do("GET /refs/k", "").is("503 ServiceUnavailable")
	moved.do("GET /refs/k", "").holds("new")
}

// The link was first served under a name, which nobody uses any more, and which has followed the data.
func TestAnAddressThatNowLeadsToTheCopyHidesNoMove(t *testing.T) {
	t.Parallel()
	var config linked.Config
	named := newLinkRig(t, func(c *linked.Config) { config = *c })
	old, err := named.startAt(t, config, named.direct.url)
	must(t, err)
	old.do("PUT /refs/k", "old").is("200")
	copied := newLinkRig(t)
	proxy := proxyTo(t, copied.direct)
	named.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		proxy.ServeHTTP(w, r)
		return true
	})
	moved, err := named.startAt(t, config, copied.direct.url)
	must(t, err)
	moved.do("PUT /refs/k", "new").is("200")
	old.do("PUT /refs/k", "lost").is("503 ServiceUnavailable")

	named.meddle.Store(nil) // the name goes back, and would vouch for the old address
	if _, err := named.startAt(t, config, named.direct.url); !errors.Is(err, object.ErrUnavailable) {
		t.Errorf("the check of the old address says %v", err)
	}
	moved.do("GET /refs/k", "").holds("new")
}
