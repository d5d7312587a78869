package s3api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/linked"
	"mayfly/internal/s3api"
)

func (rig *linkRig) beginWithAPart() (upload string) {
	upload = "/refs/k?uploadId=" + rig.do("POST /refs/k?uploads", "").all("UploadId")
	rig.do("PUT "+upload+"&partNumber=1", "part").is("200")
	return upload
}

// loseComplete has a Complete of "refs/k" fail, and outlast its lock. finish is when the bucket ends its work.
func (rig *linkRig) loseComplete() (upload string, finish func() int) {
	upload = rig.beginWithAPart()
	finish = rig.holdBack(http.MethodPost)
	rig.do("POST "+upload, onePart(etagOf("part"))).is("503 ServiceUnavailable")
	rig.locks.lapse()
	return upload, finish
}

func TestACompleteThatOutlastsItsLockRevivesNoDeletedKey(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(c *linkRig, upload string){
		"alone": func(c *linkRig, _ string) { c.do("DELETE /refs/k", "").is("204") },
		"in a batch": func(c *linkRig, _ string) {
			c.do("POST /refs?delete", "<Delete><Object><Key>k</Key></Object></Delete>").is("200")
		},
		"after a write": func(c *linkRig, _ string) {
			c.do("PUT /refs/k", "later").is("200")
			c.do("DELETE /refs/k", "").is("204")
		},
		"after a refused repeat": func(c *linkRig, upload string) {
			c.do("POST "+upload, onePart(etagOf("another"))).is("400 InvalidPart")
			c.do("DELETE /refs/k", "").is("204")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLinkRig(t)
			upload, finish := c.loseComplete()
			remove(c, upload)
			finish()
			c.direct.do("HEAD /refs/k", "").is("404")
		})
	}
}

func TestACompleteThatOutlastsItsLockUndoesNoChangeThatKeepsTheETag(t *testing.T) {
	t.Parallel()
	for line, body := range map[string]string{
		"PUT /refs/k":         "old",
		"PUT /refs/k?tagging": "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>",
	} {
		c := newLinkRig(t)
		c.do("PUT /refs/k", "old").is("200")
		_, finish := c.loseComplete()
		c.do(line, body).is("200")
		finish()
		c.direct.do("GET /refs/k", "").holds("old")
	}
}

func TestAFailedCompleteCanBeRepeatedAfterAnotherWrite(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	upload, _ := c.loseComplete()
	c.do("PUT /refs/k", "later").is("200")
	c.do("POST "+upload, onePart(etagOf("part"))).is("200")
	c.direct.do("GET /refs/k", "").holds("part")
	if note, err := c.site.store.LinkedSource(t.Context(), "completing\x00refs/k"); note != "" || err != nil {
		t.Errorf("the note %q is left, or %v", note, err)
	}
}

func TestARefusedChangeLeavesTheUploadOfAFailedComplete(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))).is("200")
	upload, _ := c.loseComplete()
	c.do("POST /refs/k?uploadId=madeup", onePart(etagOf("part"))).is("404 NoSuchUpload")
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part")), "If-None-Match: *").is("412 PreconditionFailed")
	c.do("POST "+upload, onePart(etagOf("part"))).is("200")

	c.do("PUT /refs/k", "old").is("200")
	upload, _ = c.loseComplete()
	c.do("PUT /refs/k", "old", "If-None-Match: *").is("412 PreconditionFailed")
	c.do("PUT /refs/k", "old", "If-Match: "+etagOf("other")).is("412 PreconditionFailed")
	c.do("POST "+upload, onePart(etagOf("part"))).is("200")

	c.do("DELETE /refs/k", "").is("204")
	upload, _ = c.loseComplete()
	c.do("PUT /refs/k", "later").is("200")
	c.do("DELETE /refs/k", "", "If-Match: "+etagOf("other")).is("412 PreconditionFailed")
	c.do("POST "+upload, onePart(etagOf("part"))).is("200")
}

