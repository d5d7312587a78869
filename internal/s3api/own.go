package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
)

// ownHandler serves a request for one of the store's own buckets, or for none. Its operations are in the files that are
// named after them: put.go, list.go and so on.
type ownHandler struct {
	*call
	// A guest is a caller whom only the bucket's ACL admits. guestNeeds is the permission that the ACL must go on granting it.
	guestNeeds acl.Permission
	// lostSources counts the tries of a copy whose source was replaced before they could commit.
	lostSources int
	// rulesLeftOut says that bucket lacks its lifecycle rules, which are too many to hold while a client is slow.
	rulesLeftOut bool
}

func (*ownHandler) judgesHeader(string) bool { return false }

func (*ownHandler) mayBeRepeated() bool { return true }

func (c *ownHandler) beginChange(r route) error {
	if err := c.checkWritable(); err != nil {
		return err
	}
	c.change = c.newWrite(writer{c.call})
	if err := c.recallEarlierTry(r); err != nil {
		return err
	}
	if err := c.shedWrite(); err != nil && !c.tookEffectEarlier() {
		return err
	}
	return nil
}

// checkWritable refuses a change that the store's bucket would not keep.
func (c *ownHandler) checkWritable() error {
	if err := c.config.AllowWrite(); err != nil {
		return apierr.New(http.StatusServiceUnavailable, "ServiceUnavailable", "Writes are refused, because "+err.Error()+".")
	}
	return nil
}

// serve settles access and runs the operation.
//
// A cached bucket is used only to admit someone who controls it. That rests on
// the bucket's owner alone, which changes only if the bucket is deleted and created again.
// The store checks for that in the same catalog read as the key. Every refusal, and
// everything that an ACL decides, comes from a fresh record.
func (c *ownHandler) serve(r route) error {
	if r.needs.noBucket {
		return r.own(c)
	}
	if cached, ok := c.buckets.Get(c.bucketName); ok && r.needs.mayCache && c.caller.Controls(cached) && c.expected(cached, expectedOwner) {
		c.bucket = cached
		err := r.own(c)
		if outdated := errors.Is(err, object.ErrBucketReplaced) || errors.Is(err, object.ErrNoSuchBucket); !outdated || c.body.Total() > 0 || c.keptAlive {
			return err
		}
	}
	var err error
	c.bucket, err = c.freshBucket()
	if errors.Is(err, object.ErrNoSuchBucket) {
		return c.serveWithoutBucket(r)
	}
	if err != nil {
		return err
	}
	if !c.expected(c.bucket, expectedOwner) || !r.needs.ofObject && !c.caller.May(c.bucket, c.bucket.ACL, r.needs.permission) {
		return apierr.AccessDenied()
	}
	if !r.needs.ofObject && !c.caller.Controls(c.bucket) {
		c.guestNeeds = r.needs.permission
	}
	if r.changes() && c.comparesETags() && c.isGuestWithoutListing() {
		return apierr.AccessDenied()
	}
	return r.own(c)
}

// isGuestWithoutListing reports whether the caller is admitted only by the bucket's ACL, and may not list. It then must not
// learn ETags from conditions.
func (c *ownHandler) isGuestWithoutListing() bool {
	return c.guestNeeds != "" && !c.caller.May(c.bucket, c.bucket.ACL, acl.Read)
}

// checkGuest reads the bucket's ACL again, if that is what admitted the caller.
func (c *ownHandler) checkGuest() error {
	if c.guestNeeds == "" {
		return nil
	}
	c.change.NoteGuest()
	now, err := c.store.Bucket(c.ctx, c.bucketName)
	if err == nil && !c.caller.May(now, now.ACL, c.guestNeeds) {
		return errRightsEnded
	}
	return err
}

func (c *ownHandler) checkAllowed() error {
	if err := c.checkGuest(); err != nil {
		return err
	}
	return c.checkWritable() // the answers to this write's own segments may have revealed a lifecycle rule
}

func (c *ownHandler) isCallers() (bool, error) {
	b, err := c.freshBucket()
	if errors.Is(err, object.ErrNoSuchBucket) {
		return false, nil
	}
	return c.caller.Controls(b), err
}

// freshBucket reads the record of the request's bucket from the catalog.
func (c *ownHandler) freshBucket() (object.Bucket, error) {
	read := c.store.Bucket
	if c.change != nil {
		read = c.change.ReadBucket
	}
	b, rulesLeftOut, err := c.readBucket(c.ctx, c.bucketName, read)
	c.rulesLeftOut = c.rulesLeftOut || rulesLeftOut
	return b, err
}

// readBucket reads a bucket's record, and keeps the cache of them up to date.
func (s *Server) readBucket(ctx context.Context, name string, read func(context.Context, string) (object.Bucket, error)) (_ object.Bucket, rulesLeftOut bool, _ error) {
	if !validBucketName(name) {
		return object.Bucket{}, false, object.ErrNoSuchBucket
	}
	b, err := read(ctx, name)
	b.CORS = nil // they can be large, and cors.go reads them afresh
	rulesLeftOut = len(b.Lifecycle) > maxCachedRules
	if rulesLeftOut {
		s.buckets.Remove(name)
		b.Lifecycle = nil
	} else if err == nil {
		s.buckets.Add(b.Name, b)
	} else if errors.Is(err, object.ErrNoSuchBucket) {
		s.buckets.Remove(name)
		err = s.explainAbsence(ctx, name)
	}
	return b, rulesLeftOut, err
}

var errLinkedElsewhere = fmt.Errorf("%w: that bucket is linked on other gateways, but not on this one", object.ErrUnavailable)

// explainAbsence keeps a gateway that lacks a link, as in a rollout, from saying that its objects do not exist.
func (s *Server) explainAbsence(ctx context.Context, name string) error {
	reserved, err := s.store.IsLinked(ctx, name)
	if reserved {
		return errLinkedElsewhere
	}
	return cmp.Or[error](err, object.ErrNoSuchBucket)
}
