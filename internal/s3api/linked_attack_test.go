package s3api_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// A linked bucket does not say whether it had two versions in one second.
func TestADateInIfRangeIdentifiesNoLinkedVersion(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "whole").is("200")
	seen := c.do("HEAD /refs/k", "").header
	c.do("GET /refs/k", "", "Range: bytes=2-", "If-Range: "+seen.Get("Last-Modified")).is("200").holds("whole")
	c.do("GET /refs/k", "", "Range: bytes=2-", "If-Range: "+seen.Get("ETag")).is("206").holds("ole")
}

// versitygw, for one, takes "/fixed/k" and "a/../fixed/k" for "fixed/k".
func TestNoSpellingOfAKeyLeavesItsBucketOrReachesAnImmutableObject(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "new").is("200")
	before := c.requests.Load()
	for _, key := range []string{"/fixed/k", "./fixed/k", "a/../fixed/k", "a/%2E%2E/fixed/k"} {
		c.do("PUT /refs/"+key, "new").is("403 AccessDenied")
		c.do("POST /refs?delete", "<Delete><Object><Key>"+strings.ReplaceAll(key, "%2E", ".")+"</Key></Object></Delete>").says("Code: AccessDenied")
	}
	for _, key := range []string{"../other/k", "a/../../other/k", "%2E%2E%2Fother/k", "/../other/k", "..", ".", "/", "a/.."} {
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			c.do(method+" /refs/"+key, "").is("403 AccessDenied")
		}
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/"+key).is("403 AccessDenied")
	}
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d requests reached the bucket", n)
	}

	for _, body := range []string{"old", "newer"} {
		c.direct.do("PUT /refs/fixed/../loose", body).is("200")
		c.do("HEAD /refs/fixed/../loose", "").has("ETag: " + etagOf(body))
	}
}

// A server that takes an empty id for none would delete or send the object, and a policy may allow neither.
func TestAnEmptyUploadIDIsNotPassedOn(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	before := c.requests.Load()
	c.do("DELETE /refs/k?uploadId=", "").is("404 NoSuchUpload")
	c.do("GET /refs/k?uploadId", "").is("404 NoSuchUpload")
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d requests reached the bucket", n)
	}
}

func TestALinkOpensOnlyIfItsBucketSaysThatItLacksTheStoresID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newUnvettedLinkRig(t)
		for code, status := range map[string]int{"AccessDenied": http.StatusForbidden, "NoSuchBucket": http.StatusNotFound} {
			c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
				w.WriteHeader(status)
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
				return true
			})
			if c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID") == nil {
				t.Fatalf("the link was opened after %s", code)
			}
		}
	})
}

func TestABatchOfDeletesStopsOnceItIsNoLongerWanted(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	revoke := sync.OnceFunc(func() { c.reload(`[{"name": "bob", "access_key": "bob", "secret_key": "bob-secret"}]`) })
	var deletes atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			deletes.Add(1)
			revoke()
		}
		w.Header().Set("ETag", `"1"`)
		w.WriteHeader(http.StatusNoContent)
		return true
	})
	c.do("POST /refs?delete", "<Delete>"+strings.Repeat("<Object><Key>k</Key></Object>", 200)+"</Delete>").is("503 ServiceUnavailable")
	if n := deletes.Load(); n == 0 || n > 32 {
		t.Errorf("%d deletes were sent", n)
	}
}

// versitygw ignores encoding-type.
func TestWarmingFindsKeysThatAListingDoesNotEncode(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/a%2Bb", "x").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("list-type") {
			io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a+b</Key></Contents></ListBucketResult>")
		}
		return r.URL.Query().Has("list-type")
	})
	page, err := c.links.Find("refs").Versions(t.Context(), object.Query{Limit: 10})
	if err != nil || len(page.Items) != 1 {
		t.Errorf("got %d objects, and %v", len(page.Items), err)
	}
}

func TestAVersionedLinkedBucketLetsAReadFinishAfterAnOverwrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var replaced atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // the key is overwritten just after the first HEAD
		version := "new"
		if !replaced.Swap(true) || r.URL.Query().Get("versionId") == "old" {
			version = "old"
		}
		w.Header().Set("ETag", etagOf(version))
		w.Header().Set("X-Amz-Version-Id", version)
		io.WriteString(w, version)
		return true
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200")
	c.do("GET /bkt/copy", "").holds("old")
}

