package access

// Rights are judged when a request's headers arrive, but its body may come hours later, and a
// ticket is used for as long. This file judges them again: before each commit, and at each use of a ticket.

import (
	"bytes"
	"time"

	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/s3api/users"
)

// KeepsRights reports whether the caller's key is still what it was for a change that uses these buckets. agent names
// the agent that sent the request, if one did. It errs towards refusing, since the client's next try is judged afresh.
func (c *Caller) KeepsRights(agent string, buckets ...string) bool {
	keys := c.rules.users.Keyring()
	if c.Session != nil && !time.Now().Before(c.renewedSession(agent).EndUnder(int64(keys.Grantor(c.Grantor).Role.MaxSeconds))) {
		return false
	}
	if c.Session != nil && c.rules.users.Revocations.RemovedSince(c.Grantor, c.Session.IssuedAt()) {
		return false
	}
	then := c.Keys.Grantor(c.Grantor)
	for _, bucket := range buckets {
		now, upheld := keys.Upholds(users.Reliance{
			Grantor: c.Grantor, Issued: c.Session != nil, Account: c.User.Name, Listed: c.User.Buckets != nil, Bucket: bucket,
		})
		if !upheld || now.User.ReadOnly || !bytes.Equal(now.Role.Policy, then.Role.Policy) {
			return false
		}
	}
	return true
}

// agentsRights is the same for all the keys that one agent gets by renewing its own.
type agentsRights struct{ agent, holder string }

// mostAgents is more than the 5,000 that a cluster is sized for.
const mostAgents = 8192

// NoteAgentsKey is for an agent's probe, of which a gateway gets two a second while it has a write of that agent's.
func (c *Caller) NoteAgentsKey(agent string) {
	if c.Session != nil && agent != "" {
		c.rules.agentKeys.Add(agentsRights{agent, c.Holder()}, c.renewedSession(agent))
	}
}

// renewedSession is the request's expiring key, or what the agent that signed with it has renewed it to.
func (c *Caller) renewedSession(agent string) *session.Session {
	latest, ok := c.rules.agentKeys.Get(agentsRights{agent, c.Holder()})
	if ok && latest.Issued > c.Session.Issued && latest.Expires.After(c.Session.Expires) {
		return latest
	}
	return c.Session
}

// Honours reports whether the key that signed a ticket's GET could still sign it, but for having expired.
func Honours(keys *users.Keyring, t ticket.Ticket) bool {
	g, upheld := keys.Upholds(users.Reliance{
		Grantor: t.Grantor, Issued: t.Origin.IssuedFrom != "", Account: t.Origin.User, Listed: t.Listed, Bucket: t.Origin.Bucket,
	})
	return upheld && (g.Policy == nil || g.Policy.Allows(policy.Request{Action: "GetObject", Path: t.Origin.Bucket + "/" + t.Origin.Key}))
}
