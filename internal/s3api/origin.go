package s3api

// This file reads what a request says of itself, by which the store recognises
// one that its client has given up (catalog/origin.go).

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/clientconn"
	"mayfly/internal/store"
)

// trackLag reports whether the request's date is off only as its client's clock is.
func (c *call) trackLag(signed int64, arrived time.Time) bool {
	known := c.conn.Lag()
	if kept := c.header(protocol.LagHeader); kept != "" {
		known = new(clientconn.ParseLag(kept))
	}
	*known = known.After(signed, arrived.Unix())
	if c.header(protocol.LagHeader) != "" {
		c.set(protocol.LagHeader, known.String())
	}
	return known.IsClockSkew(signed)
}

// trackLagOfRefused is trackLag for a write that is refused as not understood. Its date still shows how late its
// connection is.
func (c *call) trackLagOfRefused() {
	if signed := c.signedAt(); signed > 0 && !c.isRead() {
		c.trackLag(signed, c.clock.At(c.start))
	}
}

// newWrite must be called once for each request that may change something.
func (c *call) newWrite(client store.Client) *store.Write {
	var o catalog.Origin
	if id := c.header("Amz-Sdk-Invocation-Id"); id != "" {
		o.Call = hashOf(c.caller.User.Name, id, c.r.Method, c.bucketName, c.key, c.r.URL.RawQuery)
		o.Attempt = parseAttempt(c.header("Amz-Sdk-Request"))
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
	c.attempt = c.refusals.Follow(clientconn.Attempt{Call: o.Call, Number: o.Attempt, Signed: signed, Arrived: arrived})
	if c.trackLag(signed, arrived) || c.attempt.IsClockSkew() {
		w.NoteSentAt(arrived)
	}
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
	for _, layout := range []string{"20060102T150405Z", http.TimeFormat, time.RFC1123Z} {
		if signed, err := time.Parse(layout, date); err == nil {
			return signed.Unix()
		}
	}
	return 0
}

// holdIfSuperseded delays the refusal of a late write. If the client's clock is merely behind, its next attempts then show
// a steady lag. checkWaiting also reads the rest of the body, so that they can use the same connection.
func (c *call) holdIfSuperseded(err error) {
	if !errors.Is(err, object.ErrSuperseded) {
		return
	}
	gone := c.checkWaiting()
	if gone == nil {
		sleep.For(c.ctx, time.Until(c.start.Add(c.attempt.Hold())))
		c.refusals.Add(c.attempt, c.clock.Now())
	}
}

// parseAttempt reads a header such as "ttl=20270106T063020Z; attempt=2; max=5". It returns 0 if there is no number.
func parseAttempt(header string) uint64 {
	for field := range strings.SplitSeq(header, ";") {
		number, found := strings.CutPrefix(strings.TrimSpace(field), "attempt=")
		if attempt, err := strconv.ParseUint(number, 10, 32); found && err == nil {
			return attempt
		}
	}
	return 0
}

func hashOf(texts ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", texts))
	return binary.BigEndian.Uint64(sum[:])
}
