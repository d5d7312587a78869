package s3api

import (
	"errors"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/kms"
	"mayfly/internal/s3api/lifecycle"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// ownSource reads the objects of one of the store's own buckets.
type ownSource struct {
	*call
	name string
	from object.Bucket
}

// source is the request's own bucket, once access to it is settled.
func (c *ownHandler) source() *ownSource {
	return &ownSource{call: c.call, name: c.bucketName, from: c.bucket}
}

func (c *ownHandler) getObject() error { return c.sendObject(c.source()) }

func (c *ownHandler) headObject() error { return c.describeObject(c.source()) }

// lookUp returns the version of the request's own object, when its bytes are not wanted.
func (c *ownHandler) lookUp(p acl.Permission) (object.Version, error) {
	return c.versionOf(c.source().resolveFor(c.key, p))
}

func (c *ownSource) resolve(key string) (*store.Reading, error) { return c.resolveFor(key, acl.Read) }

// resolveFor returns a key's version if the caller has permission p on it. As on
// S3, only someone who may list the bucket learns that a key is absent.
func (c *ownSource) resolveFor(key string, p acl.Permission) (*store.Reading, error) {
	reading, err := c.store.Get(c.ctx, c.from.BucketRef, key)
	if (errors.Is(err, object.ErrNoSuchKey) || errors.Is(err, object.ErrInDoubt)) && !c.caller.May(c.from, c.from.ACL, acl.Read) {
		return nil, apierr.AccessDenied()
	}
	if err == nil && !c.caller.May(reading.Bucket, reading.Version.ACL, p) {
		reading.Close()
		return nil, apierr.AccessDenied()
	}
	if err == nil {
		reading.Bucket.Lifecycle = lifecycle.SoonestRule(reading.Bucket.Lifecycle, reading.Version)
	}
	return reading, err
}

// mayUseKMS reports whether a version's bytes may be under a KMS key. The version names one only if its writer did, so
// the backing bucket's default encryption counts too.
func (c *ownSource) mayUseKMS(v object.Version, forDisk bool) bool {
	return c.kms.InUse() || v.Encryption().UsesKMS() || forDisk && c.kms.MayHaveUsed(c.ctx)
}

func (c *ownSource) checkKMS(v object.Version, wanted span) error {
	check := c.kms.CheckRead
	if c.served.Operation == "CopyObject" {
		check = c.kms.CheckCopy
	}
	return check(c.ctx, v, kms.Span{Offset: wanted.offset, Length: wanted.length})
}

func (c *ownSource) grantFor(reading *store.Reading) *ticket.Grant {
	if c.caller.Controls(reading.Bucket) {
		return nil
	}
	named := acl.Decode(reading.Version.ACL, reading.Bucket.Owner).Allows(c.caller.User.Name, acl.Read, false)
	return &ticket.Grant{First: reading.Entry, Entry: reading.Entry, ByGroup: !named, Version: stripe.NameOf(reading.Version.Blobs)}
}

func (c *ownSource) find() (_ object.Bucket, err error) {
	c.from = c.bucket
	if c.name != c.bucketName {
		c.from, _, err = c.readBucket(c.ctx, c.name, c.store.Bucket)
	}
	if errors.Is(err, object.ErrNoSuchBucket) {
		err = s3err.GetBucketErr(s3err.ErrNoSuchBucket, c.name)
	}
	if err == nil && !c.expected(c.from, expectedSourceOwner) {
		err = apierr.AccessDenied()
	}
	return c.from, err
}

func (*ownSource) isInStore() bool { return true }

func (*ownSource) staysOpen() bool { return true } // see store.Write.NoteSource

func (*ownSource) mayLackETags() bool { return false }
