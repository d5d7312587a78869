package backing

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/base/bill"
)

// PresignRange returns a URL that lets its holder GET one range of a segment, with just that Range header, for up to life.
// bare is what Flags.Open returned.
//
// A full gateway does this ten times for each block. So it calls the signer directly, which takes a fraction of the
// time that the SDK's presigning client does. See journal/spilled-reads.md.
func PresignRange(ctx context.Context, bare Bucket, segment, byteRange string, life time.Duration) (string, error) {
	b := servers(bare)[PlaceOf(bare, segment)]
	root, err := b.rootURL(ctx)
	if err != nil {
		return "", Classify("presign", segment, err)
	}
	key, err := b.config.Credentials.Retrieve(ctx)
	if err != nil {
		return "", err
	}
	target := root.JoinPath(segment) // which has no character that needs escaping
	// The bucket judges the URL by its own clock, which this one follows to within a second.
	target.RawQuery = "X-Amz-Expires=" + strconv.Itoa(int(life.Seconds())-1)
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{"Range": {byteRange}}}
	signed, _, err := b.rangeSigner.PresignHTTP(ctx, key, request, "UNSIGNED-PAYLOAD", "s3", b.config.Region, b.transport.clock.Now())
	if err == nil {
		b.transport.bill.Add(bill.Counts{BucketReads: 1}) // its holder does not count the GET
	}
	return signed, err
}

// rootURL is where the SDK finds the bucket's objects.
func (b *endpoint) rootURL(ctx context.Context) (*url.URL, error) {
	if known := b.root.Load(); known != nil {
		return known, nil
	}
	sample, err := b.presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: aws.String("sample")})
	if err != nil {
		return nil, err
	}
	target, err := url.Parse(sample.URL)
	if err != nil {
		return nil, err
	}
	root := target.ResolveReference(&url.URL{Path: "./"})
	b.root.Store(root)
	return root, nil
}
