package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/lifecycle"
	"mayfly/internal/store"
)

// need is what an operation asks of a caller who does not control the bucket.
type need struct {
	permission acl.Permission // none: only those who control the bucket
	ofObject   bool           // the object's ACL decides, once the handler has read it
	noBucket   bool           // any signed request will do
	// mayCache marks a hot operation that passes the bucket's reference to the
	// store before it reads the body or answers.
	mayCache bool
}

// mayAttempt judges a request by its key alone. It comes first, so that a stranger costs the catalog and the log nothing.
func (c *call) mayAttempt(r route) bool {
	if c.user.Name == "" {
		return c.config.AllowPublicACLs && !r.needs.noBucket
	}
	return !(r.changes() && c.user.ReadOnly) && (c.bucketName == "" || c.mayReach(c.bucketName))
}

// authorizeAndServe settles access and runs the operation.
//
// A cached bucket is used only to admit someone who controls it. That rests on
// the bucket's owner alone, which is fixed for an incarnation, and the store
// checks the incarnation in the same catalog read as the key. Every refusal, and
// everything that an ACL decides, comes from a fresh record.
func (c *call) authorizeAndServe(r route) error {
	if c.link != nil {
		return c.serveLinked(r)
	}
	if r.needs.noBucket {
		return r.serve(c)
	}
	if cached, ok := c.buckets.Get(c.bucketName); ok && r.needs.mayCache && c.controls(cached) && c.expected(cached, expectedOwner) {
		c.bucket = cached
		err := r.serve(c)
		if outdated := errors.Is(err, object.ErrBucketReplaced) || errors.Is(err, object.ErrNoSuchBucket); !outdated || c.body.Total() > 0 || c.keptAlive {
			return err
		}
	}
	var err error
	c.bucket, err = c.freshBucket(c.bucketName)
	if errors.Is(err, object.ErrNoSuchBucket) {
		return c.serveWithoutBucket(r)
	}
	if err != nil {
		return err
	}
	if !c.expected(c.bucket, expectedOwner) || !r.needs.ofObject && !c.may(c.bucket, c.bucket.ACL, r.needs.permission) {
		return apierr.AccessDenied()
	}
	if !r.needs.ofObject && !c.controls(c.bucket) {
		c.guestNeeds = r.needs.permission
	}
	if r.changes() && c.comparesETags() && c.isGuestWithoutListing() {
		return apierr.AccessDenied()
	}
	return r.serve(c)
}

// isGuestWithoutListing reports whether the caller is admitted only by the bucket's ACL, and may not list. It then must not
// learn ETags from conditions.
func (c *call) isGuestWithoutListing() bool {
	return c.guestNeeds != "" && !c.may(c.bucket, c.bucket.ACL, acl.Read)
}

func (c *call) freshBucket(name string) (object.Bucket, error) {
	if link := c.links.Find(name); link != nil {
		return bucketOf(link), c.checkLinkedName(name)
	}
	if !validBucketName(name) {
		return object.Bucket{}, object.ErrNoSuchBucket
	}
	read := c.store.Bucket
	if c.change != nil && name == c.bucketName {
		read = c.change.ReadBucket
	}
	b, err := read(c.ctx, name)
	if len(b.Lifecycle) > maxCachedRules {
		c.buckets.Remove(name)
		c.rulesLeftOut = c.rulesLeftOut || name == c.bucketName
		b.Lifecycle = nil
	} else if err == nil {
		c.buckets.Add(b.Name, b)
	} else if errors.Is(err, object.ErrNoSuchBucket) {
		c.buckets.Remove(name)
		err = c.explainAbsence(name)
	}
	return b, err
}

var errLinkedElsewhere = fmt.Errorf("%w: that bucket is linked on other gateways, but not on this one", object.ErrUnavailable)

// explainAbsence keeps a gateway that lacks a link, as in a rollout, from saying that its objects do not exist.
func (c *call) explainAbsence(name string) error {
	reserved, err := c.store.IsLinked(c.ctx, name)
	if reserved {
		return errLinkedElsewhere
	}
	return cmp.Or[error](err, object.ErrNoSuchBucket)
}

// mayReach applies the limit on the caller's key.
func (c *call) mayReach(bucket string) bool {
	return c.user.Buckets == nil || slices.Contains(c.user.Buckets, bucket)
}

// controls tells whether the caller has all rights to b and its objects. Nobody controls a linked bucket.
func (c *call) controls(b object.Bucket) bool {
	if c.links.Find(b.Name) != nil {
		return false
	}
	if c.user.Buckets != nil {
		return c.mayReach(b.Name)
	}
	return c.user.Name != "" && c.user.Name == b.Owner
}

// may tells whether the caller has a permission on b, or on an object in it,
// given the ACL of the one in question.
func (c *call) may(b object.Bucket, stored string, p acl.Permission) bool {
	return c.controls(b) || p != "" && acl.Decode(stored, b.Owner).Allows(c.user.Name, p, c.config.AllowPublicACLs)
}

// resolve returns a key's version if the caller has permission p on it. As on
// S3, only someone who may list the bucket learns that a key is absent.
func (c *call) resolve(b object.Bucket, key string, p acl.Permission) (*store.Reading, error) {
	if link := c.links.Find(b.Name); link != nil {
		return c.resolveLinked(link, key)
	}
	reading, err := c.store.Get(c.ctx, b.BucketRef, key)
	if (errors.Is(err, object.ErrNoSuchKey) || errors.Is(err, object.ErrInDoubt)) && !c.may(b, b.ACL, acl.Read) {
		return nil, apierr.AccessDenied()
	}
	if err == nil && !c.may(reading.Bucket, reading.Version.ACL, p) {
		reading.Close()
		return nil, apierr.AccessDenied()
	}
	if err == nil {
		reading.Bucket.Lifecycle = lifecycle.SoonestRule(reading.Bucket.Lifecycle, reading.Version)
	}
	return reading, err
}

// lookUp is resolve for the request's own object, when its bytes are not wanted.
func (c *call) lookUp(p acl.Permission) (object.Version, error) {
	reading, err := c.resolve(c.bucket, c.key, p)
	if err != nil {
		return object.Version{}, err
	}
	c.bucket = reading.Bucket
	return reading.Version, reading.Close()
}

const (
	expectedOwner       = "X-Amz-Expected-Bucket-Owner"
	expectedSourceOwner = "X-Amz-Source-Expected-Bucket-Owner"
)

func (c *call) expected(b object.Bucket, header string) bool {
	want := c.header(header)
	return want == "" || want == b.Owner
}