func TestACompleteWithAWrongPartLeavesTheUploadOfAFailedComplete(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))).is("200")
	_, finish := c.loseComplete()
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("another"))).is("400 InvalidPart")
	if status := finish(); status != http.StatusOK {
		t.Errorf("the first Complete got %d", status)
	}
}

const oneTag = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"

// besideALostComplete runs a test for each kind of change that leaves the condition of a lost Complete true.
func besideALostComplete(t *testing.T, test func(t *testing.T, c *linkRig, change func() answer, finish func() int)) {
	put := func(c *linkRig) answer { return c.do("PUT /refs/k", "old") }
	upload := func(c *linkRig) answer { return c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))) }
	tag := func(c *linkRig) answer { return c.do("PUT /refs/k?tagging", oneTag) }
	for name, story := range map[string]struct{ before, between, change func(*linkRig) answer }{
		"the same bytes":        {before: put, change: put},
		"the same parts":        {before: upload, change: upload},
		"tags":                  {before: put, change: tag},
		"tags of the same ETag": {before: upload, change: tag},
		"a delete":              {between: put, change: func(c *linkRig) answer { return c.do("DELETE /refs/k", "") }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLinkRig(t)
			if story.before != nil {
				story.before(c).is("200")
			}
			_, finish := c.loseComplete()
			if story.between != nil {
				story.between(c).is("200")
			}
			test(t, c, func() answer { return story.change(c) }, finish)
		})
	}
}

// isOvertaken reports whether t is the story in which a write has broken the lost Complete's condition.
func isOvertaken(t *testing.T) bool { return strings.HasSuffix(t.Name(), "/a_delete") }

func isAbort(r *http.Request) bool {
	return r.Method == http.MethodDelete && r.URL.Query().Has("uploadId")
}

// denyChanges is a policy that lets uploads be begun and aborted, and no key be changed.
func denyChanges(w http.ResponseWriter, r *http.Request) bool {
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	denied := !reads && !isAbort(r) && !r.URL.Query().Has("uploads") && !r.URL.Query().Has("partNumber")
	if denied {
		refuse(w, http.StatusForbidden, "AccessDenied")
	}
	return denied
}

func TestAChangeThatOnlyTheBucketKnowsToRefuseLeavesTheUploadOfAFailedComplete(t *testing.T) {
	t.Parallel()
	besideALostComplete(t, func(t *testing.T, c *linkRig, change func() answer, finish func() int) {
		c.onRequest(denyChanges)
		lost := c.direct.do("GET /refs?uploads", "").all("UploadId")
		change().is("403 AccessDenied")
		c.direct.do("GET /refs/k?uploadId="+lost, "").is("200").says("PartNumber: 1")
	})
}

func TestARefusedChangeLeavesTheUploadOfAFailedCompleteWhoseKeyHasChanged(t *testing.T) {
	t.Parallel()
	put := func(c *linkRig) answer { return c.do("PUT /refs/k", "old", "X-Amz-Checksum-Crc32: "+crc32Of("old")) }
	large := func(c *linkRig) answer { return c.do("PUT /refs/k", strings.Repeat("old", 1<<20)) }
	upload := func(c *linkRig) answer { return c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))) }
	for name, change := range map[string]func(*linkRig) answer{"the same bytes": put, "many bytes": large, "the same parts": upload} {
		for between, status := range map[string]string{"PUT": "200", "DELETE": "204"} {
			t.Run(name+" after a "+between, func(t *testing.T) {
				c := newLinkRig(t)
				change(c).is("200")
				lost, finish := c.loseComplete()
				etag := c.do(between+" /refs/k", "").is(status).header.Get("ETag")
				c.onRequest(denyChanges)
				change(c).is("403 AccessDenied")
				c.direct.do("GET "+lost, "").is("200").says("PartNumber: 1")

				c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
					if isAbort(r) && c.direct.do("GET "+lost, "").status == http.StatusOK && c.direct.do("HEAD /refs/k", "").header.Get("ETag") != etag {
						t.Error("the key was changed before the abort")
					}
					return false
				})
				change(c).is("200")
				if status := finish(); status != http.StatusNotFound {
					t.Errorf("the late Complete got %d", status)
				}
			})
		}
	}
}

