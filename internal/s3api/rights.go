package s3api

// Rights are judged when a request's headers arrive, but its body may come hours later, and a
// ticket is used for as long. This file judges them again: before each commit, and at each use of a ticket.

import (
	"bytes"
	"errors"
	"time"

	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/s3api/users"
)

var errRightsEnded = errors.New("its key has expired, or has lost rights that it had")

// checkRights reports whether a change is still allowed. It errs towards refusing, since the
// client gets 503, and its next try is judged afresh.
func (c *call) checkRights() error {
	role := c.users.Keyring().Grantor(c.grantor).Role
	if c.session != nil && !time.Now().Before(c.renewedSession().EndUnder(int64(role.MaxSeconds))) {
		return errRightsEnded
	}
	buckets := []string{c.bucketName}
	if c.isCopy() {
		source, _, _ := parseCopySource(c.header(copySourceHeader)) // it has been read once
		buckets = append(buckets, source)
		if now := c.config.Linked.Find(source); c.links.Find(source) != nil && (now == nil || !now.Admits(c.user.Name, false)) {
			return errRightsEnded
		}
	}
	then := c.keys.Grantor(c.grantor)
	for _, bucket := range buckets {
		now, upheld := c.users.Keyring().Upholds(users.Reliance{
			Grantor: c.grantor, Issued: c.session != nil, Account: c.user.Name, Listed: c.user.Buckets != nil, Bucket: bucket,
		})
		if !upheld || now.User.ReadOnly || !bytes.Equal(now.Role.Policy, then.Role.Policy) {
			return errRightsEnded
		}
	}
	return c.checkGuest()
}

// agentsRights is the same for all the keys that one agent gets by renewing its own.
type agentsRights struct{ agent, holder string }

// mostAgents is more than the 5,000 that a cluster is sized for.
const mostAgents = 8192

func (c *call) agentsRights() agentsRights {
	return agentsRights{c.agentName(), c.holder()}
}

// noteAgentsKey is for an agent's probe, of which a gateway gets two a second while it has a write of that agent's.
func (c *call) noteAgentsKey() {
	if c.session != nil && c.agentName() != "" {
		c.agentKeys.Add(c.agentsRights(), c.renewedSession())
	}
}

// renewedSession is the request's expiring key, or what the agent that signed with it has renewed it to.
func (c *call) renewedSession() *session.Session {
	if latest, ok := c.agentKeys.Get(c.agentsRights()); ok && latest.Issued > c.session.Issued && latest.Expires.After(c.session.Expires) {
		return latest
	}
	return c.session
}

// checkGuest reads the bucket's ACL again, if that is what admitted the caller.
func (c *call) checkGuest() error {
	if c.guestNeeds == "" {
		return nil
	}
	c.change.NoteGuest()
	now, err := c.store.Bucket(c.ctx, c.bucketName)
	if err == nil && !c.may(now, now.ACL, c.guestNeeds) {
		return errRightsEnded
	}
	return err
}

// honours reports whether the key that signed a ticket's GET could still sign it, but for having expired.
func (c *call) honours(t ticket.Ticket) bool {
	g, upheld := c.keys.Upholds(users.Reliance{
		Grantor: t.Grantor, Issued: t.Origin.IssuedFrom != "", Account: t.Origin.User, Listed: t.Listed, Bucket: t.Origin.Bucket,
	})
	return upheld && (g.Policy == nil || g.Policy.Allows(policy.Request{Action: "GetObject", Path: t.Origin.Bucket + "/" + t.Origin.Key}))
}
