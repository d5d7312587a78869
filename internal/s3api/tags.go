package s3api

import (
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
)

const (
	maxObjectTags = 10
	maxBucketTags = 50
	maxTagKey     = 128 // characters
	maxTagValue   = 256
)

type tag struct{ Key, Value string }

type tagging struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  *tagSet
}

type tagSet struct{ Tag []tag }

// tagMap checks tags against S3's rules. It returns nil for none.
func tagMap(tags []tag, limit int) (map[string]string, error) {
	if len(tags) > limit {
		return nil, apiError(http.StatusBadRequest, "InvalidTag", fmt.Sprintf("There cannot be more than %d tags", limit))
	}
	if len(tags) == 0 {
		return nil, nil
	}
	byKey := map[string]string{}
	for _, t := range tags {
		if t.Key == "" || !validTagText(t.Key, maxTagKey) {
			return nil, s3err.GetInvalidTagErr(s3err.ErrInvalidTagKey, t.Key, "")
		}
		if !validTagText(t.Value, maxTagValue) {
			return nil, s3err.GetInvalidTagErr(s3err.ErrInvalidTagValue, t.Key, t.Value)
		}
		if _, repeated := byKey[t.Key]; repeated {
			return nil, s3err.GetAPIError(s3err.ErrDuplicateTagKey)
		}
		byKey[t.Key] = t.Value
	}
	return byKey, nil
}

func validTagText(text string, limit int) bool {
	return utf8.RuneCountInString(text) <= limit && !strings.ContainsFunc(text, func(r rune) bool {
		return !unicode.In(r, unicode.L, unicode.Z, unicode.N) && !strings.ContainsRune("_.:/=+-@", r)
	})
}

// parseTagHeader reads x-amz-tagging, which is spelt like a query.
func parseTagHeader(header string) (map[string]string, error) {
	values, err := url.ParseQuery(header)
	var tags []tag
	for key := range values {
		if err == nil && key != "" && len(values[key]) == 1 {
			tags = append(tags, tag{key, values.Get(key)})
		}
	}
	if err != nil || len(tags) != len(values) {
		return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgURLEncodedTagging, header)
	}
	return tagMap(tags, maxObjectTags)
}

// readTags also returns the document as it came.
func (c *call) readTags() (_ []tag, text []byte, err error) {
	if text, err = c.readDocument(4 * smallDocument); err != nil {
		return nil, nil, err
	}
	var document tagging
	if err := decodeXML(text, &document); err != nil {
		return nil, nil, err
	}
	if document.TagSet == nil { // which must not be taken for no tags
		return nil, nil, errMalformedXML()
	}
	return document.TagSet.Tag, text, nil
}

func (c *call) replyTags(tags map[string]string) error {
	var set tagSet
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		set.Tag = append(set.Tag, tag{key, tags[key]})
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
		return c.relayChange(c.link.Change(c.ctx, c.passed, documentBody(text), c.linkedClient()))
	}
	tags, err := tagMap(listed, maxObjectTags)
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
	tags, err := tagMap(listed, maxBucketTags)
	if err != nil {
		return err
	}
	return c.setBucket(object.Settings{Tags: &tags}, http.StatusNoContent)
}

func (c *call) deleteBucketTags() error { return c.setBucket(noTags(), http.StatusNoContent) }
