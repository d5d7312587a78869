package s3api_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mayfly/internal/linked"
	"mayfly/internal/store"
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
	short, long := strings.Repeat("0123456789", 1000), strings.Repeat("0123456789", 1_100_000)
	for _, c := range []struct{ body, asked, gives, trips string }{
		{short, "", short, "GET"},
		{long, "bytes=3-5", "345", "GET"},
		{long, "bytes=-2", "89", "GET"},
		{long, "", long, "GET GET"}, // the first stands for the lookup
		{short, "bytes=3-", short[3:], "GET"},
		{long, "bytes=3-10999999", long[3:], "HEAD GET"},
	} {
		rig := newLinkRig(t)
		rig.direct.do("PUT /refs/k", c.body, "X-Amz-Checksum-Crc32: "+crc32Of(c.body)).is("200")
		trips := rig.trips()
		rig.do("GET /refs/k", "", "Range: "+c.asked).holds(c.gives).has("x-amz-checksum-crc32: ")
		// A long body takes further requests, and on a slow machine a look for its replacement.
		if got := trips(); got != c.trips && !(len(c.gives) > len(short) && strings.HasPrefix(got, c.trips)) {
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

func TestEveryReadOfAnAbsentLinkedKeyMakesOneTrip(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	trips := rig.trips()
	for range 3 {
		rig.do("GET /refs/k", "").is("404 NoSuchKey")
	}
	if got := trips(); got != "GET GET GET" {
		t.Errorf("the bucket got %s", got)
	}
}

// It has the process to itself, since it handles 34 MB several times.
func TestTheDataPathOvertakesAnOpenRangeOnlyOfTheVersionThatIsBeingSent(t *testing.T) {
	const lead = 3 + 24<<20
	rig := newLinkRig(t, withoutScratchDisk)
	old, replacement := strings.Repeat("0123456789", 3_400_000), strings.Repeat("abcdefghij", 3_400_000)
	rig.direct.do("PUT /refs/k", old).is("200")
	rig.do("HEAD /refs/k", "").is("200")
	var opened atomic.Int64
	rig.site.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) {
		opened.Add(1) // memory has a little of the old version, and then that is replaced
		return lostStream{io.NopCloser(strings.NewReader(old[lead:][:1000])), func() { rig.direct.do("PUT /refs/k", replacement).is("200") }}, nil
	})))
	rig.do("GET /refs/k", "", "Range: bytes=3-").is("206").holds(old[3:])
	rig.do("GET /refs/k", "", "Range: bytes=3-").is("206").holds(replacement[3:])
	if opened.Load() != 1 {
		t.Errorf("the data path was asked %d times", opened.Load())
	}
}

// A range that does not apply is asked for again without it, while the first request's twin may still be on its way.
func TestReadsThatAreSentTwiceGetTheSameAnswers(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t, func(c *linked.Config) { c.Twins = 16 })
	rig.direct.do("PUT /refs/k", "bytes").is("200")
	var requests atomic.Int64
	rig.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		fails := r.Header.Get("Range") != "" && requests.Add(1) == 1
		if fails {
			refuse(w, http.StatusInternalServerError, "InternalError")
		}
		return fails
	})
	rig.do("GET /refs/k", "", "Range: bytes=9-10").is("416 InvalidRange")
	rig.do("GET /refs/k", "", "Range: bytes=1-2").is("206").holds("yt")
	rig.do("GET /refs/k", "").holds("bytes")
	rig.do("HEAD /refs/k", "").has("ETag: " + etagOf("bytes"))
	rig.do("GET /refs/absent", "").is("404 NoSuchKey")
}
