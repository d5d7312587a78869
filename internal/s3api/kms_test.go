package s3api_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// oneKey is a bucket that has everything under one KMS key.
type oneKey struct {
	answer error
	asked  atomic.Int64
}

func (*oneKey) InUse() bool { return true }

func (k *oneKey) TryRead(context.Context, ...string) error {
	k.asked.Add(1)
	return k.answer
}

func minutesLater(t *testing.T) func(*s3api.Config) {
	return func(c *s3api.Config) { c.Clock = backingtest.ClockAhead(t, 3*time.Minute) }
}

func TestNoOldBytesAreServedOrCopiedOnceTheirKeyIsRefused(t *testing.T) {
	large := strings.Repeat("x", 100_000)
	for answer, want := range map[error]string{nil: "200", object.ErrUnavailable: "200", object.ErrKeyRefused: "403 AccessDenied"} {
		key := &oneKey{answer: answer}
		underKey := func(c *s3api.Config) { c.KMS = key }
		s, c := withBucket(t, underKey)
		upload := c.begin()
		c.do("PUT "+upload+"&partNumber=1", large).is("200")
		for name, content := range map[string]string{"large": large, "tiny": "x"} {
			c.do("PUT /bkt/"+name, content).is("200")
			c.do("GET /bkt/"+name, "").holds(content)
		}
		if n := key.asked.Load(); n != 0 {
			t.Errorf("reads of new objects asked the bucket %d times", n)
		}
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/large").is(want)

		later := s.gateway(underKey, minutesLater(t))
		for _, name := range []string{"large", "tiny"} {
			later.do("GET /bkt/"+name, "").is(want)
			later.do("HEAD /bkt/"+name, "").is("200")
			later.do("PUT "+upload+"&partNumber=2", "", "X-Amz-Copy-Source: bkt/"+name).is(want)
		}
		s.gateway(underKey, minutesLater(t)).do("POST "+upload, chosen(1, large)).is(want)
	}
}

func TestNoLinkedBytesAreServedOnceTheirKeyIsRefused(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "plain") {
			w.Header().Set(object.EncryptionHeader, "aws:kms")
		}
		// Only the question is refused. Other reads stand for those that memory would serve.
		refuse := r.Header.Get("Range") == "bytes=0-0" && !strings.HasSuffix(r.URL.Path, "enabled")
		if refuse {
			w.WriteHeader(http.StatusBadRequest)
			io.WriteString(w, "<Error><Code>KMS.DisabledException</Code></Error>")
		}
		return refuse
	})
	later := c.site.gateway(minutesLater(t), func(config *s3api.Config) { config.Linked = c.links })
	for key, want := range map[string]string{"plain": "200", "enabled": "200", "disabled": "403 AccessDenied", "fixed/disabled": "403 AccessDenied"} {
		c.direct.do("PUT /refs/"+key, "bytes").is("200")
		c.do("GET /refs/"+key, "").is("200")
		later.do("GET /refs/"+key, "").is(want)
		later.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: refs/"+key).is(want)
	}
}
