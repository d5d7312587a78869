package s3api

import (
	"errors"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
)

func (c *ownHandler) getBucketACL() error { return c.replyACL(c.bucket.ACL) }

func (c *ownHandler) getObjectACL() error {
	v, err := c.lookUp(acl.ReadACP)
	if err != nil {
		return err
	}
	return c.replyACL(v.ACL)
}

func (c *ownHandler) replyACL(stored string) error {
	return c.replyXML("AccessControlPolicy", acl.Decode(stored, c.bucket.Owner).Document(c.bucket.Owner))
}

func (c *ownHandler) putBucketACL() error {
	stored, err := c.replacementACL()
	if err != nil {
		return err
	}
	return c.setBucket(object.Settings{ACL: &stored}, http.StatusOK)
}

func (c *ownHandler) putObjectACL() error {
	if c.tookEffectEarlier() { // the object may be gone by now
		return c.reply(http.StatusOK)
	}
	seen, err := c.lookUp(acl.WriteACP)
	if err != nil {
		return err
	}
	stored, err := c.replacementACL()
	if err != nil {
		return err
	}
	var when object.Condition
	if !c.caller.Controls(c.bucket) {
		when.Stamp = seen.Stamp // a guest's right came with that version, and ends with it
	}
	err = c.setObject(when, object.Settings{ACL: &stored}, http.StatusOK)
	if errors.Is(err, object.ErrPreconditionFailed) {
		return apierr.New(http.StatusConflict, "ConditionalRequestConflict", "The object changed during this request. Try again.")
	}
	return err
}

// replacementACL is the stored form of the list in a PUT ?acl.
func (c *ownHandler) replacementACL() (string, error) {
	list, err := acl.FromHeaders(c.r.Header, c.bucket.Owner)
	if err != nil {
		return "", err
	}
	text, err := c.readDocument(smallDocument)
	switch {
	case err != nil:
	case list != nil && len(text) > 0:
		err = s3err.GetAPIError(s3err.ErrUnexpectedContent)
	case list == nil && len(text) == 0:
		err = apierr.New(http.StatusBadRequest, "MissingSecurityHeader", "Your request was missing a required header")
	case list == nil:
		list, err = acl.Parse(text, c.bucket.Owner)
	}
	if err != nil {
		return "", err
	}
	return c.caller.VetACL(list, c.bucket.Owner)
}