func TestACompleteOfWrongOrOtherPartsLeavesTheUploadOfAFailedCompleteWhoseKeyHasChanged(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))).is("200")
	lost, _ := c.loseComplete()
	c.do("PUT /refs/k", "later").is("200")
	other := c.beginCopy("/refs/k")
	c.do("PUT "+other.upload+"&partNumber=1", "other").is("200")
	c.do("POST "+other.upload, "<Comp").is("400 MalformedXML")
	other.complete("part").is("400 InvalidPart")
	other.complete("never sent").is("400 InvalidPart")
	other.complete("other").is("200")
	c.do("POST "+lost, onePart(etagOf("part"))).is("200")
}

func TestAFailedChangeLetsNoFailedCompleteUndoTheWriteBetweenThem(t *testing.T) {
	t.Parallel()
	put := func(c *linkRig) answer { return c.do("PUT /refs/k", "old") }
	upload := func(c *linkRig) answer { return c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))) }
	remove := func(c *linkRig) answer { return c.do("DELETE /refs/k", "") }
	for name, change := range map[string]func(*linkRig) answer{"the same bytes": put, "the same parts": upload, "a delete": remove} {
		t.Run(name, func(t *testing.T) {
			c := newLinkRig(t)
			if status := change(c).status; status/100 != 2 {
				t.Fatalf("the first change got %d", status)
			}
			_, finish := c.loseComplete()
			c.do("PUT /refs/k", "acknowledged").is("200")
			c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
				if isAbort(r) {
					refuse(w, http.StatusForbidden, "AccessDenied")
				}
				return isAbort(r)
			})
			change(c).is("503 ServiceUnavailable")
			if status := finish(); status != http.StatusPreconditionFailed {
				t.Errorf("the late Complete got %d", status)
			}
			c.direct.do("GET /refs/k", "").holds("acknowledged")
		})
	}
}

func TestAChangeIsNotAcknowledgedIfAFailedCompleteLandsBeforeItsAbort(t *testing.T) {
	t.Parallel()
	besideALostComplete(t, func(t *testing.T, c *linkRig, change func() answer, finish func() int) {
		if !isOvertaken(t) {
			c.finishBeforeTheAbort(finish)
			change().is("503 SlowDown")
			return
		}
		once := sync.OnceValue(finish)
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			if isAbort(r) && once() != http.StatusPreconditionFailed { // the abort comes first, so there is no gap to land in
				t.Errorf("the late Complete got %d", once())
			}
			return false
		})
		change().is("204")
		c.direct.do("HEAD /refs/k", "").is("404")
	})

	c := newLinkRig(t)
	_, finish := c.loseComplete()
	c.finishBeforeTheAbort(finish)
	c.do("DELETE /refs/k", "").is("204") // it had found nothing to delete, so it can go on
	c.direct.do("HEAD /refs/k", "").is("404")
}

func TestTagsAreNotLostToAFailedCompleteThoughPartsMayNotBeListed(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))).is("200")
	_, finish := c.loseComplete()
	c.finishBeforeTheAbort(finish)
	usual := *c.meddle.Load()
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Query().Has("uploadId") {
			refuse(w, http.StatusForbidden, "AccessDenied")
			return true
		}
		return usual(w, r)
	})
	c.do("PUT /refs/k?tagging", oneTag).is("503 SlowDown")
	c.do("PUT /refs/k?tagging", oneTag).is("200")
	c.direct.do("GET /refs/k?tagging", "").says("Key: a")
}

