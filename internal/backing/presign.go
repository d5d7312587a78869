package backing

import (
	"context"
	"net/http"
	"time"

	"mayfly/internal/base/bill"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// PresignRange returns a URL that lets its holder GET one range of one key, with just that Range header, for up to life.
// bare is what Flags.Open returned.
func PresignRange(ctx context.Context, bare Bucket, key, byteRange string, life time.Duration) (string, error) {
	b := servers(bare)[PlaceOf(bare, key)]
	request, err := b.presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: &key, Range: &byteRange}, func(o *s3.PresignOptions) {
		// The bucket judges the URL by its own clock, which this one follows to within a second.
		o.Expires = life - time.Second
		o.Presigner = datedPresigner{o.Presigner, b.transport.clock.Now()}
	})
	if err != nil {
		return "", Classify("presign", key, err)
	}
	b.transport.bill.Add(bill.Counts{BucketReads: 1}) // its holder does not count the GET
	return request.URL, nil
}

// datedPresigner signs with a date of its own.
type datedPresigner struct {
	s3.HTTPPresignerV4
	date time.Time
}

func (p datedPresigner) PresignHTTP(ctx context.Context, key aws.Credentials, r *http.Request, bodyHash, service, region string, _ time.Time,
	options ...func(*v4.SignerOptions)) (string, http.Header, error) {

	return p.HTTPPresignerV4.PresignHTTP(ctx, key, r, bodyHash, service, region, p.date, options...)
}
