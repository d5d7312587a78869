package s3api_test

import (
	"bufio"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// heldTier keeps each write until it is told how the write ends.
type heldTier struct {
	store.Tier
	outcome chan error
}

func (h heldTier) Write(ctx context.Context, blob stripe.Blob, by store.Writer, body io.Reader) error {
	select {
	case err := <-h.outcome:
		if err != nil {
			return err
		}
		return h.Tier.Write(ctx, blob, by, body)
	case <-time.After(20 * time.Second):
		return object.ErrUnavailable
	}
}

func TestALongCopyShowsLifeAndEndsWithItsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		held := heldTier{s.tier.Tier, make(chan error, 1)}
		s.tier.Tier = held
		c := s.gateway(func(config *s3api.Config) { config.StallLimit = time.Second })
		data := strings.Repeat("a", object.MaxInline+1)
		c.do("PUT /bkt", "").is("200")
		held.outcome <- nil
		c.do("PUT /bkt/source", data).is("200")

		part, whole := "PUT "+c.begin()+"&partNumber=2", "PUT /bkt/copy" // a first part would be borrowed
		for _, k := range []struct {
			line       string
			outcome    error
			root, says string
		}{
			{part, nil, "CopyPartResult", "ETag: " + etagOf(data)},
			{part, object.ErrBusy, "Error", "Code: SlowDown"},
			{whole, nil, "CopyObjectResult", "ChecksumSHA1: " + checksum("SHA1", data)},
			{whole, object.ErrUnavailable, "Error", "Code: ServiceUnavailable"},
		} {
			response, err := c.http.Do(c.request(k.line, "", "x-amz-copy-source: bkt/source", "x-amz-checksum-algorithm: SHA1"))
			must(t, err)
			early := make([]byte, len(xml.Header)+2)
			if _, err := io.ReadFull(response.Body, early); err != nil || string(early) != xml.Header+"  " {
				t.Fatalf("%s: before the copy ended came %q, %v", k.line, early, err)
			}
			held.outcome <- k.outcome
			rest := read(t, k.line, response).is("200").says(k.says)
			if !strings.HasPrefix(strings.TrimSpace(rest.body), "<"+k.root) {
				t.Errorf("%s: want one <%s>, got %q", k.line, k.root, rest.body)
			}
			var asResult struct{ LastModified time.Time } // how minio-go reads whatever follows a 200
			if err := xml.Unmarshal([]byte(rest.body), &asResult); (err == nil) != (k.outcome == nil) {
				t.Errorf("%s: reading %q as a result gave %v", k.line, rest.body, err)
			}
			var asText struct{ LastModified string } // botocore gives up at what is no date in any form
			must(t, xml.Unmarshal([]byte(rest.body), &asText))
			if _, err := http.ParseTime(asText.LastModified); k.outcome != nil && err != nil {
				t.Errorf("%s: %v", k.line, err)
			}
		}
	})
}

// Such an agent, as of 45033b0, may run on through an upgrade.
func TestAnAgentThatLetsTheAnswerBeginIsAskedInItsBody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		held := heldTier{s.tier.Tier, make(chan error, 1)}
		s.tier.Tier = held
		c := s.gateway(func(config *s3api.Config) { config.StallLimit = 6 * time.Second })
		c.do("PUT /bkt", "").is("200")
		held.outcome <- nil
		c.do("PUT /bkt/source", strings.Repeat("a", object.MaxInline+1)).is("200")

		agent := c.dial()
		defer agent.Close()
		must(t, c.request("PUT /bkt/copy", "", "x-amz-copy-source: bkt/source", "x-amz-checksum-algorithm: SHA1", protocol.AskHeader+": 1").Write(agent))
		response, err := http.ReadResponse(bufio.NewReader(agent), nil)
		must(t, err)
		held.outcome <- nil
		body := bufio.NewReader(response.Body)
		_, err = body.ReadString(protocol.Waiting)
		must(t, err)
		c.do("HEAD /bkt/copy", "").is("404")
		for ; err == nil; _, err = body.ReadString(protocol.Waiting) {
			_, err := agent.Write([]byte{protocol.Waiting})
			must(t, err)
		}
		c.do("HEAD /bkt/copy", "").is("200")
	})
}
