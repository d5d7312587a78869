package s3api

// This file reads what a request says of itself, by which the store recognises
// one that its client has given up (catalog/origin.go).

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/protocol"
	"mayfly/internal/store"
)

const amzDateLayout = "20060102T150405Z"

// newWrite must be called once for each request that may change something.
func (c *call) newWrite(client store.Client) *store.Write {
	var o catalog.Origin
	if id := c.header("Amz-Sdk-Invocation-Id"); id != "" {
		o.Call = hashOf(c.caller.User.Name, id, c.r.Method, c.bucketName, c.key, c.r.URL.RawQuery)
		o.Attempt = parseAttempt(c.sdkField("attempt"))
	}
	held, _ := c.repeated()
	arrived := c.clock.At(c.start).Add(-held)
	signed := c.signedAt()
	if signed <= 0 {
		return c.store.NewWrite(client, o, arrived)
	}
	o.Signer = hashOf(c.caller.Holder())
	o.Signed = uint64(signed)
	w := c.store.NewWrite(client, o, arrived)
	w.NoteSentAt(time.Unix(signed, 0).Add(dateSlack(c.r.UserAgent())))
	w.NoteHeard(rivalsIn(c.sdkField("ttl")))
	return w
}

// dateSlack is how much earlier than the truth a client dates its requests, although its clock is right.
func dateSlack(userAgent string) time.Duration {
	switch {
	case strings.Contains(userAgent, "htslib"):
		// It signs with one date for a minute. It never repeats a write, and samtools does not report the
		// loss, so this also allows for any clock whose signatures are accepted.
		return 15 * time.Minute
	case strings.Contains(userAgent, "aws-sdk-go-v2"):
		return time.Second // it sets its clock by our answers' Date, which is cut to whole seconds
	}
	return 0
}

// signedAt returns the date that the client gave its request, in Unix seconds. It is not positive
// if there is none, or if the request is presigned, and so may have been signed long before it was meant.
func (c *call) signedAt() int64 {
	if c.identity.AccessKey == "" || c.identity.Presigned {
		return 0
	}
	date := cmp.Or(c.header(protocol.SignedHeader), protocol.DateOf(c.r.Header))
	for _, layout := range []string{amzDateLayout, http.TimeFormat, time.RFC1123Z} {
		if signed, err := time.Parse(layout, date); err == nil {
			return signed.Unix()
		}
	}
	return 0
}

// sdkField returns one value of a header such as "ttl=20270106T063020Z; attempt=2; max=5".
func (c *call) sdkField(name string) string {
	for field := range strings.SplitSeq(c.header("Amz-Sdk-Request"), ";") {
		if value, found := strings.CutPrefix(strings.TrimSpace(field), name+"="); found {
			return value
		}
	}
	return ""
}

// parseAttempt returns 0 if the text is no number.
func parseAttempt(text string) uint64 {
	attempt, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return attempt
}

func hashOf(texts ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", texts))
	return binary.BigEndian.Uint64(sum[:])
}