func (rig *linkRig) finishBeforeTheAbort(finish func() int) {
	once := sync.OnceValue(finish)
	rig.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if isAbort(r) && once() != http.StatusOK {
			rig.t.Errorf("the late Complete got %d", once())
		}
		return false
	})
}

func TestAnAcknowledgedChangeHasStoppedTheFailedCompleteThatCouldUndoIt(t *testing.T) {
	t.Parallel()
	besideALostComplete(t, func(t *testing.T, _ *linkRig, change func() answer, finish func() int) {
		if changed, late := change().status, finish(); changed/100 != 2 || late != http.StatusNotFound {
			t.Errorf("the change got %d, and the late Complete %d", changed, late)
		}
	})
}

func TestACompleteOfOtherPartsLeavesTheUploadOfAFailedComplete(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("POST "+c.beginWithAPart(), onePart(etagOf("part"))).is("200")
	upload, _ := c.loseComplete()
	other := c.beginCopy("/refs/k")
	c.do("PUT "+other.upload+"&partNumber=1", "other").is("200")
	other.complete("other").is("200")
	c.do("PUT /refs/k?tagging", oneTag).is("200")
	c.do("POST "+upload, onePart(etagOf("part"))).is("200")
}

func TestAChangeWhoseConditionHoldsStopsAFailedComplete(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "old").is("200")
	_, finish := c.loseComplete()
	c.do("PUT /refs/k", "old", "If-Match: "+etagOf("old")).is("200")
	finish()
	c.direct.do("GET /refs/k", "").holds("old")
}

// kmsUpload is a bucket's upload of one part, which gets another ETag each time that it is stored.
type kmsUpload struct {
	mu          sync.Mutex
	etag, bytes string
	stored      int
	loseNext    bool
	lost        string
	object      string
	unchecked   bool // no checksum is listed
}

func (u *kmsUpload) store(bytes string) {
	u.stored++
	u.etag, u.bytes = etagOf(fmt.Sprint(u.stored)), bytes
}

func (u *kmsUpload) serve(w http.ResponseWriter, r *http.Request) bool {
	if !r.URL.Query().Has("uploadId") {
		return false
	}
	body, _ := io.ReadAll(r.Body)
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case r.Method == http.MethodPut && u.loseNext:
		u.loseNext, u.lost = false, string(body)
		panic(http.ErrAbortHandler)
	case r.Method == http.MethodPut:
		u.store(string(body))
		w.Header().Set("ETag", u.etag)
		w.Header().Set("X-Amz-Checksum-Crc32", crc32Of(u.bytes))
	case r.Method == http.MethodGet:
		checksum := "<ChecksumCRC32>" + crc32Of(u.bytes) + "</ChecksumCRC32>"
		if u.unchecked {
			checksum = ""
		}
		fmt.Fprintf(w, "<ListPartsResult><Part><PartNumber>1</PartNumber><ETag>%s</ETag><Size>%d</Size><LastModified>%s</LastModified>%s</Part></ListPartsResult>",
			u.etag, len(u.bytes), time.Now().UTC().Format("2006-01-02T15:04:05.000Z"), checksum)
	case strings.Contains(string(body), strings.Trim(u.etag, `"`)):
		u.object = u.bytes
		fmt.Fprint(w, "<CompleteMultipartUploadResult><ETag>made-1</ETag></CompleteMultipartUploadResult>")
	default:
		refuse(w, http.StatusBadRequest, "InvalidPart")
	}
	return true
}

func (u *kmsUpload) locked(do func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	do()
}

