// Package session makes expiring keys, and recognises them again.
//
// All that a gateway needs to know of such a key, even its secret, is sealed in the key's
// session token, which clients send with every request. So any gateway accepts the key at
// once, and nothing is stored. A token cannot be forged, read or changed, and fits only
// its own access key. The package does no I/O.
package session

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"mayfly/internal/base/seal"
	"mayfly/internal/object"
)

// ErrInvalid means that a token is forged, damaged or another key's.
var ErrInvalid = errors.New("the session token is not valid")

// Session describes an expiring key. Its token holds it, sealed.
type Session struct {
	// Grantor is the fingerprint of the key, or of the key and role, that it was issued from.
	Grantor [sha256.Size]byte `cbor:"1,keyasint"`
	// Role and Name are as the caller gave them.
	Role string `cbor:"2,keyasint"`
	Name string `cbor:"3,keyasint"`
	// Subject is who the caller was to its identity provider, if it came with a web identity.
	Subject string `cbor:"4,keyasint"`
	// Policy is the session policy in JSON, or empty if there is none.
	Policy string `cbor:"5,keyasint"`
	// Expires is in whole seconds.
	Expires   time.Time `cbor:"6,keyasint"`
	SecretKey string    `cbor:"7,keyasint"`
	// Issued is in Unix seconds. It is 0 in the token of a release that did not record it.
	Issued int64 `cbor:"8,keyasint"`
	// Ordered places the key among the removals of its grantor, in Unix milliseconds. It is 0 in a token of release 62376a93.
	Ordered int64 `cbor:"9,keyasint"`
}

// IssuedAt is the time to compare with those removals.
func (s *Session) IssuedAt() time.Time { return time.UnixMilli(cmp.Or(s.Ordered, s.Issued*1000)) }

// EndUnder returns when the key expires, if its role now allows so many seconds. 0 is no limit.
func (s *Session) EndUnder(maxSeconds int64) time.Time {
	if s.Issued == 0 || maxSeconds == 0 || s.Expires.Unix()-s.Issued <= maxSeconds {
		return s.Expires
	}
	return time.Unix(s.Issued+maxSeconds, 0)
}

// Credentials are an expiring key, with the fields that STS gives it.
type Credentials struct {
	AccessKeyID     string `xml:"AccessKeyId"`
	SecretAccessKey string
	SessionToken    string
	Expiration      time.Time
}

// Sealer issues and opens tokens. Those with the same secret accept each other's.
type Sealer struct{ Secret string }

// Issue gives a session a random access key and secret, of the same lengths as Amazon's.
func (s Sealer) Issue(session Session) (Credentials, error) {
	accessKey := "ASIA" + rand.Text()[:16]
	session.SecretKey = (rand.Text() + rand.Text())[:40]
	session.Expires = session.Expires.Truncate(time.Second).UTC()
	plain, err := cbor.Marshal(session)
	if err != nil {
		return Credentials{}, err
	}
	token, err := s.key().Seal(plain, accessKey)
	return Credentials{accessKey, session.SecretKey, object.TokenPrefix + token, session.Expires}, err
}

// Open returns what the token of an access key says. The caller must still check that
// the session has not expired, and that its grantor has not been revoked.
func (s Sealer) Open(token, accessKey string) (*Session, error) {
	sealed, ours := strings.CutPrefix(token, object.TokenPrefix)
	plain, err := s.key().Open(sealed, accessKey)
	var session Session
	if !ours || err != nil || cbor.Unmarshal(plain, &session) != nil {
		return nil, ErrInvalid
	}
	return &session, nil
}

// key seals tokens. Change its label when Session gains a limit, so that a gateway that would ignore the
// limit refuses the token.
func (s Sealer) key() seal.Key { return seal.Key{Secret: s.Secret, Label: "mayfly session v1"} }
