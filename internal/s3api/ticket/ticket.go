// Package ticket seals the right to finish one read.
//
// A gateway that has authorised a GET can give its caller a ticket for the body.
// Any gateway of the cluster then serves the rest of that body to the ticket's
// holder, even if the key has been overwritten or deleted since. An ETag could not
// do this: it names neither the stored bytes nor, with copies and MD5 collisions,
// a single version.
//
// A ticket cannot be forged, read or widened. It is good for the bytes of one
// answer, for one holder, and for a limited time, which can be prolonged only
// up to a bound that is fixed when the GET is authorised. The package does no I/O.
package ticket

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"mayfly/internal/base/seal"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// ErrInvalid means that a ticket is forged, damaged, expired or somebody else's.
var ErrInvalid = errors.New("the ticket is not valid")

// Ticket names the bytes that one GET resolved, and the rights by which it did.
type Ticket struct {
	store.Excerpt
	store.Intent
	// Expires is when the ticket ends, and Bound how far that can be put off, in whole seconds.
	Expires, Bound time.Time
	// Grantor is the fingerprint of the key that signed the GET.
	Grantor [sha256.Size]byte
	// Listed means that this key had a list of buckets.
	Listed bool `cbor:",omitempty"`
	// OwnKey means that the GET was signed with the holder's key, or a renewal of it.
	OwnKey bool `cbor:",omitempty"`
	// NamesKMS means that the version names a KMS key, as a linked one that has any does.
	NamesKMS bool `cbor:",omitempty"`
	// KMSKey is the id of that key, if the version has one.
	KMSKey string `cbor:",omitempty"`
	// Grant is set if the GET was allowed by the object's ACL alone.
	Grant  *Grant `cbor:",omitempty"`
	Origin Origin
}

// Grant says when an object's ACL was last seen to let a ticket's user read.
type Grant struct {
	Entry   uint64 // of the log
	First   uint64 // the Entry of the GET
	ByGroup bool   // the ACL did not name that user
	// Version is the stripe.NameOf all the blobs of the version that the ACL was of.
	Version stripe.ContentID
}

// Prolong puts the ticket's end off until a time, or as far as its bound allows.
func (t *Ticket) Prolong(until time.Time) {
	if until.After(t.Bound) {
		until = t.Bound
	}
	if until.After(t.Expires) {
		t.Expires = until
	}
}

// Origin names a request in the access log. A ticket carries that of its GET, so that the
// bytes count for the GET's user, whichever gateway sends them. It grants nothing, but the ticket
// ends if that user may no longer read that key.
type Origin struct {
	User, AccessKey string
	Bucket, Key     string // as the client gave them: not fit for a metric's label
	ReadID          string // the GET's request id
	// These are set if the access key is an expiring one, or if the request issued one.
	// Session is ROLE/NAME, and Subject is the web identity, if there was one.
	IssuedFrom, Session, Subject string
}

// contents is what is sealed, in CBOR. The blobs are taken out of the ticket and packed,
// because an object may have 10,000 of them.
type contents struct {
	Ticket Ticket
	Blobs  []byte
}

// Sealer makes and opens tickets. Those with the same secret accept each other's.
type Sealer struct{ Secret string }

// Seal returns a ticket that only holder can use.
func (s Sealer) Seal(t Ticket, holder string) (string, error) {
	blobs := catalog.PackBlobs(t.Blobs)
	t.Blobs = nil
	plain, err := cbor.Marshal(contents{Ticket: t, Blobs: blobs})
	if err != nil {
		return "", err
	}
	return s.key().Seal(plain, holder)
}

// Open returns what a ticket says, if it is holder's and has not expired.
func (s Sealer) Open(text, holder string, now time.Time) (Ticket, error) {
	plain, err := s.key().Open(text, holder)
	if err != nil {
		return Ticket{}, ErrInvalid
	}
	var c contents
	err = cbor.Unmarshal(plain, &c)
	if err != nil || now.Unix() > c.Ticket.Expires.Unix() {
		return Ticket{}, ErrInvalid
	}
	c.Ticket.Blobs, err = catalog.UnpackBlobs(c.Blobs)
	if err != nil {
		return Ticket{}, ErrInvalid
	}
	return c.Ticket, nil
}

// key seals tickets. Change its label if the layout of a ticket or of a blob changes.
func (s Sealer) key() seal.Key { return seal.Key{Secret: s.Secret, Label: "mayfly ticket v11"} }