func TestARepeatedPartIsCompletedThoughItsFailedTryChangesItsETag(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"nothing", "the try lands", "other bytes land"} {
		c, u := newLinkRig(t), new(kmsUpload)
		upload := c.beginCopy("/refs/k").upload
		c.onRequest(u.serve)
		fail := func(bytes string) {
			u.locked(func() { u.loseNext = true })
			c.do("PUT "+upload+"&partNumber=1", bytes, "X-Amz-Checksum-Crc32: "+crc32Of(bytes)).is("503 ServiceUnavailable")
		}
		fail("part")
		etag := c.do("PUT "+upload+"&partNumber=1", "part", "X-Amz-Checksum-Crc32: "+crc32Of("part")).is("200").header.Get("ETag")
		status, object := "200", "part"
		if then == "other bytes land" {
			c.locks.lapse()
			fail("else")
			status, object = "400 InvalidPart", ""
		}
		if then != "nothing" {
			u.locked(func() { u.store(u.lost) })
		}
		c.do("POST "+upload, onePart(etagOf("never sent"))).is("400 InvalidPart")
		c.do("POST "+upload, onePart(etag)).is(status)
		u.locked(func() {
			if u.object != object {
				t.Errorf("%s: the object holds %q", then, u.object)
			}
		})
	}
}

// completeAfter repeats a part that has failed, lets bytes replace it behind the gateway's back, and chooses the repeat.
func (u *kmsUpload) completeAfter(t *testing.T, bytes string) answer {
	c := newLinkRig(t)
	upload := c.beginCopy("/refs/k").upload
	u.loseNext = true
	c.onRequest(u.serve)
	c.do("PUT "+upload+"&partNumber=1", "part", "X-Amz-Checksum-Crc32: "+crc32Of("part")).is("503 ServiceUnavailable")
	etag := c.do("PUT "+upload+"&partNumber=1", "part", "X-Amz-Checksum-Crc32: "+crc32Of("part")).is("200").header.Get("ETag")
	u.locked(func() { u.store(bytes) })
	return c.do("POST "+upload, onePart(etag))
}

func TestOtherBytesOfTheSameSizeDoNotPassForTheFailedTryOfAPart(t *testing.T) {
	t.Parallel()
	for _, u := range []*kmsUpload{{}, {unchecked: true}} {
		u.completeAfter(t, "else").is("400 InvalidPart")
	}
}

func TestARepeatedPartWithoutAChecksumIsCompletedThoughItsFailedTryLands(t *testing.T) {
	t.Parallel()
	u := &kmsUpload{unchecked: true}
	var failure error
	if got := u.completeAfter(t, "part"); got.status != http.StatusOK {
		got.is("400 InvalidPart")
		failure = errors.New("the Complete got InvalidPart")
	}
	knownissue.Expect(t, "bugs/linked-part-changes-its-etag.md", failure)
}

func TestACopyOutlastsTwoThrottledHeadsOfItsSource(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "copied").is("200")
	var heads atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		throttled := r.Method == http.MethodHead && r.URL.Path == "/refs/k" && heads.Add(1) <= 2
		if throttled {
			refuse(w, http.StatusBadRequest, "KMS.ThrottlingException")
		}
		return throttled
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("200")
}

func TestAStray404AsAnUploadBeginsDoesNotFailItsCopyOntoItself(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "old").is("200")
	var strayed atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		strays := r.Method == http.MethodHead && r.URL.Path == "/refs/k" && !strayed.Swap(true)
		if strays {
			http.NotFound(w, r)
		}
		return strays
	})
	p := c.beginCopy("/refs/k")
	p.copyRange(1, "/refs/k", 0, 3).is("200")
	p.complete("old").is("200")
}

func TestACopyThatHasLandedSucceedsThoughItsDateIsNotKnown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		c.do("PUT /bkt/source", "copied").is("200")
		var sent atomic.Bool
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if sent.Load() {
				refuse(w, http.StatusInternalServerError, "InternalError")
				return true
			}
			sent.CompareAndSwap(false, r.Method == http.MethodPut)
			return false
		})
		c.do("PUT /refs/k", "", "X-Amz-Copy-Source: /bkt/source").is("200").says("ETag: "+etagOf("copied"), "LastModified")
		c.direct.do("GET /refs/k", "").holds("copied")
	})
}

