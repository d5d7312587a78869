package s3api

import (
	"encoding/xml"
	"maps"
	"net/http"
	"slices"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/linked"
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
func (c *call) readTags() (_ []syntax.Tag, text []byte, err error) {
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

func (c *call) replyTags(tags map[string]string) error {
	var set tagSet
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		set.Tag = append(set.Tag, syntax.Tag{Key: key, Value: tags[key]})
	}
	return c.replyXML("Tagging", tagging{TagSet: &set})
}

func noTags() object.Settings { return object.Settings{Tags: &map[string]string{}} }

func (c *call) getObjectTags() error {
	v, err := c.lookUp(acl.Read)
	if err != nil {
		return err
	}
	return c.replyTags(v.Tags)
}

func (c *call) putObjectTags() error {
	listed, text, err := c.readTags()
	if err != nil {
		return err
	}
	if c.link != nil {
		c.passed.Header = http.Header{"Content-Md5": {contentMD5(text)}} // S3 wants a checksum, and the client's may have come as a trailer
		return c.relayChange(c.link.Change(c.ctx, c.passed, linked.DocumentBody(text), c.linkedClient()))
	}
	tags, err := syntax.TagMap(listed, syntax.MaxObjectTags)
	if err != nil {
		return err
	}
	return c.setObject(object.Condition{}, object.Settings{Tags: &tags}, http.StatusOK)
}

func (c *call) deleteObjectTags() error {
	if c.link != nil {
		return c.relayChange(c.passDocument())
	}
	return c.setObject(object.Condition{}, noTags(), http.StatusNoContent)
}

func (c *call) setObject(when object.Condition, s object.Settings, status int) error {
	if err := c.change.SetObject(c.ctx, c.bucket.BucketRef, c.key, when, s); err != nil {
		return err
	}
	return c.reply(status)
}

func (c *call) getBucketTags() error {
	if len(c.bucket.Tags) == 0 {
		return s3err.GetBucketErr(s3err.ErrBucketTaggingNotFound, c.bucketName)
	}
	return c.replyTags(c.bucket.Tags)
}

func (c *call) putBucketTags() error {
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

func (c *call) deleteBucketTags() error { return c.setBucket(noTags(), http.StatusNoContent) }
