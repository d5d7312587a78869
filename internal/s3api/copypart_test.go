package s3api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// uploadSource gives bkt/k two parts, and returns them.
func (c client) uploadSource(headers ...string) (first, last string) {
	first, last = strings.Repeat("abcde", object.MinPartSize/5), strings.Repeat("xyz", 9000)
	upload := c.begin(headers...)
	c.do("PUT "+upload+"&partNumber=1", first).is("200")
	c.do("PUT "+upload+"&partNumber=2", last).is("200")
	c.do("POST "+upload, chosen(1, first, 2, last)).is("200")
	return first, last
}

func (s *site) expectWrites(want int64) {
	s.t.Helper()
	if got := s.tier.writes.Load(); got != want {
		s.t.Errorf("%d blobs have been stored, want %d", got, want)
	}
}

func TestACopyInTheSamePartsNeitherReadsNorStoresBytes(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	first, last := c.uploadSource("X-Amz-Checksum-Algorithm: SHA256")
	source := c.do("HEAD /bkt/k", "", "X-Amz-Checksum-Mode: ENABLED").header
	s.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) { return nil, object.ErrUnavailable })))
	upload := c.do("POST /bkt/copy?uploads", "", "X-Amz-Checksum-Algorithm: SHA256", "X-Amz-Meta-A: b").is("200").all("UploadId")
	copying := partCopy{c, "/bkt/copy", "/bkt/copy?uploadId=" + upload}
	copying.copyRange(2, "bkt/k", len(first), len(last)).is("200").says("ETag: "+etagOf(last), "ChecksumSHA256: "+checksum("SHA256", last))
	c.rename("k", "moved").is("200")
	copying.copyRange(1, "bkt/moved", 0, len(first)).is("200").says("ETag: " + etagOf(first))
	c.do("DELETE /bkt/moved", "").is("204")
	c.do("GET "+copying.upload, "").says("PartNumber: 1 2", fmt.Sprint("Size: ", len(first), " ", len(last)))
	for range 2 { // a repeat is recognised
		copying.complete(first, last).is("200").says("ETag: " + source.Get("ETag"))
	}
	s.tier.open.Store(nil)
	c.do("GET /bkt/copy", "", "X-Amz-Checksum-Mode: ENABLED").holds(first+last).
		has("X-Amz-Meta-A: b", "X-Amz-Checksum-Sha256: "+source.Get("X-Amz-Checksum-Sha256"))
	s.expectWrites(2)
}

// memoryOnly fails a read that insists on the bucket.
type memoryOnly struct{ store.Tier }

func (m memoryOnly) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent store.Intent) (store.Stream, error) {
	if intent.Stored {
		return nil, object.ErrUnavailable
	}
	return m.Tier.Open(ctx, blobs, offset, length, intent)
}

func TestACopyInOtherPartsOrWithAnotherChecksumIsHashedAndStoresNothing(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	first, last := c.uploadSource("X-Amz-Checksum-Algorithm: CRC32C")
	all := first + last
	s.tier.Tier = memoryOnly{s.tier.Tier}
	for _, cut := range []int{len(first) + 7, len(first) + 7, len(first)} { // each is a copy of the one before, onto itself
		algorithm := payload.Algorithm([]string{"CRC32", "SHA1"}[cut%2])
		copying := partCopy{c, "/bkt/k", c.begin("X-Amz-Checksum-Algorithm: "+string(algorithm), fmt.Sprint("X-Amz-Meta-Cut: ", cut))}
		for i, part := range []string{all[:cut], all[cut:]} {
			copying.copyRange(i+1, "bkt/k", i*cut, len(part)).is("200").
				says("ETag: "+etagOf(part), "Checksum"+string(algorithm)+": "+checksum(algorithm, part))
		}
		copying.complete(all[:cut], all[cut:]).is("200")
		c.do("GET /bkt/k?partNumber=2", "").holds(all[cut:]).has(fmt.Sprint("X-Amz-Meta-Cut: ", cut))
		c.do("GET "+copying.upload, "").is("404 NoSuchUpload")
	}
	c.do("GET /bkt/k", "").holds(all)
	s.expectWrites(2)
}

