package linked

// This file gives a linked object an id (object.Version.ID), and lets a change name it as its condition.
//
// The bucket can only compare ETags. So the id is compared here, under the key's lock, which stops all writers but direct
// ones. The change is then sent with that version's ETag.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

const writeHeader = "X-Amz-Meta-" + protocol.WriteName

var errOtherVersion = Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The key holds another version."}

// idOf uses only what the bucket says alike in the answers to a HEAD, a GET and a range.
func idOf(h http.Header) string {
	described := []string{"Etag", "Last-Modified", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}
	traits := map[string]string{}
	for name, values := range h {
		if slices.Contains(described, name) || strings.HasPrefix(name, "X-Amz-Meta-") {
			traits[name] = strings.Join(values, ",")
		}
	}
	if m := marksOf(h, 0); m.versioned() {
		traits["X-Amz-Version-Id"] = m.VersionID
	}
	return object.NewID(fmt.Appendf(nil, "%q", traits))
}

// UnsettledFor is how long an identical write could still get a version's id, since the bucket would date it alike.
func (b *Bucket) UnsettledFor(found *Object) time.Duration {
	if found.origin.versioned() || found.Remembered() || !b.justWritten(found.Version.Key, found.Header) {
		return 0
	}
	return min(settleTime, max(0, found.Version.Modified.Add(settleTime).Sub(b.clock.now())))
}

// withoutID returns the id that a request has in its If-Match, if any, and the request with "*" in its place.
func (r Request) withoutID() (_ Request, id string) {
	id = strings.Trim(strings.Join(r.Header.Values("If-Match"), ","), `"`)
	if !object.IsID(id) {
		return r, ""
	}
	r.Header = r.Header.Clone()
	r.Header.Set("If-Match", object.Any)
	return r, id
}

// checkID judges the change's id, if it has one. present is the answer to a HEAD, or nil if the key is absent.
func (c *change) checkID(present *http.Response) error {
	switch {
	case c.id == "", present == nil && c.request.Method == http.MethodDelete:
		return nil
	case present == nil:
		return errNoSuchKey
	case idOf(present.Header) != c.id:
		return errOtherVersion
	}
	return nil
}

// checkIDInTurn is checkID for a change that has just got the lock, and may have looked at its key long before.
func (c *change) checkIDInTurn(ctx context.Context) error {
	if c.id == "" {
		return nil
	}
	present, err := c.presentHead(ctx)
	if err != nil {
		return err
	}
	return c.checkID(present)
}

// unlessCompleted keeps a repeated Complete from hearing that its id has failed, when its own first try has replaced that version.
func (c *change) unlessCompleted(ctx context.Context, outcome error) error {
	if c.id == "" || !c.request.completes() || outcome != errOtherVersion && outcome != errNoSuchKey {
		return outcome
	}
	ended, err := c.LacksUpload(ctx, c.request.Key, c.request.Query.Get("uploadId"))
	if ended {
		return errNoSuchUpload
	}
	return cmp.Or(err, outcome)
}

// tellID adds to the answer of a change the id of the version that it made. It comes under the key's lock. The change
// has been made, so the id is simply left out if the bucket does not answer, or a direct writer has been quicker.
func (c *change) tellID(ctx context.Context, answer *http.Response) {
	present, _ := c.presentHead(ctx)
	if present == nil || bareETag(present) != c.etagLeft(answer) {
		return
	}
	agrees := func(ours http.Header, name string) bool {
		return ours.Get(name) == "" || ours.Get(name) == present.Header.Get(name)
	}
	if agrees(answer.Header, "X-Amz-Version-Id") && agrees(c.request.Header, writeHeader) {
		answer.Header.Set(protocol.VersionHeader, idOf(present.Header))
	}
}
