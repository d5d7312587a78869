package s3api_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/s3api/uploadnotes"
)

func (p partCopy) id() string { return strings.TrimPrefix(p.upload, p.target+"?uploadId=") }

// notes counts the catalog's notes about linked buckets.
func (s *site) notes() int {
	pairs, _, err := s.kv.Scan(s.t.Context(), catalog.Query{Range: catalog.Range{From: "m", To: "n"}, Limit: 1000})
	must(s.t, err)
	return len(pairs)
}

func TestARefusedPartLeavesNoNoteAndSpoilsNoUploadOfAnotherKey(t *testing.T) {
	t.Parallel()
	for _, mayListParts := range []bool{true, false} {
		c := newLinkRig(t)
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			denied := !mayListParts && r.Method == http.MethodGet && r.URL.Query().Has("uploadId")
			if denied {
				w.WriteHeader(http.StatusForbidden)
				fmt.Fprint(w, "<Error><Code>AccessDenied</Code></Error>")
			}
			return denied
		})
		c.do("PUT /refs/mine", "mine").is("200")
		victim := c.beginCopy("/refs/theirs")
		c.do("PUT "+victim.upload+"&partNumber=1", "result").is("200")
		before := c.site.notes()
		for _, id := range []string{victim.id(), "made-up"} {
			for _, target := range []string{"/refs/mine", "/refs/other"} {
				if got := (partCopy{c.client, target, target + "?uploadId=" + id}).copyRange(1, "/refs/mine", 0, 2); got.status/100 != 4 {
					t.Errorf("%s got %d", got.asked, got.status)
				}
			}
		}
		victim.complete("result").is("200")

		own := c.beginCopy("/refs/mine")
		own.copyRange(1, "/refs/mine", 0, 4).is("200")
		own.complete("mine").is("200")
		if left := c.site.notes() - before; left != 0 {
			t.Errorf("%d notes are left", left)
		}
	}
}

func TestALinkedUploadThatTheEarlierReleaseBeganIsJudgedByItsNotes(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	etag := strings.Trim(etagOf("old"), `"`)
	beginEarlier := func(key string, notes map[string]string) partCopy {
		p := c.direct.beginCopy(key)
		p.client = c.client
		for name, text := range notes {
			must(t, c.site.store.SetLinkedSource(t.Context(), "refs/"+p.id()+name, text))
		}
		return p
	}

	c.do("PUT /refs/begun", "old").is("200")
	p := beginEarlier("/refs/begun", map[string]string{"/start": etag})
	p.copyRange(1, "/refs/begun", 0, 3).is("200")
	p.complete("old").is("200")

	c.do("PUT /refs/copied", "new").is("200")
	p = beginEarlier("/refs/copied", map[string]string{"/start": etag, "": etag})
	c.direct.do("PUT "+p.upload+"&partNumber=1", "old").is("200")
	p.complete("old").is("412 ConditionalRequestConflict")

	// The earlier release has copied three parts, and noted the outer two. Only those are copied again.
	old := object.Version{Key: "copied", Size: 3, Digest: object.Digest{ETag: etag}}
	ranges, err := json.Marshal(map[int]object.CopiedRange{1: object.NewCopiedRange("refs", old, 0, 1, false), 3: object.NewCopiedRange("refs", old, 2, 1, false)})
	must(t, err)
	p = beginEarlier("/refs/joined", map[string]string{"/ranges": string(ranges)})
	c.direct.do("PUT "+p.upload+"&partNumber=2", "l").is("200")
	p.copyRange(1, "/refs/copied", 0, 1).is("200")
	p.copyRange(3, "/refs/copied", 2, 1).is("200")
	p.complete("n", "l", "w").is("412 ConditionalRequestConflict")
}

func TestAPartThatTheEarlierReleaseCopiedFromItsOwnKeyCountsBesideOneThatWasReplaced(t *testing.T) {
	t.Parallel()
	for _, earlierFirst := range []bool{true, false} {
		c := newLinkRig(t)
		c.do("PUT /refs/k", "old").is("200")
		p := c.beginCopy("/refs/k")
		steps := []func(){
			func() { p.copyRange(2, "/refs/k", 0, 3, "X-Amz-Copy-Source-If-Match: "+etagOf("old")).is("200") },
			func() { // as the earlier release copies
				must(t, c.site.store.SetLinkedSource(t.Context(), "refs/"+p.id(), strings.Trim(etagOf("old"), `"`)))
				c.direct.do("PUT "+p.upload+"&partNumber=1", "old").is("200")
			},
		}
		if earlierFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
		}
		c.do("PUT /refs/k", "new").is("200")
		p.complete("old").is("412 ConditionalRequestConflict")
		c.do("GET /refs/k", "").holds("new")
	}
}

func TestAPartThatWasSentBeforeACopyOfItsOwnKeyIsNotTakenForOne(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "old").is("200")
	p := c.beginCopy("/refs/k")
	c.do("PUT "+p.upload+"&partNumber=1", "sent").is("200")
	p.copyRange(2, "/refs/k", 0, 3).is("200")
	c.do("PUT /refs/k", "new").is("200")
	p.complete("sent").is("200")
}

func TestAnUploadThatEndsAtItsBucketLeavesNoNote(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "old").is("200")
	open := c.beginCopy("/refs/k")
	open.copyRange(1, "/refs/k", 0, 3).is("200")
	before := c.site.notes()
	c.direct.do("DELETE "+c.beginCopy("/refs/k").upload, "").is("204")
	for _, target := range []string{"/refs/k", "/refs/a%20%22new%22%20key"} {
		p := c.beginCopy(target)
		p.copyRange(1, "/refs/k", 0, 2).is("200")
		c.direct.do("DELETE "+p.upload, "").is("204")
	}
	sweeper := uploadnotes.Sweeper{Catalog: catalog.New(c.site.kv), Store: c.site.store, Links: c.links}
	for _, want := range []int{c.site.notes(), before} {
		must(t, sweeper.Pass(t.Context()))
		if got := c.site.notes(); got != want {
			t.Errorf("%d notes are left, and not %d", got, want)
		}
	}
	c.do("PUT /refs/k", "new").is("200")
	open.complete("old").is("412 ConditionalRequestConflict")
}

func TestARepeatedCompleteDoesNotDenyItsOwnEffect(t *testing.T) {
	t.Parallel()
	for _, namesID := range []bool{false, true} {
		c := newLinkRig(t)
		var condition []string
		if id := c.do("PUT /refs/log", "old", askID).id(); namesID {
			condition = []string{"If-Match: " + id}
		}
		p := c.beginCopy("/refs/log")
		p.copyRange(1, "/refs/log", 0, 3).is("200")
		deliver := c.holdBack(http.MethodPost)
		c.do("POST "+p.upload, onePart(etagOf("old")), condition...).is("503 ServiceUnavailable")
		if status := deliver(); status != http.StatusOK {
			t.Fatalf("the first Complete got %d", status)
		}
		c.locks.lapse()
		if got := c.do("POST "+p.upload, onePart(etagOf("old")), condition...); got.status != http.StatusOK {
			got.is("404 NoSuchUpload")
		}
	}
}
