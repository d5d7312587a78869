package s3api_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/ticket"
)

func TestADateIdentifiesNoLinkedVersionOfItsOwnSecond(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "new").is("200")
	modified, _ := http.ParseTime(c.do("HEAD /refs/k", "").header.Get("Last-Modified"))
	date := func(seconds time.Duration) string { return modified.Add(seconds * time.Second).Format(http.TimeFormat) }
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("If-Modified-Since")+r.Header.Get("If-Unmodified-Since") != "" {
			t.Error("a condition by date was left to the bucket")
		}
		return false
	})
	for _, fresh := range []bool{false, true} {
		c.fresh.Store(fresh)
		for _, line := range []string{"GET /refs/k", "HEAD /refs/k", "GET /refs/k?partNumber=1"} {
			for _, since := range []string{date(0), date(1), date(3600)} {
				if got := c.do(line, "", "If-Modified-Since: "+since); got.status/100 != 2 {
					t.Errorf("%s: got %d", line, got.status)
				}
			}
		}
		c.do("GET /refs/k", "", "If-Unmodified-Since: "+date(1)).is("501 NotImplemented")
		c.do("GET /refs/k", "", "If-Unmodified-Since: "+date(-1)).is("412 PreconditionFailed")
		c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k", "X-Amz-Copy-Source-If-Modified-Since: "+date(0)).is("200")
	}
}

func TestACopyHasTheTagsOfTheVersionWhoseBytesItHas(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "same", "X-Amz-Meta-State: draft", "X-Amz-Tagging: state=draft").is("200")
	replace := sync.OnceFunc(func() {
		c.direct.do("PUT /refs/k", "same", "X-Amz-Meta-State: final", "X-Amz-Tagging: state=final").is("200")
	})
	seen := c.direct.do("HEAD /refs/k", "").header
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("tagging") {
			replace()
			return false
		}
		now := c.direct.do("GET /refs/k", "") // as memory would, it serves the bytes under the marks that they had
		maps.Copy(w.Header(), now.header)
		w.Header().Set("Last-Modified", seen.Get("Last-Modified"))
		io.WriteString(w, now.body)
		return true
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("GET /bkt/copy?tagging", "").says("Value: " + c.do("HEAD /bkt/copy", "").header.Get("X-Amz-Meta-State"))
}

// breakFirstGet has the bucket's connection end after so many bytes of the next GET of an object.
func (rig *linkRig) breakFirstGet(after int) {
	var broken atomic.Bool
	rig.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || broken.Swap(true) {
			return false
		}
		whole := rig.direct.do("GET "+r.URL.Path, "")
		maps.Copy(w.Header(), whole.header)
		io.WriteString(w, whole.body[:after])
		_ = http.NewResponseController(w).Flush()
		rig.fresh.Store(false)
		return true
	})
}

func TestAReadOfAYoungObjectOutlivesItsConnectionToTheBucket(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	body := strings.Repeat("0123456789", 10_000)
	c.direct.do("PUT /refs/k", body).is("200")
	for _, after := range []int{0, 50_001} {
		c.fresh.Store(true)
		c.breakFirstGet(after)
		c.do("GET /refs/k", "").is("200").holds(body)
		c.fresh.Store(true)
		c.breakFirstGet(after)
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200").says("ETag: " + etagOf(body))
	}
}

func TestAReadThatIsPassedOnGivesAnAgentATicketForItsBytes(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	s := newSite(t)
	s.tier.Tier = linkedTier{s.tier.Tier, rig.links, &rig.guessed}
	c := s.gateway(func(c *s3api.Config) {
		c.Linked = rig.links
		c.Agents = s3api.AgentConfig{Tickets: ticket.Sealer{Secret: "secret"}, Status: func() protocol.Status { return protocol.Status{} }}
	})
	body := strings.Repeat("0123456789", 10_000)
	rig.direct.do("PUT /refs/k", body).is("200")
	for line, first := range map[string]int{"GET /refs/k?partNumber=1": 0, "GET /refs/k": 3} {
		headers := []string{protocol.HolderHeader + ": ada", protocol.BlockHeader + ": 0"}
		if first > 0 {
			headers = append(headers, fmt.Sprintf("Range: bytes=%d-", first))
		}
		rig.fresh.Store(true)
		issued := c.do(line, "", headers...).holds(body[first:]).header.Get(protocol.TicketHeader)
		rig.fresh.Store(false)
		c.do("POST "+protocol.ResumePath, issued, protocol.OffsetHeader+": 4").is("200").holds(body[first+4:])
	}
}

