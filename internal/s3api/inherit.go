package s3api

// This file lets new bytes keep the tags, grants, storage class and encryption of the version that they replace, as a
// file does when it is written to. A PUT, or the start of an upload, names that version's id in protocol.KeepHeader.

import (
	"cmp"
	"errors"
	"maps"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
)

func (c *call) inherits() bool { return c.keeps() && !c.isCopy() }

// checkInheritance fails unless the key holds the version that the request names, and the caller could set what that has.
func (c *call) checkInheritance(held object.Version, hasTags, hasGrants bool) error {
	if c.header("X-Amz-Tagging") != "" {
		return apierr.InvalidRequest("A write that keeps an object's tags cannot have X-Amz-Tagging.")
	}
	if err := c.checkNamesNothingKept(); err != nil {
		return err
	}
	switch {
	case held.ID() != c.header(protocol.KeepHeader):
		return object.ErrPreconditionFailed
	case hasTags && !c.mayMoveTags(c.key), hasGrants && !c.mayMoveACL():
		return apierr.AccessDenied()
	}
	return nil
}

// inherit asks for an encryption again if the writer of the old bytes did, which also keeps short ones out of the log.
func (c *ownHandler) inherit(a object.Attributes) (object.Attributes, error) {
	if !c.inherits() || c.tookEffectEarlier() {
		return a, nil
	}
	held, err := c.lookUp(acl.Read)
	if err != nil {
		return a, err
	}
	a.Tags = held.Tags
	a.ACL = held.ACL
	a.StorageClass = held.StorageClass
	if err := c.checkInheritance(held, len(held.Tags) > 0, held.ACL != ""); err != nil {
		return a, err
	}
	encryption, err := c.encryption.Renew(c.ctx, held.Encryption())
	return a.WithEncryption(encryption), err
}

func (c *linkedHandler) inherit() error {
	if !c.inherits() {
		return nil
	}
	var asking errgroup.Group
	asking.Go(func() (err error) {
		c.inheritedGrants, err = c.link.Grants(c.ctx, c.key)
		return err
	})
	held, err := c.link.LookAfresh(c.ctx, c.key)
	if grantsErr := asking.Wait(); err != nil || grantsErr != nil {
		return cmp.Or(err, grantsErr)
	}
	hasTags := held.Header.Get(linked.TagCount) != ""
	if err := c.checkInheritance(held.Version, hasTags, len(c.inheritedGrants) > 0); err != nil {
		return err
	}
	if hasTags {
		if c.inheritedTags, err = tagsOfVersion(c.ctx, c.link, c.key, held); err != nil {
			return err
		}
		setTags(c.passed.Header, c.inheritedTags)
	}
	maps.Copy(c.passed.Header, held.Placement())
	maps.Copy(c.passed.Header, c.inheritedGrants)
	if class := c.passed.Header.Get(classHeader); class == "GLACIER" || class == "DEEP_ARCHIVE" { // nobody could read the new bytes
		c.passed.Header.Del(classHeader)
	}
	return nil
}

// whileGranted has a change that carries a key's grants over look at them again under the lock, since no id or ETag covers them.
// The bucket takes no condition on grants, so one that is changed directly after this look is still undone.
func (c *linkedHandler) whileGranted(client linked.Client, key, grantsHash string, otherwise error) linked.Client {
	check := client.Check
	client.Check = func() error {
		var asking errgroup.Group
		asking.Go(func() error {
			now, err := c.link.Grants(c.ctx, key)
			if errors.Is(err, object.ErrChanged) { // the key is absent, as the change's own condition will show
				return nil
			}
			if err == nil && linked.HashOfGrants(now) != grantsHash {
				return otherwise
			}
			return err
		})
		err := check()
		return cmp.Or(err, asking.Wait())
	}
	return client
}
