package s3api

import (
	"errors"
	"maps"
	"net/http"
	"strings"

	"mayfly/internal/base/fair"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/access"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/users"
)

// authenticate checks the request's signature, and finds its caller. For a call to STS it is
// given the SHA-256 of the body.
func (c *call) authenticate(stsPayload string) (err error) {
	claimed := c.caller
	verifier := auth.Verifier{Region: c.config.Region, STSPayload: stsPayload, Secret: func(accessKey, token string) (string, error) {
		found, known, err := c.caller.Claim(accessKey, token, c.start)
		if known {
			c.served.AccessKey = accessKey
		}
		claimed = found
		return claimed.Secret, err
	}}
	c.identity, err = verifier.Verify(auth.Request{Request: c.r, Query: c.query, HostBucket: c.hostBucket}, c.start)
	if err != nil {
		return err
	}
	if err := claimed.ApplySessionPolicy(); err != nil {
		return err
	}
	c.caller = claimed
	c.served.User = claimed.User.Name
	c.chargeTo(claimed.User.Name)
	if claimed.Session != nil {
		c.recordSession(claimed.Session, claimed.User)
	}
	return nil
}

// chargeTo has the rest of the request wait its turns as that account's.
func (c *call) chargeTo(account string) {
	user := fair.User{Name: account, Weight: c.caller.Keys.Weight(account)}
	c.ctx = fair.WithUser(c.ctx, user)
	nonblock.Charge(c.conn.Socket(), user)
}

func (c *call) recordSession(s *session.Session, from users.User) {
	c.served.User = from.Name
	c.served.IssuedFrom = from.AccessKey
	c.served.Session = s.Role + "/" + s.Name
	c.served.Subject = s.Subject
}

// asked is the request as the rules of access see it.
func (c *call) asked(r route) access.Request {
	return access.Request{
		Operation: r.name, Bucket: c.bucketName, Key: c.key, Query: c.query, Header: c.r.Header, Changes: r.changes(), ComparesETags: c.comparesETags(),
	}
}

var errRightsEnded = errors.New("its key has expired, or has lost rights that it had")

// checkRights fails if a change is no longer allowed. Its client gets 503, and the next try is judged afresh.
func (c *call) checkRights() error {
	buckets := []string{c.bucketName}
	if c.isCopy() {
		if !c.copiesFrom.staysOpen() {
			return errRightsEnded
		}
		source, _, _ := parseCopySource(c.header(copySourceHeader)) // it has been read once
		buckets = append(buckets, source)
	}
	if !c.caller.KeepsRights(c.agentName(), buckets...) {
		return errRightsEnded
	}
	return c.handler.checkAllowed()
}

// writer is a call's client, as the store sees it.
type writer struct{ *call }

// Allowed implements store.Client.
func (w writer) Allowed() error { return w.checkRights() }

// Waiting implements store.Client.
func (w writer) Waiting(id catalog.CommandID) error {
	_, earlier := w.repeated()
	question := http.Header{protocol.WriteHeader: {strings.Join(append(earlier, id.String()), " ")}}
	if preview := w.preview.Load(); preview != nil {
		maps.Copy(question, *preview)
	}
	return w.askClient(question)
}

func (c *call) checkWaiting() error {
	if err := c.checkRights(); err != nil {
		return err
	}
	return c.askClient(nil)
}