func TestAnObjectWithoutAnETagIsPassedOn(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		io.WriteString(w, "reads")
		return true
	})
	c.do("HEAD /refs/k", "").is("200").has("ETag: ")
	c.do("GET /refs/k", "").holds("reads")
	c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").says("ETag: " + etagOf("reads"))
}

func TestAVersionThatIsDatedAnewWhenItIsReplacedIsStillRead(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var replaced atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		version, date := "new", "Tue, 02 Jan 2024 00:00:00 GMT"
		if r.URL.Query().Get("versionId") == "old" {
			version = "old"
		} else if !replaced.Swap(true) {
			version, date = "old", "Mon, 01 Jan 2024 00:00:00 GMT"
		}
		maps.Copy(w.Header(), http.Header{"Etag": {etagOf(version)}, "X-Amz-Version-Id": {version}, "Last-Modified": {date}})
		io.WriteString(w, version)
		return true
	})
	c.do("GET /refs/k", "").holds("old")
}

func TestWarmingGoesOnAfterAPageThatYieldsNothing(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "x").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		if !query.Has("list-type") || query.Has("start-after") {
			return false
		}
		page := "<NextContinuationToken>a</NextContinuationToken>"
		if query.Get("continuation-token") == "a" {
			page = "<Contents><Key>deleted</Key></Contents>"
		}
		io.WriteString(w, "<ListBucketResult><IsTruncated>true</IsTruncated>"+page+"</ListBucketResult>")
		return true
	})
	page, err := c.links.Find("refs").Versions(t.Context(), object.Query{Limit: 10})
	if err != nil || len(page.Items) != 1 {
		t.Errorf("got %d objects, and %v", len(page.Items), err)
	}
}

func TestATicketEndsWithItsUsersPlaceInTheLink(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	rig.direct.do("PUT /refs/k", strings.Repeat("x", 100_000)).is("200")
	with := func(links *linkRig) client {
		return rig.site.gateway(servesAgents, func(c *s3api.Config) { c.Linked = links.links })
	}
	issued := with(rig).as("bob").do("GET /refs/k", "", protocol.HolderHeader+": ada").is("200").header.Get(protocol.TicketHeader)
	with(rig).do("POST "+protocol.ResumePath, issued, fromTheStart).is("200")
	withoutBob := newLinkRig(t, func(c *linked.Config) { c.Links[0].Readers = nil })
	with(withoutBob).do("POST "+protocol.ResumePath, issued, fromTheStart).is("403 AccessDenied")
	rig.site.gateway(servesAgents).do("POST "+protocol.RenewPath, issued).is("503 ServiceUnavailable")
}

func TestATicketIsNotHonouredByALinkOfTheSameNameToAnotherServer(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	rig.direct.do("PUT /refs/k", strings.Repeat("x", 100_000)).is("200")
	issuer := rig.site.gateway(servesAgents, func(c *s3api.Config) { c.Linked = rig.links })
	issued := issuer.as("bob").do("GET /refs/k", "", protocol.HolderHeader+": ada").is("200").header.Get(protocol.TicketHeader)
	elsewhere := rig.site.gateway(servesAgents, func(c *s3api.Config) { c.Linked = newLinkRig(t).links })
	elsewhere.do("POST "+protocol.RenewPath, issued).is("503 ServiceUnavailable")
}

func TestTheConditionsOfALinkedGetObjectAttributesAreJudgedThoughTheServerIgnoresThem(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "text").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("attributes") {
			w.Header().Set("Last-Modified", c.direct.do("HEAD /refs/k", "").header.Get("Last-Modified"))
			w.Header().Set("Date", time.Now().Add(5*time.Second).UTC().Format(http.TimeFormat))
			io.WriteString(w, "<GetObjectAttributesResponse><ObjectSize>4</ObjectSize></GetObjectAttributesResponse>")
		}
		return r.URL.Query().Has("attributes")
	})
	for condition, want := range map[string]string{
		"If-Match: " + etagOf("text"): "200", "If-Match: " + etagOf("other"): "412 PreconditionFailed", "If-None-Match: " + etagOf("text"): "304",
	} {
		c.do("GET /refs/k?attributes", "", "X-Amz-Object-Attributes: ObjectSize", condition).is(want)
	}
}