func TestAChangeIsNotAcknowledgedOnceItsLinkLeadsElsewhere(t *testing.T) {
	t.Parallel()
	for movesAt, atTheOldPlace := range map[string]string{http.MethodHead: "404", http.MethodPut: "200"} {
		var moved linked.Link
		c := newLinkRig(t, func(c *linked.Config) { moved = c.Links[0] })
		moved.Endpoint = c.direct.url
		text, err := json.Marshal([]linked.Link{moved})
		must(t, err)
		var done atomic.Bool
		c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == movesAt && !done.Swap(true) {
				c.links.File().Update(t.Context(), text, nil, time.Now())
			}
			return false
		})
		c.do("PUT /refs/k", "x").is("503 ServiceUnavailable")
		c.direct.do("HEAD /refs/k", "").is(atTheOldPlace)
	}
}

func TestACopyEndsOnceItsLinkedSourceHasDroppedItsReader(t *testing.T) {
	t.Parallel()
	var narrowed linked.Link
	c := newLinkRig(t, func(c *linked.Config) { narrowed = c.Links[0] })
	narrowed.Users, narrowed.Readers = []string{"bob"}, nil
	text, err := json.Marshal([]linked.Link{narrowed})
	must(t, err)
	c.direct.do("PUT /refs/k", "secret").is("200")
	var done atomic.Bool
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && !done.Swap(true) {
			c.links.File().Update(t.Context(), text, nil, time.Now())
		}
		return false
	})
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is("503 ServiceUnavailable")
	c.do("HEAD /bkt/copy", "").is("404")
}

func TestALinkedBatchThatFailsHalfwayLogsWhatItDeleted(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	logs, lineOf := audited()
	logged := c.site.gateway(logs, func(config *s3api.Config) { config.Linked = c.links })
	var batch strings.Builder
	var keys []string
	for i := range linked.ParallelKeys + 1 { // so the last begins once another has ended
		keys = append(keys, fmt.Sprint(i))
		c.direct.do("PUT /refs/"+keys[i], "x").is("200")
		fmt.Fprintf(&batch, "<Object><Key>%d</Key></Object>", i)
	}
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		fails := r.Method == http.MethodDelete && r.URL.Path == "/refs/"+keys[linked.ParallelKeys]
		if fails {
			refuse(w, http.StatusInternalServerError, "InternalError")
		}
		return fails
	})
	line := lineOf(logged.do("POST /refs?delete", "<Delete>"+batch.String()+"</Delete>").is("503 ServiceUnavailable"))
	gone := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return c.direct.do("HEAD /refs/"+key, "").status == http.StatusOK })
	if len(gone) == 0 || !slices.Equal(line.Deleted, gone) {
		t.Errorf("%v are gone, and the log has %v", gone, line.Deleted)
	}
}

// As on S3, only a Complete with a condition can conflict, and its upload is then of no more use.
func TestALinkedCompleteWithoutAConditionGetsNoConflict(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "part").is("200")
	var spoilt atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		conflicts := r.Method == http.MethodPost && (spoilt.Load() || r.Header.Get("If-Match")+r.Header.Get("If-None-Match") != "")
		if conflicts {
			spoilt.Store(true)
			refuse(w, http.StatusConflict, "ConditionalRequestConflict")
		}
		return conflicts
	})
	var failure error
	if got := c.do("POST "+upload, onePart(etagOf("part"))); got.status != http.StatusOK {
		got.is("409 ConditionalRequestConflict")
		failure = fmt.Errorf("a Complete without a condition got %d", got.status)
	}
	knownissue.Expect(t, "bugs/linked-complete-conflicts.md", failure)
}