func TestAnAbandonedChangeIsNotSentEvenAfterItWasVouchedFor(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "later").is("200")
	for method, text := range map[string]string{http.MethodDelete: "", http.MethodPut: strings.Repeat("x", 200_000)} {
		var left atomic.Bool // the client leaves just after it has been seen to wait
		request := linked.Request{Method: method, Key: "k"}
		body := linked.Body{Reader: strings.NewReader(text), Size: int64(len(text)),
			Vouch: func() (string, error) { return "", nil }, Digest: func() string { return "" }}
		client := linked.Client{Abandoned: left.Load, Waiting: func() error { return nil }, Record: func([]string) error { return nil }, Admit: func() error { return nil }, Check: func() error {
			left.Store(true)
			return nil
		}}
		if _, err := c.links.Find("refs").Change(t.Context(), request, body, client); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("%s: got %v", method, err)
		}
		c.do("GET /refs/k", "").holds("later")
	}
}

func TestRequestsThatArePassedOnAreBoundedByTheMemoryLimit(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	c := newSite(t).gateway(func(c *s3api.Config) {
		c.Linked = rig.links
		c.MemoryLimit = 1 << 20 // one place
	})
	rig.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			c.do("GET /refs", "").is("503 SlowDown")
		}
		return false
	})
	c.do("PUT /refs/k", "x").is("200")
}

// The whole body fits in the gateway's socket, and waits there as it would behind a cut.
func TestAChangeThatWasGivenUpIsNotDeliveredLaterByTheKernel(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	givenUp, received := make(chan struct{}), make(chan error)
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodHead && r.URL.Path == "/refs/k" { // the cut begins after the look at the key
			return false
		}
		<-givenUp
		if r.Method == http.MethodPut { // the gateway's HEADs hang too, but have no body
			_, err := io.Copy(io.Discard, r.Body)
			received <- err
		}
		return true
	})
	c.do("PUT /refs/k", strings.Repeat("x", 500_000)).is("503 ServiceUnavailable")
	close(givenUp)
	if <-received == nil {
		t.Error("the bucket got the whole body after the client had been answered with an error")
	}
}

func TestCopyingALinkedObjectOntoItselfUndoesNoWrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	inPlace := []string{"X-Amz-Copy-Source: /refs/k", "X-Amz-Metadata-Directive: REPLACE"}
	c.direct.do("PUT /refs/k", "old").is("200")
	c.do("PUT /refs/k", "", inPlace...).is("200")
	c.do("PUT /refs/k", "", append(inPlace, "If-Match: "+etagOf("other"))...).is("412 PreconditionFailed")
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			c.direct.do("PUT /refs/k", "new").is("200")
		}
		return false
	})
	c.do("PUT /refs/k", "", inPlace...).is("200").says("ETag: " + etagOf("new"))
	c.direct.do("GET /refs/k", "").holds("new")
}

func TestACopyWhoseLinkedSourceIsReplacedStartsAgain(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for to, owner := range map[string]client{"/refs/to": c.direct, "/bkt/to": c.client} {
		c.direct.do("PUT /refs/k", "old").is("200")
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Header.Get("If-Match") == etagOf("old") {
				c.direct.do("PUT /refs/k", "new").is("200")
			}
			return false
		})
		c.do("PUT "+to, "", "X-Amz-Copy-Source: /refs/k").is("200")
		owner.do("GET "+to, "").holds("new")
	}
}

// On Linux, `a\b` is one folder, and so a single ".." leaves it.
func TestABackslashHidesNoWayOutOfALinkedFolder(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, key := range []string{"a%5Cb/../../other/k", "a%5Cb/../fixed/k", "a%5Cb/../.sgwtmp/k", "a%5Cb/..", "./fixed/a%5C..%5C..%5Ck"} {
		c.do("PUT /refs/"+key, "x").is("403 AccessDenied")
		c.do("GET /refs/"+key, "").is("403 AccessDenied")
		c.do("GET /refs?prefix="+key+"/", "").is("403 AccessDenied")
	}
	c.do("PUT /refs/a%5Cb..c", "x").is("200")
}

// versitygw drops the slash at the end of a key whose tags are asked for.
func TestASlashAtTheEndOfALinkedKeyPassesNoPolicyOnTags(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	ada := newSite(t).gateway(issuesKeys, func(c *s3api.Config) { c.Linked = rig.links })
	c := ada.assume(allowing(`"s3:*"`, `"arn:aws:s3:::refs/run/*"`))
	c.do("PUT /refs/run/", "").is("200")
	for _, method := range []string{"GET", "PUT", "DELETE"} {
		c.do(method+" /refs/run/?tagging", "").is("403 AccessDenied")
	}
	c.do("PUT /refs/run/a/", "").is("200")
	c.do("GET /refs/run/a/?tagging", "").is("200")
}
