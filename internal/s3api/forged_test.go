package s3api_test

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"mayfly/internal/object"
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

// silentBucketTier has memory, but its bucket fails.
type silentBucketTier struct{ store.Tier }

func (t silentBucketTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent store.Intent) (store.Stream, error) {
	if intent.Stored {
		return nil, object.ErrUnavailable
	}
	return t.Tier.Open(ctx, blobs, offset, length, intent)
}

func TestACopyToALinkThatBeginsFromMemoryEndsOnlyWithTheBucketsBytes(t *testing.T) {
	t.Parallel()
	body := strings.Repeat("0123456789", 110_000)
	const source = "X-Amz-Copy-Source: /bkt/from"
	rigWith := func(wrap func(store.Tier) store.Tier) *linkRig {
		c := newLinkRig(t)
		c.site.tier.Tier = wrap(c.site.tier.Tier)
		c.do("PUT /bkt/from", body).is("200")
		return c
	}

	c := rigWith(func(sound store.Tier) store.Tier { return silentBucketTier{sound} })
	c.do("PUT /refs/to", "", source).is("503 ServiceUnavailable")
	c.direct.do("HEAD /refs/to", "").is("404")

	forging := rigWith(func(sound store.Tier) store.Tier { return forgingTier{sound} })
	for _, c := range []*linkRig{forging, rigWith(func(sound store.Tier) store.Tier { return sound })} {
		c.do("PUT /refs/to", "", source).says("ETag: " + etagOf(body))
		c.direct.do("GET /refs/to", "").holds(body)
		upload := "/refs/to?uploadId=" + c.do("POST /refs/to?uploads", "").all("UploadId")
		c.do("PUT "+upload+"&partNumber=1", "", source, "X-Amz-Copy-Source-Range: bytes=3-1099999").says("ETag: " + etagOf(body[3:]))
	}
}