func TestAPassingFaultOfKMSIsNotTakenForAChangeOfTheObject(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	for _, code := range []string{"KMS.ThrottlingException", "ThrottlingException", "KMS.KMSInternalException"} {
		var gets atomic.Int64
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			fails := r.Method == http.MethodGet && r.URL.Path == "/refs/fixed/k" && gets.Add(1) <= 2
			if fails {
				refuse(w, http.StatusBadRequest, code)
			}
			return fails
		})
		c.do("GET /refs/fixed/k", "").is("200").holds("bytes")
	}
}

func TestAProxysOwn404IsNotTakenForAnAbsentKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		c.direct.do("PUT /refs/k", "bytes").is("200")
		var left atomic.Int64
		noRoute := func(w http.ResponseWriter, r *http.Request) bool {
			lost := left.Add(-1) >= 0
			if lost {
				http.NotFound(w, r)
			}
			return lost
		}
		c.onRequest(noRoute)
		left.Store(1 << 30)
		var calls sync.WaitGroup // each takes seconds
		for _, line := range []string{"GET /refs/k", "DELETE /refs/k", "GET /refs/k?tagging", "GET /refs"} {
			calls.Go(func() { c.do(line, "").is("503 ServiceUnavailable") })
		}
		calls.Go(func() {
			c.do("POST /refs?delete", "<Delete><Object><Key>k</Key></Object></Delete>").is("503 ServiceUnavailable")
		})
		unvetted := newUnvettedLinkRig(t)
		unvetted.onRequest(noRoute)
		if unvetted.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID") == nil {
			t.Error("a link was opened that may lead to the store's own bucket")
		}
		calls.Wait()

		left.Store(1)
		c.do("GET /refs/k", "").is("200")
		left.Store(1)
		c.do("POST /refs?delete", "<Delete><Object><Key>k</Key></Object></Delete>").is("200")
		c.direct.do("HEAD /refs/k", "").is("404")
	})
}

func TestAProxysOwn404IsNotTakenForAnAbort(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.loseComplete()
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if isAbort(r) {
			http.NotFound(w, r)
		}
		return isAbort(r)
	})
	c.do("DELETE /refs/k", "").is("503 ServiceUnavailable")
}

func TestACompleteIsNotToldThatItsKeyIsGoneBecauseAHeadWasRefused(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/k", "old").is("200")
	p := c.beginCopy("/refs/k")
	p.copyRange(1, "/refs/k", 0, 3).is("200")
	for status, want := range map[int]string{403: "403 Forbidden", 409: "409 Conflict", 404: "503 ServiceUnavailable"} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodHead {
				w.WriteHeader(status)
			}
			return r.Method == http.MethodHead
		})
		p.complete("old").is(want)
	}
	c.meddle.Store(nil)
	p.complete("old").is("200")
}

func TestAnObjectIsTheSameOnceItsBucketHasVersions(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	found, err := c.links.Find("refs").Lookup(t.Context(), "fixed/k")
	must(t, err)
	defer c.links.Hold(found.Origin)()
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("X-Amz-Version-Id", "null")
		return false
	})
	rest, err := c.links.ReadStripe(t.Context(), found.Version.Blobs[0].Stripe(0), 0, int(found.Version.Blobs[0].Stripe(0).Size))
	must(t, err)
	rest.Close()
}

func TestAChangeThatAProxyGaveUpOnHasAnUnknownFate(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	for _, status := range []int{408, 499} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				_, _ = io.Copy(io.Discard, r.Body)
				w.WriteHeader(status)
			}
			return r.Method == http.MethodPut
		})
		c.do("PUT /refs/k", "late").is("503 ServiceUnavailable")
		c.do("DELETE /refs/k", "").is("503 SlowDown")
		c.locks.lapse()
	}
}

func TestAnUploadBeginsThoughItsKeysPresentBytesCannotBeRead(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "old").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Range") != "" {
			refuse(w, http.StatusBadRequest, "KMS.KeyUnavailableException")
		}
		return r.Header.Get("Range") != ""
	})
	c.do("POST /refs/k?uploads", "").is("200")
}
