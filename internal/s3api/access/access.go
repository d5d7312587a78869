// Package access decides who may do what. It reads no record itself: whoever asks hands it the bucket or the ACL.
//
// Four rules apply to a request, in this order, and each can only refuse:
//
//  1. The limits of the key that signed it: read-only, or a list of buckets (MayAttempt).
//  2. The policies of an expiring key, which go by names alone (scope.go).
//  3. The bucket's owner, or else an ACL (Controls, May). For a linked bucket, the link's list of users stands here.
//  4. All of that again, just before a change is committed and whenever a ticket is used (later.go).
package access

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/users"
)

// Rules are what one gateway judges its callers by.
type Rules struct {
	users      *users.File
	sessions   session.Sealer
	publicACLs bool
	agentKeys  *lru.Cache[agentsRights, *session.Session] // see later.go
}

// NewRules returns the rules of a users file. Unless publicACLs is set, an ACL that opens something to everyone is refused,
// and one that is stored already is ignored.
func NewRules(file *users.File, sessions session.Sealer, publicACLs bool) *Rules {
	agentKeys, _ := lru.New[agentsRights, *session.Session](mostAgents) // fails only for a size of 0
	return &Rules{users: file, sessions: sessions, publicACLs: publicACLs, agentKeys: agentKeys}
}

// Caller is who signed one request.
type Caller struct {
	// User is the entry in the users file, and zero if nobody signed. For an expiring key, it is the entry that the key
	// was issued from, so all of a user's keys share one turn at admission.
	User users.User
	// Grantor must stay in the keyring for the caller's rights to last.
	Grantor users.Fingerprint
	// Secret is that of the key that signed, and not of the one that it was issued from.
	Secret  string
	Session *session.Session // nil unless the key is an expiring one
	Keys    *users.Keyring   // as it was when the request began

	rules    *Rules
	scope    scope // nil if no policy limits the key
	isLinked func(bucket string) bool
}

// Stranger is the caller of a request whose signature has not been checked yet, or that has none.
func (r *Rules) Stranger(isLinked func(bucket string) bool) Caller {
	return Caller{Grantor: users.User{}.Fingerprint(), Keys: r.users.Keyring(), rules: r, isLinked: isLinked}
}

// IsStranger reports whether nobody is known to have signed the request.
func (c *Caller) IsStranger() bool { return c.User.Name == "" }

// Claim returns the caller that a stranger says it is. Once the signature has proved that, call ApplySessionPolicy.
// known says that the key is or was one of ours, and so may be logged. Any other may be a misplaced secret.
func (c Caller) Claim(accessKey, token string, now time.Time) (_ Caller, known bool, _ error) {
	if c.Keys.Unknown() {
		return Caller{}, false, apierr.Unavailable()
	}
	if token == "" || c.rules.sessions.Secret == "" {
		user, known := c.Keys.User(accessKey)
		if !known {
			return Caller{}, false, s3err.GetInvalidAccessKeyIdErr(accessKey)
		}
		c.User = user
		c.Grantor = user.Fingerprint()
		c.Secret = user.SecretKey
		return c, true, nil
	}
	s, err := c.rules.sessions.Open(token, accessKey)
	if err != nil {
		return Caller{}, false, s3err.GetAPIError(s3err.ErrInvalidToken)
	}
	from, stands := c.Keys.Find(s.Grantor, true)
	if !now.Before(s.EndUnder(int64(from.Role.MaxSeconds))) {
		return Caller{}, true, apierr.New(http.StatusBadRequest, "ExpiredToken", "The provided token has expired.")
	}
	if !stands || c.rules.users.Revocations.RemovedSince(s.Grantor, s.IssuedAt()) {
		return Caller{}, true, s3err.GetInvalidAccessKeyIdErr(accessKey)
	}
	if c.rules.users.Revocations.Unknown() {
		return Caller{}, true, apierr.Unavailable()
	}
	c.User = from.User
	c.Grantor = s.Grantor
	c.Secret = s.SecretKey
	c.Session = s
	if from.Policy != nil {
		c.scope = scope{from.Policy}
	}
	return c, true, nil
}

