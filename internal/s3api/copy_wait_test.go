package s3api_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/s3api"
	"mayfly/internal/store"
)

func TestACopyDoesNotOutwaitASilentBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, c := withBucket(t)
		c.do("PUT /bkt/source", strings.Repeat("x", 100_000)).is("200")
		upload := c.begin()
		s.tier.open.Store(new(opener(func(ctx context.Context, _ bool) (store.Stream, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(10 * time.Second):
				return nil, errors.New("the copy was still waiting")
			}
		})))
		c = s.gateway(func(c *s3api.Config) { c.StallLimit = 4 * time.Second })
		c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: bkt/source", "X-Amz-Checksum-Algorithm: SHA256").is("503 ServiceUnavailable")
		c.do("PUT "+upload+"&partNumber=2", "", "X-Amz-Copy-Source: bkt/source").is("503 ServiceUnavailable")
		c.do("PUT "+upload+"&partNumber=1", "", "X-Amz-Copy-Source: bkt/source", "X-Amz-Copy-Source-Range: bytes=0-9").is("503 ServiceUnavailable") // which is only hashed
	})
}
