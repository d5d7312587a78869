package s3api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/kms"
)

func TestADownloadThatHasBegunEndsOnceItsKeyIsRefused(t *testing.T) {
	const size, perSecond = 16 << 20, 32 << 10
	synctest.Test(t, func(t *testing.T) {
		keys := &bothKeys{}
		c := newSite(t).gateway(func(c *s3api.Config) { c.KMS = keys })
		c.do("PUT /bkt", "").is("200")
		c.do("PUT /bkt/k", strings.Repeat("x", size)).is("200")
		download, err := c.http.Do(c.request("GET /bkt/k", ""))
		must(t, err)
		defer download.Body.Close()

		keys.allDisabled.Store(true)
		for disabled := time.Now(); err == nil && time.Since(disabled) < 2*kms.Bound; time.Sleep(time.Second) {
			_, err = io.CopyN(io.Discard, download.Body, perSecond)
		}
		c.do("GET /bkt/k", "").is(denied)
		if rest, err := io.Copy(io.Discard, download.Body); err == nil && rest > 0 {
			t.Error("half of a download is served four minutes after its key was disabled")
		}
	})
}

func TestATicketYieldsNoBytesOnceTheirKeyIsRefused(t *testing.T) {
	t.Parallel()
	keys := &twoKeys{}
	underKeys := func(c *s3api.Config) { c.KMS = keys }
	s, c := withBucket(t, underKeys, servesAgents)
	part := strings.Repeat("x", object.MinPartSize)
	p := c.beginCopy("/bkt/k")
	send := func(number int) { c.do(fmt.Sprint("PUT ", p.upload, "&partNumber=", number), part).is("200") }
	send(1)
	keys.underOld(s, func() { send(2) })
	send(3)
	p.complete(part, part, part).is("200")
	ticket := c.do("GET /bkt/k", "", protocol.HolderHeader+": ada").is("200").header.Get(protocol.TicketHeader)
	for _, want := range []string{"200", denied} {
		s.gateway(underKeys, servesAgents, minutesLater(t)).do("POST "+protocol.ResumePath, ticket, fromTheStart).is(want)
		keys.disabled.Store(true)
	}
}
