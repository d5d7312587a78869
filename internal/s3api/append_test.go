package s3api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"mayfly/internal/object"
	"mayfly/internal/store"
)

// keepParts begins to replace bkt/k, and keeps some of its parts in one request.
func (c client) keepParts(first, count int) partCopy {
	p := partCopy{c, "/bkt/k", c.begin()}
	p.copyParts(first, count).is("200")
	return p
}

func (p partCopy) copyParts(first, count int) answer {
	etag := p.do("HEAD /bkt/k", "").header.Get("ETag")
	return p.do(fmt.Sprint("PUT ", p.upload, "&partNumber=", first), "",
		"X-Amz-Copy-Source: bkt/k", "X-Amz-Copy-Source-If-Match: "+etag, fmt.Sprint("X-Amz-Mayfly-Part-Count: ", count))
}

func (p partCopy) send(number int, body string, headers ...string) {
	p.do(fmt.Sprint("PUT ", p.upload, "&partNumber=", number), body, headers...).is("200")
}

func TestAnAppendNeitherReadsNorStoresWhatItKeeps(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	first, _ := c.uploadSource()
	second := strings.ToUpper(first)
	s.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) { return nil, object.ErrUnavailable })))

	longer := c.keepParts(1, 1)
	longer.send(2, second)
	longer.send(3, "end")
	longer.complete(first, second, "end").is("200")

	newHeader := c.keepParts(2, 2)
	newHeader.send(1, second)
	for range 2 { // a repeat is recognised
		newHeader.complete(second, second, "end").is("200")
	}
	s.tier.open.Store(nil)
	c.do("GET /bkt/k", "").holds(second + second + "end")
	s.expectWrites(5)
}

func TestAnAppendToAnObjectThatHasBeenCopiedStoresItAnew(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	first, last := c.uploadSource()
	p := c.keepParts(1, 1)
	p.send(2, "end", "X-Amz-Checksum-Crc32: "+checksum("CRC32", "end"))
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k").is("200")
	p.complete(first, "end").is("200")
	c.do("GET /bkt/k", "").holds(first + "end")
	c.do("GET /bkt/copy", "").holds(first + last)
	s.expectWrites(5)
}

func TestPartsMayBeShortOnlyIfTheCompleteAsks(t *testing.T) {
	t.Parallel()
	const asking = "X-Amz-Mayfly-Short-Parts: true"
	_, c := withBucket(t)
	p, short := partCopy{c, "/bkt/k", c.begin()}, strings.Repeat("s", object.MinShortPart)
	complete := func(first string, headers ...string) answer {
		p.send(1, first)
		return c.do("POST "+p.upload, chosen(1, first, 2, "end"), headers...)
	}
	p.send(2, "end")
	complete(short[1:], asking).is("400 EntityTooSmall")
	complete(short).is("400 EntityTooSmall")
	complete(short, asking).is("200")
	c.do("GET /bkt/k", "").holds(short + "end")
}

func TestAnAppendUndoesNoOtherWrite(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	first, _ := c.uploadSource()
	loser, winner := c.keepParts(1, 1), c.keepParts(1, 1)
	loser.send(2, "lost")
	winner.send(2, "won")
	winner.complete(first, "won").is("200")
	loser.complete(first, "lost").is("412 ConditionalRequestConflict")
	c.do("GET /bkt/k", "").holds(first + "won")
}

func TestPartsThatCannotBeSharedAreNotCopiedTogether(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.uploadSource()
	p := partCopy{c, "/bkt/k", c.begin()}
	p.copyParts(2, 2).is("501 NotImplemented")
	p.copyParts(1, 0).is("400 InvalidRequest")
	p.copyParts(1, 257).is("400 InvalidRequest")
	partCopy{c, "/bkt/k", c.begin("X-Amz-Checksum-Algorithm: SHA256")}.copyParts(1, 2).is("501 NotImplemented")
	c.do("GET "+p.upload, "").says("PartNumber: ")
}

func TestALinkedBucketCopiesNoPartsTogether(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	etag := c.do("PUT /refs/k", "theirs").is("200").header.Get("ETag")
	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "").is("200").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: refs/k", "X-Amz-Copy-Source-If-Match: "+etag, "X-Amz-Mayfly-Part-Count: 1").is("501 NotImplemented")
}

func TestWholePartsAreCopiedByTheirPlacesWhateverNumbersTheyWereUploadedUnder(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	first, second := strings.Repeat("a", object.MinPartSize), strings.Repeat("b", object.MinPartSize)
	p := partCopy{c, "/bkt/k", c.begin()}
	p.send(1, first)
	p.send(3, second)
	p.send(4, "end")
	c.do("POST "+p.upload, chosen(1, first, 3, second, 4, "end")).is("200")

	edit := c.keepParts(3, 1)
	edit.copyParts(4, 1).is("501 NotImplemented")
	edit.copyParts(1, 2).is("200")
	edit.complete(first, second, "end").is("200")
	c.do("GET /bkt/k", "").holds(first + second + "end")
}
