package s3api

import (
	"cmp"
	"errors"
	"reflect"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/store"
)

type copyResult struct {
	LastModified string `xml:",omitempty"`
	ETag         string
	Checksum     *element
	ChecksumType string `xml:",omitempty"`
}

// copyObject moves no bytes, unless it has to compute a new checksum, or to have them encrypted anew.
func (c *ownHandler) copyObject() error {
	from, err := c.findCopied()
	if err != nil {
		return err
	}
	order, err := c.copyOrder(from)
	if err != nil {
		return err
	}
	if order.Attributes, err = c.attributes(); err != nil {
		return err
	}
	algorithm, mayRewrite, err := c.copyAlgorithm(order)
	if err != nil {
		return err
	}
	v, made := c.change.MadeEarlier(c.key)
	switch {
	case made: // and its source may be gone by now
	case !mayRewrite && !c.keeps() && c.caller.Controls(from.bucket) && c.mayCopyTags(from):
		v, err = c.copyUnseen(order)
	default:
		v, err = c.copyAfterLooking(from, &order, algorithm)
	}
	if err != nil {
		return err
	}
	c.setEncryption(order.Attributes)
	c.set(classHeader, order.Attributes.StorageClass)
	c.setExpirationOfWritten(v)
	c.tellID(c.change.MadeID)
	return c.replyXML("CopyObjectResult", copyResult{syntax.XMLTime(v.Modified), quoted(v.ETag), checksumElement(v.Checksum), v.Checksum.Type})
}

// copyUnseen copies whichever version the source has at the commit. The KMS check may see an older one. That is safe,
// because a newer one has only just been stored, so its key works.
func (c *ownHandler) copyUnseen(order object.Copy) (object.Version, error) {
	if c.kms.InUse() {
		source, err := c.store.Head(c.ctx, order.From, order.FromKey)
		if err == nil {
			err = c.requireKeys(source)
		}
		if err != nil {
			return object.Version{}, err
		}
	}
	return c.change.Copy(c.ctx, c.bucket.BucketRef, c.key, c.writeCondition(), order)
}

// copyAfterLooking copies a source whose ACL, tags or checksum has to be seen first, or that is to be encrypted.
// It copies the very version that it saw. If that is gone it fails with object.ErrChanged, and serveRoute begins again.
func (c *ownHandler) copyAfterLooking(from copied, order *object.Copy, algorithm payload.Algorithm) (object.Version, error) {
	reading, err := c.readSource(from)
	if err != nil {
		return object.Version{}, err
	}
	defer reading.Close()
	seen := reading.Version
	if c.keeps() {
		order.Attributes = order.Attributes.WithEncryption(seen.Encryption())
		order.Attributes.ACL = seen.ACL
		order.Attributes.StorageClass = seen.StorageClass
	}
	var v object.Version
	switch {
	case !c.copiesFrom.isInStore():
		return c.rewrite(reading, *order, cmp.Or(algorithm, algorithmOf(seen)))
	case algorithm != "" && (string(algorithm) != seen.Checksum.Algorithm || seen.Checksum.Type != fullObject):
		v, err = c.rewrite(reading, *order, algorithm)
	case order.Attributes.Encryption().Algorithm != "" && !c.keeps(), // only a write shows how bytes are encrypted
		c.lostSources >= sharingTries && len(seen.Parts) == 0: // an upload in parts would get another ETag
		v, err = c.rewrite(reading, *order, payload.Algorithm(seen.Checksum.Algorithm))
	default:
		v, err = c.share(seen, *order, c.caller.Controls(from.bucket))
	}
	if errors.Is(err, object.ErrPreconditionFailed) {
		if now, _ := c.store.Head(c.ctx, order.From, order.FromKey); now.Stamp != seen.Stamp {
			c.lostSources++
			err = object.ErrChanged
		}
	}
	return v, err
}

// share copies without moving bytes. A copy that has lost its source before, and has no conditions, takes whichever version
// the source has at the commit, if it would have judged that alike.
func (c *ownHandler) share(seen object.Version, order object.Copy, controlsSource bool) (object.Version, error) {
	if err := c.requireKeys(seen); err != nil {
		return object.Version{}, err
	}
	when := c.writeCondition()
	anyLikeIt := c.lostSources > 0 && !c.keeps() && reflect.ValueOf(order.FromIf).IsZero() && reflect.ValueOf(when).IsZero()
	order.FromIf = object.Condition{Stamp: seen.Stamp}
	if anyLikeIt {
		order.FromIf = object.Like(&seen, !controlsSource)
	}
	v, err := c.change.Copy(c.ctx, c.bucket.BucketRef, c.key, when, order)
	if anyLikeIt && errors.Is(err, object.ErrPreconditionFailed) {
		c.lostSources++
		err = object.ErrChanged
	}
	return v, err
}

// requireKeys keeps the client waiting while the bucket is asked about a source's KMS keys, which takes long for a huge one.
func (c *ownHandler) requireKeys(v object.Version) error {
	if !c.kms.InUse() {
		return nil
	}
	defer c.keepAlive(c.start)()
	return c.kms.Require(c.ctx, v)
}

// rewrite copies by reading and writing the bytes.
func (c *ownHandler) rewrite(reading *store.Reading, order object.Copy, algorithm payload.Algorithm) (object.Version, error) {
	old := reading.Version
	if old.Size > maxUpload {
		return object.Version{}, s3err.GetCopySourceObjectTooLargeErr(maxUpload)
	}
	attributes := order.AttributesFrom(old.Attributes).WithEncryption(order.Attributes.Encryption()) // the source's is that of its own bytes
	when := c.writeCondition()
	if order.From.Name == c.bucketName && order.FromKey == c.key {
		// A copy onto itself must not undo a write or a delete that lands while its bytes are moved.
		when.Stamp = old.Stamp
		if when.Match == nil {
			when.Match = []string{object.Any} // a stamp alone would accept an absent key
		}
	}
	stream, err := c.openSource(reading, span{length: old.Size})
	if err != nil {
		return object.Version{}, err
	}
	defer stream.Close()
	body, release := c.upload(payload.Promise{Size: old.Size, Algorithm: algorithm}, attributes, stream)
	defer release()
	defer c.keepAlive(c.start)()
	return c.change.Put(c.ctx, c.bucket.BucketRef, c.key, attributes, when, body)
}
