package s3api_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/kmscheck"
)

func TestADownloadThatHasBegunEndsOnceItsKeyIsRefused(t *testing.T) {
	const size, perSecond = 16 << 20, 32 << 10
	var failure error
	synctest.Test(t, func(t *testing.T) {
		keys := &bothKeys{}
		c := newSite(t).gatewayInMemory(func(c *s3api.Config) { c.KMS = keys })
		c.do("PUT /bkt", "").is("200")
		c.do("PUT /bkt/k", strings.Repeat("x", size)).is("200")
		download, err := c.http.Do(c.request("GET /bkt/k", ""))
		must(t, err)
		defer download.Body.Close()

		keys.allDisabled.Store(true)
		for disabled := time.Now(); err == nil && time.Since(disabled) < 2*kmscheck.Bound; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, download.Body, perSecond)
		}
		c.do("GET /bkt/k", "").is(denied)
		if rest, err := io.Copy(io.Discard, download.Body); err == nil && rest > 0 {
			failure = errors.New("half of a download is served four minutes after its key was disabled")
		}
	})
	knownissue.Expect(t, "bugs/memory-outlasts-a-disabled-key.md", failure)
}