// ApplySessionPolicy limits the caller by the policy in its token. Claim leaves that out, so that a stranger cannot have it parsed.
func (c *Caller) ApplySessionPolicy() error {
	if c.Session == nil || c.Session.Policy == "" {
		return nil
	}
	p, err := policy.Parse(c.Session.Policy)
	if err != nil { // a gateway of a later version issued it
		return s3err.GetAPIError(s3err.ErrInvalidToken)
	}
	c.scope = append(c.scope, p)
	return nil
}

// SessionHolder begins the name under which an expiring key holds tickets. No access key has a colon.
const SessionHolder = "session:"

// Holder is the name under which the caller holds tickets. An agent's download outlasts the
// renewal of its key, so expiring keys share a name if they have the same origin and limits.
func (c *Caller) Holder() string {
	if c.Session == nil {
		return c.User.AccessKey
	}
	origin := fmt.Appendf(nil, "%q", []string{c.User.AccessKey, c.Session.Role, c.Session.Subject, c.Session.Policy})
	return fmt.Sprintf("%s%x", SessionHolder, sha256.Sum256(origin))
}

// MayAttempt judges a request by its key alone. It comes first, so that a stranger costs the catalog and the log nothing.
func (c *Caller) MayAttempt(r Request) bool {
	if c.IsStranger() {
		return c.rules.publicACLs && r.Operation != "ListBuckets" && r.Operation != "CreateBucket"
	}
	return !(r.Changes && c.User.ReadOnly) && (r.Bucket == "" || c.MayReach(r.Bucket))
}

// MayReach applies the key's list of buckets.
func (c *Caller) MayReach(bucket string) bool {
	return c.User.Buckets == nil || slices.Contains(c.User.Buckets, bucket)
}

// Controls tells whether the caller has all rights to b and its objects. Nobody controls a linked bucket.
func (c *Caller) Controls(b object.Bucket) bool {
	if c.isLinked(b.Name) {
		return false
	}
	if c.User.Buckets != nil {
		return c.MayReach(b.Name)
	}
	return !c.IsStranger() && c.User.Name == b.Owner
}

// May tells whether the caller has a permission on b, or on an object in it, given the ACL of the one in question.
// Only those who control b have the empty permission.
func (c *Caller) May(b object.Bucket, stored string, p acl.Permission) bool {
	return c.Controls(b) || p != "" && acl.Decode(stored, b.Owner).Allows(c.User.Name, p, c.rules.publicACLs)
}

// InitialACL is the stored form of the list that a new bucket b, or a new object in b, starts with.
func (c *Caller) InitialACL(h http.Header, b object.Bucket) (string, error) {
	list, err := acl.FromHeaders(h, b.Owner)
	if err != nil {
		return "", err
	}
	if list == nil {
		list = acl.Private(b.Owner)
	}
	if !c.IsStranger() && !c.Controls(b) {
		if h.Get("X-Amz-Acl") == "bucket-owner-read" {
			list = acl.List{{Account: b.Owner, Permission: acl.Read}}
		}
		list = append(list, acl.Private(c.User.Name)...) // a guest can read what it wrote
	}
	return c.VetACL(list, b.Owner)
}

// VetACL returns the stored form of a list, unless it names an unknown account, or is public where that is not allowed.
func (c *Caller) VetACL(list acl.List, owner string) (string, error) {
	if list.Public() && !c.rules.publicACLs {
		return "", apierr.New(http.StatusForbidden, "AccessDenied", "Public ACLs are blocked: the gateway runs without --allow-public-acls.")
	}
	for _, g := range list {
		if g.Account != "" && g.Account != owner && !c.Keys.HasAccount(g.Account) {
			return "", apierr.InvalidArgument("CanonicalUser/ID", g.Account, "Invalid id")
		}
	}
	return list.Encode(owner), nil
}
