package s3api_test

import (
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"testing"

	"mayfly/internal/object"
)

// partCopy is an upload whose parts are copied as the AWS CLI copies them.
type partCopy struct {
	client
	target, upload string
}

func (c client) beginCopy(target string) partCopy {
	return partCopy{c, target, target + "?uploadId=" + c.do("POST "+target+"?uploads", "").is("200").all("UploadId")}
}

func (p partCopy) copyRange(number int, source string, offset, length int, headers ...string) answer {
	return p.do(fmt.Sprint("PUT ", p.upload, "&partNumber=", number), "",
		append(headers, "X-Amz-Copy-Source: "+source, fmt.Sprint("X-Amz-Copy-Source-Range: bytes=", offset, "-", offset+length-1))...)
}

func (p partCopy) complete(contents ...string) answer {
	var parts []any
	for i, content := range contents {
		parts = append(parts, i+1, content)
	}
	return p.do("POST "+p.upload, chosen(parts...))
}

// forEachWay runs a test for sources and targets in the store's own bucket and in a linked one.
func forEachWay(t *testing.T, test func(t *testing.T, c client, source, target string)) {
	t.Parallel()
	for _, source := range []string{"/bkt/source", "/refs/source"} {
		for _, target := range []string{"/bkt/target", "/refs/target"} {
			t.Run(source+" to "+target, func(t *testing.T) { test(t, newLinkRig(t).client, source, target) })
		}
	}
}

func TestACopyInPartsJoinsNoTwoVersions(t *testing.T) {
	const size = object.MinPartSize
	start := strings.Repeat("a", size)
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		c.do("PUT "+source, start+"old").is("200")
		copying := c.beginCopy(target)
		copying.copyRange(1, source, 0, size).is("200")
		c.do("PUT "+source, strings.Repeat("b", size)+"new").is("200")
		outcome := copying.copyRange(2, source, size, 3)
		if outcome.status == 200 {
			outcome = copying.complete(start, "new")
		}
		outcome.is("412 ConditionalRequestConflict")
		c.do("HEAD "+target, "").is("404")
	})
}

func TestACopyInPartsIsNotCutToTheSizeOfAnEarlierVersion(t *testing.T) {
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		c.do("PUT "+source, "old").is("200")
		c.do("PUT "+source, "longer").is("200")
		for _, target := range []string{target, source} {
			copying := c.beginCopy(target)
			for _, nameless := range [][]string{nil, {"X-Amz-Copy-Source-If-Match: *"}} {
				copying.copyRange(1, source, 0, len("old"), nameless...).is("200")
				copying.complete("lon").is("412 ConditionalRequestConflict")
			}
		}
		c.do("HEAD "+target, "").is("404")
		c.do("GET "+source, "").holds("longer")

		onPurpose := c.beginCopy(source)
		onPurpose.copyRange(1, source, 0, 3, "X-Amz-Copy-Source-If-Match: "+etagOf("longer")).is("200")
		onPurpose.complete("lon").is("200")
	})
}

func TestACopyInPartsIsNotRefusedWithoutCause(t *testing.T) {
	const size = object.MinPartSize
	start := strings.Repeat("a", size)
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		c.do("PUT "+source, "an earlier version").is("200")
		whole := c.beginCopy(target)
		c.do("PUT "+source, start+"end").is("200") // after the upload began
		var parts sync.WaitGroup
		for i, length := range []int{size, 3} {
			parts.Go(func() { whole.copyRange(i+1, source, i*size, length).is("200") })
		}
		parts.Wait()
		whole.complete(start, "end").is("200")

		newEnd := c.beginCopy(source)
		newEnd.copyRange(1, source, 0, size).is("200")
		c.do("PUT "+newEnd.upload+"&partNumber=2", "end").is("200")
		newEnd.complete(start, "end").is("200")

		middle := c.beginCopy(target)
		middle.copyRange(1, source, size, 2).is("200")
		middle.complete("en").is("200")

		ofBothVersions := c.beginCopy(target)
		c.do("PUT "+ofBothVersions.upload+"&partNumber=1", "", "X-Amz-Copy-Source: "+source).is("200")
		c.do("PUT "+source, "next").is("200")
		c.do("PUT "+ofBothVersions.upload+"&partNumber=2", "", "X-Amz-Copy-Source: "+source).is("200")
		ofBothVersions.complete(start+"end", "next").is("200")
	})
}

