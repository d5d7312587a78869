package s3api

import (
	"io"
	"net/http"
	"strconv"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

const (
	maxUpload     = 5 << 30 // bounds one PUT and one part
	maxUnmeasured = 1 << 20 // bounds one that does not give its length
)

// The types of checksum.
const (
	fullObject = "FULL_OBJECT"
	composite  = "COMPOSITE" // a checksum of the parts' checksums
)

func (c *ownHandler) putOrCopyObject() error {
	if _, ok := c.r.Header[copySourceHeader]; ok {
		return c.copyObject()
	}
	return c.putObject()
}

func (c *ownHandler) putObject() error {
	attributes, err := c.attributes()
	if err != nil {
		return err
	}
	promise, from, err := c.uploadSource()
	if err != nil {
		return err
	}
	body, release := c.upload(promise, attributes, from)
	defer release()
	v, err := c.change.Put(c.ctx, c.bucket.BucketRef, c.key, attributes, c.writeCondition(), body)
	if err != nil {
		return err
	}
	c.set("ETag", quoted(v.ETag))
	c.tellID(c.change.MadeID)
	c.set("x-amz-object-size", strconv.FormatInt(v.Size, 10))
	c.setChecksum(v.Checksum)
	c.setEncryption(attributes)
	rules, _ := c.allRules() // the write has succeeded, and is answered without them if need be
	c.set(classHeader, attributes.StorageClass)
	c.setExpiration(rules, object.Version{Key: c.key, Size: promise.Size, Modified: v.Modified, Attributes: attributes})
	return c.reply(http.StatusOK)
}

// uploadSource returns a body that will be stored, and its promise: the size and hashes that the request declares for it.
func (c *exchange) uploadSource() (payload.Promise, io.Reader, error) {
	c.ctx = admission.WithSenderClock(c.ctx, &c.body.Clock)
	p, err := c.promise()
	switch {
	case err != nil:
	case p.Size < 0 && c.r.ContentLength < 0:
		return c.measure(p)
	case p.Size < 0:
		err = s3err.GetAPIError(s3err.ErrMissingContentLength)
	case p.Size > maxUpload:
		err = s3err.GetEntityTooLargeErr(p.Size, maxUpload)
	}
	return p, &c.body, err
}

// measure finds the size of a body in HTTP's own chunks by holding it whole,
// since the store needs a size before the first byte. It refuses a body of over maxUnmeasured.
func (c *exchange) measure(p payload.Promise) (payload.Promise, io.Reader, error) {
	received, err := c.receiveWhole(&c.body, maxUnmeasured+1)
	p.Size = received.Len()
	if p.Size > maxUnmeasured {
		err = s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	return p, received, err
}

// upload hands bytes to the store, which commits them only if they match the promised size and hashes,
// and are encrypted as the attributes of their object say.
func (c *ownHandler) upload(promise payload.Promise, of object.Attributes, from io.Reader) (_ store.Body, release func()) {
	c.served.BytesStored = promise.Size
	return c.hashedBody(promise, of, from)
}

// hashedBody is upload for bytes that are not the request's one body. Several goroutines may call it.
func (c *ownHandler) hashedBody(promise payload.Promise, of object.Attributes, from io.Reader) (_ store.Body, release func()) {
	body := promise.Open(from)
	body.Share(c.hashing, c.hashLanes, fair.UserOf(c.ctx))
	body.TakePlace(c.hashPlaces)
	finish := func() (object.Digest, error) {
		verified, err := body.Verify()
		return digestOf(verified, promise.Algorithm), err
	}
	fromAgent := c.header(protocol.AskHeader) != ""
	return store.Body{
		Reader: body, Size: promise.Size, Spread: fromAgent, Finish: finish,
		Encryption: of.Encryption(), UnderKMS: c.kms.InUse(),
		CheckStored: func(blob stripe.Blob) error { return c.kms.RequireBody(c.ctx, blob, c.start) },
	}, body.Close
}

func digestOf(sums payload.Digest, algorithm payload.Algorithm) object.Digest {
	digest := object.Digest{ETag: sums.ETag}
	if algorithm != "" {
		digest.Checksum = object.Checksum{Algorithm: string(algorithm), Type: fullObject, Value: sums.Checksum}
	}
	return digest
}
