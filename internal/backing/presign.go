package backing

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"mayfly/internal/base/bill"
)

// PresignRange returns a URL that lets its holder GET one range of a segment, with just that Range header, for up to life.
// bare is what Flags.Open returned.
//
// A full gateway does this ten times for each block. So it calls the signer directly, which takes a fraction of the
// time that the SDK's presigning client does. See journal/spilled-reads.md.
func PresignRange(ctx context.Context, bare Bucket, segment, byteRange string, life time.Duration) (string, error) {
	b := servers(bare)[PlaceOf(bare, segment)]
	where, err := b.location()
	if err != nil {
		return "", Classify("presign", segment, err)
	}
	key, err := b.config.Credentials.Retrieve(ctx)
	if err != nil {
		return "", err
	}
	target := where.of(segment)
	// The bucket judges the URL by its own clock, which this one follows to within a second.
	target.RawQuery = "X-Amz-Expires=" + strconv.Itoa(int(life.Seconds())-1)
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{"Range": {byteRange}}}
	signed, _, err := b.signer.PresignHTTP(ctx, key, request, unsignedPayload, where.service, where.region, b.transport.clock.Now())
	if err == nil {
		b.transport.bill.Add(bill.Counts{BucketReads: 1}) // its holder does not count the GET
	}
	return signed, err
}
