package s3api

import (
	"encoding/xml"
	"maps"
	"net/http"
	"slices"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/syntax"
)

type tagging struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *tagSet
}

type tagSet struct{ Tag []syntax.Tag }

// readTags also returns the document as it came.
func (c *exchange) readTags() (_ []syntax.Tag, text []byte, err error) {
	if text, err = c.readDocument(4 * smallDocument); err != nil {
		return nil, nil, err
	}
	var document tagging
	if err := syntax.DecodeXML(text, &document); err != nil {
		return nil, nil, err
	}
	if document.TagSet == nil { // which must not be taken for no tags
		return nil, nil, apierr.MalformedXML()
	}
	return document.TagSet.Tag, text, nil
}

func (c *ownHandler) replyTags(tags map[string]string) error {
	var set tagSet
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		set.Tag = append(set.Tag, syntax.Tag{Key: key, Value: tags[key]})
	}
	return c.replyXML("Tagging", tagging{TagSet: &set})
}

func noTags() object.Settings { return object.Settings{Tags: &map[string]string{}} }

func (c *ownHandler) getObjectTags() error {
	v, err := c.lookUp(acl.Read)
	if err != nil {
		return err
	}
	return c.replyTags(v.Tags)
}

func (c *ownHandler) putObjectTags() error {
	listed, _, err := c.readTags()
	if err != nil {
		return err
	}
	tags, err := syntax.TagMap(listed, syntax.MaxObjectTags)
	if err != nil {
		return err
	}
	return c.setObject(object.Condition{}, object.Settings{Tags: &tags}, http.StatusOK)
}

func (c *ownHandler) deleteObjectTags() error {
	return c.setObject(object.Condition{}, noTags(), http.StatusNoContent)
}

func (c *ownHandler) setObject(when object.Condition, s object.Settings, status int) error {
	if err := c.change.SetObject(c.ctx, c.bucket.BucketRef, c.key, when, s); err != nil {
		return err
	}
	return c.reply(status)
}

func (c *ownHandler) getBucketTags() error {
	if len(c.bucket.Tags) == 0 {
		return s3err.GetBucketErr(s3err.ErrBucketTaggingNotFound, c.bucketName)
	}
	return c.replyTags(c.bucket.Tags)
}

func (c *ownHandler) putBucketTags() error {
	listed, _, err := c.readTags()
	if err != nil {
		return err
	}
	tags, err := syntax.TagMap(listed, syntax.MaxBucketTags)
	if err != nil {
		return err
	}
	return c.setBucket(object.Settings{Tags: &tags}, http.StatusNoContent)
}

func (c *ownHandler) deleteBucketTags() error { return c.setBucket(noTags(), http.StatusNoContent) }
