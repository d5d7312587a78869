package s3api

import (
	"crypto/sha256"
	"fmt"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/users"
)

// caller is who signed a request. Its user is zero if nobody did.
type caller struct {
	// user is the entry in the users file. For an expiring key, it is the entry that the key
	// was issued from, so all of a user's keys share one turn at admission.
	user users.User
	// grantor must stay in the keyring for the caller's rights to last.
	grantor users.Fingerprint
	// secret is that of the key that signed, and not of the one that it was issued from.
	secret  string
	session *session.Session // nil unless the key is an expiring one
	scope   scope            // nil if no policy limits the key
}

// authenticate checks the request's signature, and finds its caller. For a call to STS it is
// given the SHA-256 of the body.
func (c *call) authenticate(stsPayload string) (err error) {
	claimed := caller{grantor: users.User{}.Fingerprint()}
	verifier := auth.Verifier{Region: c.config.Region, STSPayload: stsPayload, Secret: func(accessKey, token string) (_ string, err error) {
		claimed, err = c.findCaller(accessKey, token)
		if err == nil { // an unknown key is not recorded: it may be a misplaced secret
			c.served.AccessKey = accessKey
		}
		return claimed.secret, err
	}}
	c.identity, err = verifier.Verify(auth.Request{Request: c.r, Query: c.query, HostBucket: c.hostBucket}, c.start)
	if err != nil {
		return err
	}
	if claimed.session != nil && claimed.session.Policy != "" {
		p, err := policy.Parse(claimed.session.Policy)
		if err != nil { // a gateway of a later version issued it
			return s3err.GetAPIError(s3err.ErrInvalidToken)
		}
		claimed.scope = append(claimed.scope, p)
	}
	c.caller = claimed
	c.served.User = c.user.Name
	c.chargeTo(c.user.Name)
	if c.session != nil {
		c.recordSession(c.session, c.user)
	}
	return nil
}

// chargeTo has the rest of the request wait its turns as that account's.
func (c *call) chargeTo(account string) {
	user := fair.User{Name: account, Weight: c.keys.Weight(account)}
	c.ctx = fair.WithUser(c.ctx, user)
	nonblock.Charge(c.conn.Socket(), user)
}

func (c *call) recordSession(s *session.Session, from users.User) {
	c.served.User = from.Name
	c.served.IssuedFrom = from.AccessKey
	c.served.Session = s.Role + "/" + s.Name
	c.served.Subject = s.Subject
}

func (c *call) findCaller(accessKey, token string) (caller, error) {
	if c.keys.Unknown() {
		return caller{}, apierr.Unavailable()
	}
	if token == "" || c.config.Sessions.Secret == "" {
		user, known := c.keys.User(accessKey)
		if !known {
			return caller{}, s3err.GetInvalidAccessKeyIdErr(accessKey)
		}
		return caller{user: user, grantor: user.Fingerprint(), secret: user.SecretKey}, nil
	}
	s, err := c.config.Sessions.Open(token, accessKey)
	if err != nil {
		return caller{}, s3err.GetAPIError(s3err.ErrInvalidToken)
	}
	c.served.AccessKey = accessKey // we issued it, so even a refusal may name it
	from, stands := c.keys.Find(s.Grantor, true)
	if !c.start.Before(s.EndUnder(int64(from.Role.MaxSeconds))) {
		return caller{}, apierr.New(http.StatusBadRequest, "ExpiredToken", "The provided token has expired.")
	}
	if !stands {
		return caller{}, s3err.GetInvalidAccessKeyIdErr(accessKey)
	}
	found := caller{user: from.User, grantor: s.Grantor, secret: s.SecretKey, session: s}
	if from.Policy != nil {
		found.scope = scope{from.Policy}
	}
	return found, nil
}

// sessionHolder begins the name under which an expiring key holds tickets. No access key has a colon.
const sessionHolder = "session:"

// holder is the name under which the caller holds tickets. An agent's download outlasts the
// renewal of its key, so expiring keys share a name if they have the same origin and limits.
func (c caller) holder() string {
	if c.session == nil {
		return c.user.AccessKey
	}
	origin := fmt.Appendf(nil, "%q", []string{c.user.AccessKey, c.session.Role, c.session.Subject, c.session.Policy})
	return fmt.Sprintf("%s%x", sessionHolder, sha256.Sum256(origin))
}