func TestBorrowedPartsThatAreNotTheWholeSourceAreStoredAtTheComplete(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	first, last := c.uploadSource()
	c.do("PUT /bkt/other", strings.ToUpper(last)).is("200")
	ends := map[string]func(partCopy){
		"new":                  func(p partCopy) { p.do("PUT "+p.upload+"&partNumber=2", "new").is("200") },
		last[1:]:               func(p partCopy) { p.copyRange(2, "bkt/k", len(first)+1, len(last)-1).is("200") },
		first[1 : len(last)+1]: func(p partCopy) { p.copyRange(2, "bkt/k", 1, len(last)).is("200") },
		"YZX":                  func(p partCopy) { p.copyRange(2, "bkt/other", 1, 3, "X-Amz-Copy-Source-If-Match: *").is("200") },
	}
	uploads := map[string]partCopy{}
	for end, add := range ends {
		uploads[end] = c.beginCopy("/bkt/copy")
		uploads[end].copyRange(1, "bkt/k", 0, len(first)).is("200")
		uploads[end].copyRange(3, "bkt/k", len(first), len(last)).is("200") // and is left out
		add(uploads[end])
	}
	c.do("PUT /bkt/k", "replaced").is("200")
	for end, copying := range uploads {
		copying.complete(first, end).is("200")
		c.do("GET /bkt/copy", "").holds(first + end)
	}
	snapshot, err := catalog.New(s.kv).Snapshot(t.Context())
	if must(t, err); snapshot.Head.Parts > 3 { // the last Complete may not be settled yet
		t.Errorf("%d parts are left", snapshot.Head.Parts)
	}
}

func TestACopyInPartsThatAsksForEncryptionStoresItsBytes(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t, bucketApplies("AES256", ""))
	body := strings.Repeat("abc", 9000)
	c.do("PUT /bkt/source", body).is("200")
	for i, headers := range [][]string{{"X-Amz-Server-Side-Encryption: AES256"}, nil} {
		copying := partCopy{c, "/bkt/k", c.begin(headers...)}
		copying.copyRange(1, []string{"bkt/source", "bkt/k"}[i], 0, len(body)).is("200")
		copying.complete(body).is("200")
		s.expectWrites(int64(2 + i))
	}
}

func TestALoanCountsOnceAndInFull(t *testing.T) {
	t.Parallel()
	logged, lineOf := audited()
	s, c := withBucket(t, logged)
	const size = 30_000
	body := strings.Repeat("a", size)
	expectUsed := func(want int64) {
		t.Helper()
		accounts, err := s.store.Accounts(t.Context())
		if must(t, err); accounts[0].Used.Bytes != want {
			t.Errorf("%+v, want %d bytes", accounts[0], want)
		}
	}
	c.do("PUT /bkt/source", body).is("200")
	must(t, s.store.SetQuota(t.Context(), catalog.SetQuota{Holder: catalog.Holder{Bucket: "bkt"}, Quota: catalog.Quota{Bytes: new(int64(3 * size))}}))
	piece, whole := c.beginCopy("/bkt/piece"), c.beginCopy("/bkt/whole")
	piece.copyRange(1, "bkt/source", 0, 10).is("200")
	expectUsed(2 * size)
	s.expectWrites(1)
	whole.copyRange(1, "bkt/source", 0, size).is("200") // there is no room for a loan, but there is for the bytes
	s.expectWrites(2)
	whole.complete(body).is("200")
	c.do("DELETE /bkt/source", "").is("204")
	if line := lineOf(piece.complete(body[:10]).is("200")); line.BytesStored != 10 {
		t.Errorf("the Complete is billed for %d bytes", line.BytesStored)
	}
	expectUsed(size + 10)
}

func TestACompleteOfLostBorrowedBytesReplacesNothing(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	body := strings.Repeat("lost", 10_000)
	c.do("PUT /bkt/source", body).is("200")
	c.do("PUT /bkt/k", "kept").is("200")
	copying := c.beginCopy("/bkt/k")
	copying.copyRange(1, "bkt/source", 0, len(body)).is("200")
	must(t, s.bucket.Delete(t.Context(), s.segments()...))
	copying.complete(body).is("503 ServiceUnavailable")
	c.do("GET /bkt/k", "").holds("kept")
}

func TestALoanThatIsBeingRepaidTakesNoRoomFromItsOwnParts(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	const size = object.MinPartSize
	header := strings.Repeat("h", size)
	must(t, s.store.SetQuota(t.Context(), catalog.SetQuota{Holder: catalog.Holder{Bucket: "bkt"}, Quota: catalog.Quota{Bytes: new(int64(3*size + 1000))}}))
	c.do("PUT /bkt/header", header).is("200")

	greedy := c.beginCopy("/bkt/greedy")
	greedy.copyRange(1, "bkt/header", 0, size).is("200")
	for number := 2; number <= 4; number++ {
		greedy.copyRange(number, "bkt/header", 1, size-1).is("200")
	}
	rest := header[1:]
	greedy.do("POST "+greedy.upload, chosen(1, header, 2, rest, 3, rest, 4, rest), "X-Amz-Mayfly-Short-Parts: true").is("403 QuotaExceeded")
	s.expectWrites(1)
	greedy.do("DELETE "+greedy.upload, "").is("204")

	joined, body := c.beginCopy("/bkt/joined"), strings.Repeat("b", size)
	joined.copyRange(1, "bkt/header", 0, size).is("200")
	joined.send(2, body)
	joined.complete(header, body).is("200")
	c.do("GET /bkt/joined", "").holds(header + body)
}