func TestTheStartOfAnObjectThatReplacedNothingCanBeCopied(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/source", "first").is("200")
	copying := c.beginCopy("/bkt/target")
	copying.copyRange(1, "/bkt/source", 0, 3).is("200")
	copying.complete("fir").is("200")
}

func TestALinkedUploadKeepsTrackOfManyPartsAtOnce(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/source", "0123456789abcdef").is("200")
	copying := c.beginCopy("/refs/target")
	var parts sync.WaitGroup
	for i := range 16 {
		parts.Go(func() { copying.copyRange(i+1, "/bkt/source", i, 1).is("200") })
	}
	parts.Wait()
	c.do("PUT /bkt/source", "another version").is("200")
	copying.copyRange(8, "/bkt/source", 7, 1).is("200")
	copying.complete(strings.Split("0123456 89abcdef", "")...).is("412 ConditionalRequestConflict")
}

func TestPartsCanBeCopiedAgainFromANewVersion(t *testing.T) {
	const size = object.MinPartSize
	forEachWay(t, func(t *testing.T, c client, source, target string) {
		for _, fill := range []string{"a", "b"} { // the first part keeps its ETag, or gets another
			start := strings.Repeat(fill, size)
			c.do("PUT "+source, strings.Repeat("a", size)+"old").is("200")
			copying := c.beginCopy(target)
			copying.copyRange(1, source, 0, size).is("200")
			c.do("PUT "+source, start+"new").is("200")
			copying.copyRange(2, source, size, 3).is("200")
			copying.copyRange(1, source, 0, size).is("200")
			copying.complete(start, "new").is("200")
		}
	})
}

func TestACopiedPartThatIsReplacedOrLeftOutCountsForNothing(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t).client
	for _, key := range []string{"/bkt/k", "/refs/k"} {
		for _, copied := range []int{1, 2} {
			c.do("PUT "+key, "first").is("200")
			p := c.beginCopy(key)
			p.copyRange(copied, key, 0, 3).is("200")
			c.do("PUT "+key, "second").is("200")
			c.do("PUT "+p.upload+"&partNumber=1", "sent").is("200")
			p.complete("sent").is("200")
		}
	}
}

// The AWS CLI 2.36 takes the code PreconditionFailed for "the target exists, as --no-overwrite asked", and exits with 0.
func TestARefusedCopyThatSetNoConditionIsNotToldThatOneFailed(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t).client
	for _, key := range []string{"/bkt/k", "/refs/k"} {
		c.do("PUT "+key, "first").is("200")
		p := c.beginCopy(key)
		p.copyRange(1, key, 0, 5, "X-Amz-Copy-Source-If-Match: "+etagOf("other")).is("412 PreconditionFailed")
		p.copyRange(1, key, 0, 5, "X-Amz-Copy-Source-If-Match: "+etagOf("first")).is("200")
		c.do("PUT "+key, "second").is("200")
		c.do("POST "+p.upload, chosen(1, "first"), "If-None-Match: *").is("412 PreconditionFailed")
		p.complete("first").is("412 ConditionalRequestConflict")
		c.do("GET "+key, "").holds("second")
	}
}

func TestACopyInPartsIsNotCutOnceTheSourcesDeletionIsForgotten(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t).client
	slot := func(key string) uint32 { return crc32.ChecksumIEEE([]byte("obkt/"+key)) % 4096 }
	keys := []string{"source"}
	for i := 0; len(keys) < 5; i++ { // a slot names four deleted keys
		if key := fmt.Sprint("tmp-", i); slot(key) == slot("source") {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		c.do("PUT /bkt/"+key, "old").is("200")
		c.do("DELETE /bkt/"+key, "").is("204")
	}
	c.do("PUT /bkt/source", "longer").is("200")
	for _, target := range []string{"/bkt/target", "/refs/target"} {
		copying := c.beginCopy(target)
		copying.copyRange(1, "/bkt/source", 0, len("old")).is("200")
		copying.complete("lon").is("412 ConditionalRequestConflict")
	}
}
