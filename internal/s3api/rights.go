package s3api

// Rights are judged when a request's headers arrive, but its body may come hours later, and a
// ticket is used for as long. This file judges them again: before each commit, and at each use of a ticket.

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/ticket"
)

var errRightsEnded = errors.New("its key has expired, or has lost rights that it had")

// reliance is what the users file must go on saying for an access to a bucket to stay allowed.
type reliance struct {
	grantor fingerprint
	issued  bool // the key was an expiring one
	account string
	listed  bool // the key had a list of buckets, and so reached them whoever owns them
	bucket  string
}

// upholds returns the grantor as it is now, and whether it still gives what was relied on.
func (k *keyring) upholds(r reliance) (grantor, bool) {
	if r.grantor == (User{}).fingerprint() { // an anonymous request rests on ACLs alone
		return grantor{}, true
	}
	g, stands := k.find(r.grantor, r.issued)
	reaches := slices.Contains(g.user.Buckets, r.bucket) || g.user.Buckets == nil && !r.listed
	return g, stands && reaches && g.user.Name == r.account
}

// checkRights reports whether a change is still allowed. It errs towards refusing, since the
// client gets 503, and its next try is judged afresh.
func (c *call) checkRights() error {
	if c.session != nil && !time.Now().Before(c.session.Expires) {
		return errRightsEnded
	}
	buckets := []string{c.bucketName}
	if c.isCopy() {
		source, _, _ := parseCopySource(c.header(copySourceHeader)) // it has been read once
		buckets = append(buckets, source)
	}
	then := c.keys.grantors[c.grantor]
	for _, bucket := range buckets {
		now, upheld := c.keyring.Load().upholds(reliance{c.grantor, c.session != nil, c.user.Name, c.user.Buckets != nil, bucket})
		if !upheld || now.user.ReadOnly || !bytes.Equal(now.role.Policy, then.role.Policy) {
			return errRightsEnded
		}
	}
	return c.checkGuest()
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
func (k *keyring) honours(t ticket.Ticket) bool {
	g, upheld := k.upholds(reliance{t.Grantor, t.Origin.IssuedFrom != "", t.Origin.User, t.Listed, t.Origin.Bucket})
	return upheld && (g.policy == nil || g.policy.Allows(policy.Request{Action: "GetObject", Path: t.Origin.Bucket + "/" + t.Origin.Key}))
}
