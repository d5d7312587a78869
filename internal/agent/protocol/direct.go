package protocol

import (
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

// In a direct read, the GET is answered with a ticket and a Plan in place of its bytes. The agent
// then posts the ticket for each stripe, with any offset of that stripe in OffsetHeader.
const (
	// DirectHeader allows a direct read, and in an answer says that the body is a Plan.
	DirectHeader = HeaderPrefix + "Direct"
	// GrantPath takes a Wish in WishHeader, and answers with a Granted.
	GrantPath  = Prefix + "grant"
	WishHeader = HeaderPrefix + "Wish"
	// StripePath answers with the stripe's bytes, wherever the gateway has to get them.
	StripePath = Prefix + "stripe"

	// DirectFrom is the shortest direct read. It is a little under a tenth of the smallest
	// file that pipelines read in ten ranges.
	DirectFrom = 768 << 10
	// MaxPlan is enough for an object of 10,000 parts.
	MaxPlan = 4 << 20
)

// Plan names the bytes of a direct read: Length of them from Offset of the blobs, laid end to end.
type Plan struct {
	Blobs                      []stripe.Blob
	Offset, Length, ObjectSize int64
}

// Wish asks for a stripe.
type Wish struct {
	// Reader's address has only a port. The gateway adds the host that the call came from,
	// so that no user can have instances dial a third party.
	Reader wire.Reader
	// Refer allows the gateway to name another agent instead of waking holders.
	Refer bool
}

// Granted says where a stripe will come from. If it is empty, memory lacks the stripe.
type Granted struct {
	Columns []int        // their holders have been told to dial the agent
	Peer    *wire.Reader // an agent with the same key, which is fetching the stripe already
}
