package s3api

// This file ends a download whose KMS key is disabled after it has begun.

import (
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/ticket"
)

// keyCheckEvery is how often a download repeats its check. That seldom asks the bucket, whose consent is remembered.
const keyCheckEvery = 5 * time.Second

// watchKey breaks the connection once check finds a key refused. It does not wait for the client to take more bytes, and
// never holds those up.
func (c *call) watchKey(check func() error) (stop func()) {
	var over atomic.Bool
	stopChecks := sleep.Every(c.ctx, keyCheckEvery, func() bool {
		refused := errors.Is(check(), object.ErrKeyRefused)
		if refused && !over.Swap(true) {
			c.config.Logger.Warn("a download was ended because its KMS key is refused", "request", c.served.RequestID)
			_ = c.conn.Socket().Close() // the body's next write reports it
		}
		return !refused
	})
	return func() {
		stopChecks()
		over.Store(true)
	}
}

// checkTicketKMS is checkKMS for the bytes of a ticket. v is what store.Resume makes of them.
func (c *call) checkTicketKMS(t *ticket.Ticket, v object.Version, wanted span) error {
	running := c.ageOf(t.Bound.Add(-protocol.LongestDownload))
	switch link := c.links.Find(t.Origin.Bucket); {
	case running < keyCheckEvery: // its GET has just been checked
		return nil
	case link != nil && t.NamesKMS:
		return c.checkLinkedKey(link, t.Origin.Key, v.Content, unknownAge)
	case t.Linked != "" || !c.config.KMS.InUse():
		return nil
	}
	age := c.ageOfContent(v) + time.Minute // it may be an upload's
	// A ticket may have only some of a content's blobs, so the answers are not remembered as those of the whole.
	name := sha256.Sum256(catalog.PackBlobs(v.Blobs))
	copy(v.Content[:], name[:])
	return c.checkOwnKMS(v, age, wanted)
}
