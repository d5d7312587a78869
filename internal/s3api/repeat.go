package s3api

// This file serves a write that an agent sends again, after another gateway has failed it. See store/repeat.go.

import (
	"errors"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
)

// mostEarlierTries bounds the commits that one request can ask for. An agent makes fewer tries.
const mostEarlierTries = 4

// recallEarlierTry finds out whether an earlier try of a repeated write has taken effect. Call it before anything else
// about the change is judged.
func (c *ownHandler) recallEarlierTry(r route) error {
	if c.header(protocol.KindHeader) != "" {
		c.r.Header.Del(protocol.KindHeader) // a copy may begin again
		c.sendInterim(protocol.StatusRepeatable, nil)
	}
	_, texts := c.repeated()
	var ids []catalog.CommandID
	for _, text := range texts {
		id, ok := catalog.ParseCommandID(text)
		if !ok || len(ids) == mostEarlierTries {
			return apierr.InvalidArgument(protocol.RepeatHeader, text, "That is not the id of a write.")
		}
		ids = append(ids, id)
	}
	if len(ids) > 0 {
		if err := c.checkMayRecall(r); err != nil {
			return err
		}
	}
	err := c.change.Repeat(c.ctx, ids...)
	if err == nil && c.served.Operation != "DeleteObjects" { // whose other keys may have been deleted
		c.vouchUnmade()
	}
	return err
}

// checkMayRecall fails unless the caller may make the change that it says it repeats. A recall adds to the log, which a
// request that is denied must not do. It cannot wait for the operation's own checks, since the earlier try may have
// deleted what those look at.
func (c *ownHandler) checkMayRecall(r route) error {
	if !c.caller.InScope(c.asked(r)) || r.name == "DeleteObjects" && !c.caller.MayDeleteSomething(c.bucketName) {
		return apierr.AccessDenied()
	}
	if r.needs.noBucket {
		return nil
	}
	b, err := c.store.Bucket(c.ctx, c.bucketName)
	gone := errors.Is(err, object.ErrNoSuchBucket)
	switch {
	case gone && !c.caller.IsStranger(): // nothing says any more whose it was, and this caller could make it
		return nil
	case gone:
		return apierr.AccessDenied()
	case err != nil || c.caller.Controls(b):
		return err
	case r.needs.ofObject:
		reading, err := (&ownSource{call: c.call, name: b.Name, from: b}).resolveFor(c.key, r.needs.permission)
		if err != nil {
			return err
		}
		return reading.Close()
	case !c.caller.May(b, b.ACL, r.needs.permission):
		return apierr.AccessDenied()
	}
	return nil
}

// serveWithoutBucket refuses a request whose bucket does not exist, unless it is a repeat that must be told what an
// earlier try did. Such a repeat is served with a reference that matches no bucket, so it can change nothing more.
func (c *ownHandler) serveWithoutBucket(r route) error {
	_, ids := c.repeated()
	mayHaveDeleted := len(ids) > 0 && r.name == "DeleteObjects" // which recalls each of its keys by itself
	if !c.tookEffectEarlier() && !mayHaveDeleted {
		return object.ErrNoSuchBucket
	}
	c.bucket = object.Bucket{BucketRef: object.BucketRef{Name: c.bucketName}, Owner: c.caller.User.Name}
	return r.own(c)
}

func (c *call) tookEffectEarlier() bool { return c.change != nil && c.change.TookEffectEarlier() }

// vouchUnmade tells the agent that no earlier try has taken effect, if that is so. Only then may the agent pass a
// refusal on to its client. Call it after all earlier tries have been recalled.
func (c *ownHandler) vouchUnmade() {
	if _, ids := c.repeated(); len(ids) > 0 && !c.tookEffectEarlier() {
		c.set(protocol.UnmadeHeader, "1")
	}
}
