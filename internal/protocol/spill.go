package protocol

// A gateway that is full does not queue a read. It spills it: the agent gets addresses in the bucket, and reads
// the bytes there itself. The gateway has still resolved the key and judged the caller. See journal/spilled-reads.md.

import (
	"time"

	"mayfly/internal/stripe"
)

// SpillHeader says that the agent can read from the bucket. It comes with a GET, or with a ticket.
const SpillHeader = HeaderPrefix + "Spill"

// The values of SpillHeader.
const (
	// InSegments says that the agent has memory for a stripe. It gets one address for each segment of a whole one.
	InSegments = "segments"
	// InColumns asks for one address for each column. That takes three times the requests, but no memory.
	InColumns = "columns"
)

// DeferredHeader holds the length of a GET's body, in an answer that has a ticket but neither that body nor a plan.
// Only a GET with a SpillHeader is answered so.
const DeferredHeader = HeaderPrefix + "Deferred"

// StatusSpilled answers a request to ResumePath that has a SpillHeader. Its body is a Spill, in JSON. HTTP calls it See Other.
const StatusSpilled = 303

// AddressLife is the longest that an Address can be used for.
const AddressLife = 10 * time.Second

// Spill says where the first Length of the bytes that were asked for are. The agent then asks for the rest.
type Spill struct {
	Length int64 `json:"length"`
	// Addresses hold the rows of Stripe that cover those bytes, column by column. If Stripe is zero, one address
	// holds just those bytes of a linked object. If there are none, the agent must ask for them without a SpillHeader.
	Addresses []Address     `json:"addresses,omitempty"`
	Stripe    stripe.Stripe `json:"stripe,omitzero"`
	Offset    int           `json:"offset,omitempty"` // in Stripe
	// LastSource says that the GET, once it is open, is all that keeps a linked object's bytes from an overwrite.
	// The agent must then not give it up for being slow.
	LastSource bool `json:"last_source,omitempty"`
}

// Address is a presigned GET of a range.
type Address struct {
	URL    string            `json:"url"`
	Header map[string]string `json:"header"` // which the signature covers
	Length int64             `json:"length"`
	// Expect has the headers by which the answer shows that it is of the right version. "" stands for "null" too.
	Expect map[string]string `json:"expect,omitempty"`
}

// Rows returns the rows that the addresses of a stripe hold.
func (s Spill) Rows() stripe.Span { return s.Stripe.Cover(s.Offset, s.Offset+int(s.Length)) }

// Valid reports whether a Spill that has come from a gateway fits together, and has no more than the bytes that were wanted.
func (s Spill) Valid(wanted int64) bool {
	switch {
	case s.Length < 1 || s.Length > wanted:
		return false
	case s.Stripe == stripe.Stripe{}:
		return len(s.Addresses) == 0 || len(s.Addresses) == 1 && s.Addresses[0].Length == s.Length
	case !s.Stripe.Valid() || s.Offset < 0 || s.Length > int64(s.Stripe.Size)-int64(s.Offset):
		return false
	}
	_, column := s.Rows().InChunk()
	left := int64(column) * int64(s.Stripe.Data)
	for _, a := range s.Addresses {
		if a.Length < 1 || a.Length > left || a.Length%int64(column) != 0 {
			return false
		}
		left -= a.Length
	}
	return left == 0
}
