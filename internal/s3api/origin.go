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

	"mayfly/internal/agent/protocol"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// lateRequest is the last request on a connection that was refused as superseded.
//
// A client whose clock is behind looks late with every request. But it reads the refusal, and tries
// again on the same connection, just as far behind. A client that had given up would never use that
// connection again. So such a second request is dated by its arrival.
type lateRequest struct {
	target uint64
	lag    int64 // seconds from its date to its arrival
}

func (c *call) origin() (o catalog.Origin) {
	if id := c.header("Amz-Sdk-Invocation-Id"); id != "" {
		o.Call = hashOf(c.user.Name, id, c.r.Method, c.bucketName, c.key, c.r.URL.RawQuery)
		o.Attempt = parseAttempt(c.header("Amz-Sdk-Request"))
	}
	signed := c.signedAt()
	if signed <= 0 {
		return o
	}
	this, last := c.asLate(), c.conn().lastLate()
	steady := max(this.lag-last.lag, last.lag-this.lag) <= 1
	if this.target == last.target && steady {
		signed = c.start.Unix()
	}
	o.Signer = hashOf(c.holder())
	o.Signed = uint64(signed)
	return o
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

func (c *call) asLate() lateRequest {
	return lateRequest{target: hashOf(c.holder(), c.bucketName, c.key), lag: c.start.Unix() - c.signedAt()}
}

// noteIfLate remembers a superseded request, if its client is there to read the refusal.
// Asking takes in the rest of the body, so the connection can be used again.
func (c *call) noteIfLate(err error) {
	if !errors.Is(err, object.ErrSuperseded) {
		return
	}
	gone := c.checkWaiting()
	if gone == nil {
		*c.conn().lastLate() = c.asLate()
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
