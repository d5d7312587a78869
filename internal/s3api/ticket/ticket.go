// Package ticket seals the right to finish one read.
//
// A gateway that has authorised a GET can give its caller a ticket for the body.
// Any gateway of the cluster then serves the rest of that body to the ticket's
// holder, even if the key has been overwritten or deleted since. An ETag could not
// do this: it names neither the stored bytes nor, with copies and MD5 collisions,
// a single version.
//
// A ticket cannot be forged, read or widened. It is good for the bytes of one
// answer, for one holder, and until a time that is fixed when the GET is
// authorised. The package does no I/O.
package ticket

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"time"

	"mayfly/internal/s3api/seal"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// ErrInvalid means that a ticket is forged, damaged, expired or somebody else's.
var ErrInvalid = errors.New("the ticket is not valid")

// Ticket is what a ticket says.
type Ticket struct {
	store.Excerpt
	store.Intent
	// Expires is when the ticket ends, in whole seconds.
	Expires time.Time
	// Grantor is the fingerprint of the key that signed the GET.
	Grantor [sha256.Size]byte
	Origin  Origin
}

// Origin names a request in the access log. A ticket carries that of its GET, so that the
// bytes count for the GET's user, whichever gateway sends them. It grants nothing.
type Origin struct {
	User, AccessKey string
	Bucket, Key     string // as the client gave them: not fit for a metric's label
	ReadID          string // the GET's request id
	// These are set if the access key is an expiring one, or if the request issued one.
	// Session is ROLE/NAME, and Subject is the web identity, if there was one.
	IssuedFrom, Session, Subject string `json:",omitempty"`
}

// head precedes the origin, which is JSON, and the blobs in a sealed ticket.
type head struct {
	Expires, Offset, Length int64
	LinkedSize              uint32 // of the excerpt's Linked, which ends the ticket
	OriginSize              uint32
	Intent                  store.Intent
	Grantor                 [sha256.Size]byte
}

// Sealer makes and opens tickets. Those with the same secret accept each other's.
type Sealer struct{ Secret string }

// Seal returns a ticket that only holder can use.
func (s Sealer) Seal(t Ticket, holder string) (string, error) {
	var plain bytes.Buffer
	h := head{Expires: t.Expires.Unix(), Offset: t.Offset, Length: t.Length, Intent: t.Intent, Grantor: t.Grantor}
	origin, err := json.Marshal(t.Origin)
	if err != nil {
		return "", err
	}
	h.LinkedSize = uint32(len(t.Linked))
	h.OriginSize = uint32(len(origin))
	if err := errors.Join(binary.Write(&plain, binary.BigEndian, h), binary.Write(&plain, binary.BigEndian, origin), binary.Write(&plain, binary.BigEndian, t.Blobs)); err != nil {
		return "", err
	}
	plain.WriteString(t.Linked)
	return s.key().Seal(plain.Bytes(), holder)
}

// Open returns what a ticket says, if it is holder's and has not expired.
func (s Sealer) Open(text, holder string, now time.Time) (Ticket, error) {
	plain, err := s.key().Open(text, holder)
	if err != nil {
		return Ticket{}, ErrInvalid
	}
	var h head
	n, err := binary.Decode(plain, binary.BigEndian, &h)
	if err != nil || now.Unix() > h.Expires {
		return Ticket{}, ErrInvalid
	}
	if len(plain)-n < int(h.LinkedSize) {
		return Ticket{}, ErrInvalid
	}
	linked := string(plain[len(plain)-int(h.LinkedSize):])
	plain = plain[:len(plain)-len(linked)]
	var origin Origin
	if len(plain)-n < int(h.OriginSize) || json.Unmarshal(plain[n:][:h.OriginSize], &origin) != nil {
		return Ticket{}, ErrInvalid
	}
	n += int(h.OriginSize)
	blobs := make([]stripe.Blob, (len(plain)-n)/binary.Size(stripe.Blob{}))
	if _, err := binary.Decode(plain[n:], binary.BigEndian, blobs); err != nil {
		return Ticket{}, ErrInvalid
	}
	excerpt := store.Excerpt{Blobs: blobs, Offset: h.Offset, Length: h.Length, Linked: linked}
	return Ticket{Excerpt: excerpt, Intent: h.Intent, Expires: time.Unix(h.Expires, 0), Grantor: h.Grantor, Origin: origin}, nil
}

// Change the label if the layout of a ticket or of a blob changes.
func (s Sealer) key() seal.Key { return seal.Key{Secret: s.Secret, Label: "mayfly ticket v5"} }
