package agent

// This file offers the blocks that this machine has written to their readers. See relay/written.go.

import (
	"context"
	"crypto/rand"
	"strings"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/relay"
)

// offerBody adds an offer to a write whose body will be one block, byte for byte.
func (a *Agent) offerBody(u *upload, r request) request {
	size, framed := u.r.ContentLength, strings.HasPrefix(u.r.Header.Get(payloadHeader), "STREAMING-")
	if a.relays == nil || framed || size < protocol.LeastPlanned || size > protocol.UsualBlock {
		return r
	}
	id := rand.Text()
	u.offered = id
	offer := a.relays.Offer(size, func(ctx context.Context, had int64, found func() error, give func([]byte) error) error {
		return a.table.Lend(ctx, id, had, size, found, give)
	})
	return r.with(protocol.OfferHeader, offer.String()).with(protocol.HolderHeader, *a.signer.holder.Load())
}

// keepOffered leaves the body of a write that has succeeded in the table.
func (u *upload) keepOffered() {
	if k := &u.kept; u.offered != "" && u.sentAll() && !k.incomplete {
		k.table.Keep(u.offered, k.size, k.borrowed, relay.WrittenLife)
		*k = keptBody{incomplete: true}
	}
}
