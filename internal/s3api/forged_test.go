package s3api_test

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// forgingTier is one whose instances are hostile. Only what it reads from a bucket is right.
type forgingTier struct{ store.Tier }

func (t forgingTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent store.Intent) (store.Stream, error) {
	if intent.Stored {
		return t.Tier.Open(ctx, blobs, offset, length, intent)
	}
	return wholeStream{bytes.NewReader(make([]byte, length))}, nil
}

func TestNoCopyStoresWhatAnInstanceHasForged(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.site.tier.Tier = forgingTier{c.site.tier.Tier}
	body := strings.Repeat("0123456789", 20_000)
	for _, from := range []string{"/refs/from", "/bkt/from"} {
		c.do("PUT "+from, body).is("200")
		for _, to := range []string{"/refs/to", "/bkt/to"} {
			source := "X-Amz-Copy-Source: " + from
			c.do("PUT "+to, "", source, "X-Amz-Checksum-Algorithm: CRC32").says("ETag: " + etagOf(body))
			upload := to + "?uploadId=" + c.do("POST "+to+"?uploads", "").all("UploadId")
			c.do("PUT "+upload+"&partNumber=1", "", source, "X-Amz-Copy-Source-Range: bytes=3-7").says("ETag: " + etagOf("34567"))
		}
	}
}
