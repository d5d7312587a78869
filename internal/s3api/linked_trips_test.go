package s3api_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"mayfly/internal/linked"
	"mayfly/internal/stripe"
)

// trips returns a function that says which requests the bucket has had for the key k since the last call.
func (rig *linkRig) trips() func() string {
	var mu sync.Mutex
	var methods []string
	rig.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if strings.HasSuffix(r.URL.Path, "/k") {
			methods = append(methods, r.Method)
		}
		return false
	})
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		defer func() { methods = nil }()
		return strings.Join(methods, " ")
	}
}

func TestTheFirstReadOfALinkedKeyMakesNoHEAD(t *testing.T) {
	t.Parallel()
	short, long := strings.Repeat("0123456789", 1000), strings.Repeat("0123456789", 220_000)
	for _, c := range []struct{ body, asked, gives, trips string }{
		{short, "", short, "GET"},
		{long, "bytes=3-5", "345", "GET"},
		{long, "bytes=-2", "89", "GET"},
		{long, "", long, "GET GET"}, // the first stands for the lookup
		{long, "bytes=3-", long[3:], "HEAD GET"},
	} {
		rig := newLinkRig(t)
		rig.direct.do("PUT /refs/k", c.body, "X-Amz-Checksum-Crc32: "+crc32Of(c.body)).is("200")
		trips := rig.trips()
		rig.do("GET /refs/k", "", "Range: "+c.asked).holds(c.gives).has("x-amz-checksum-crc32: ")
		if got := trips(); got != c.trips {
			t.Errorf("%q of %d bytes sent the bucket %s", c.asked, len(c.body), got)
		}
	}
}

func TestTheBytesOfAKeyThatAnyGatewayHasSeenAreFetchedBesideItsHEAD(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	rig.direct.do("PUT /refs/k", "old bytes").is("200")
	rig.do("HEAD /refs/k", "").is("200")
	rig.direct.do("PUT /refs/k", "new bytes").is("200")
	rig.do("GET /refs/k", "", "Range: bytes=0-2").holds("new")
	if guessed := rig.guessed.Load(); guessed != 3 {
		t.Errorf("%d bytes were fetched on a guess", guessed)
	}

	warned := newLinkRig(t, func(c *linked.Config) {
		c.AskOthers = func(context.Context, stripe.ContentID) string {
			return `{"Bucket":"refs","Key":"k","Size":9,"Shape":{"Data":1,"Rows":1}}`
		}
	})
	warned.direct.do("PUT /refs/k", "its bytes").is("200")
	trips := warned.trips()
	warned.do("GET /refs/k", "").holds("its bytes")
	if got, guessed := trips(), warned.guessed.Load(); got != "HEAD GET" || guessed != 9 {
		t.Errorf("the bucket got %s, and %d bytes were fetched on a guess", got, guessed)
	}
}
