package traffic

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"mayfly/lab/check/history"
)

// setting is something other than an object that clients write and read. It is
// recorded as a key whose versions have no content, so it is judged as objects are.
// Its value is 0 at first.
type setting struct {
	key string
	// binary means that it can only be 0 or 1. Otherwise every write has a value of its own.
	binary bool
	write  func(c *subject, ctx context.Context, value uint32) error
	read   func(c *subject, ctx context.Context) (uint32, error)
}

// subject is a client, and the bucket or the object that has a setting.
type subject struct {
	*client
	spareBucket, object *string
}

// subjectOf goes by the name before the setting's own key. Without one, the object is a hot one, whose
// readers would notice if a setting changed more than itself.
func (c *client) subjectOf(key string) *subject {
	name, _, _ := strings.Cut(key, "?")
	return &subject{c, new(c.bucket + "-" + cmp.Or(name, "spare")), new(cmp.Or(name, hotKey(0)))}
}

const (
	bucketKey     = "?bucket" // stands for whether a spare bucket exists
	objectTagsKey = "?object-tags"
	objectACLKey  = "?object-acl"
)

func settings() []setting {
	return []setting{
		{bucketKey, true, (*subject).setBucket, (*subject).findBucket},
		{"?bucket-tags", false, (*subject).setBucketTags, (*subject).bucketTags},
		{"?bucket-acl", true, (*subject).setBucketACL, (*subject).bucketACL},
		{objectTagsKey, false, (*subject).setObjectTags, (*subject).objectTags},
		{objectACLKey, true, (*subject).setObjectACL, (*subject).objectACL},
	}
}

func settingOf(key string) (setting, bool) {
	for _, s := range append(settings(), lifecycle()) {
		if strings.HasSuffix(key, s.key) {
			s.key = key
			return s, true
		}
	}
	return setting{}, false
}

func (c *client) raceSettings(ctx context.Context) history.Op {
	return c.raceSetting(ctx, settings()[c.random.IntN(len(settings()))])
}

func (c *client) raceSetting(ctx context.Context, s setting) history.Op {
	defer sleep(c.running, 100*time.Millisecond)
	op := history.Op{Kind: history.Put, Key: s.key}
	switch draw := c.random.IntN(4); {
	case draw < 2:
		return c.readSetting(ctx, s)
	case draw == 2:
		op.Kind = history.Delete
	case s.binary:
		op.Version.Write = 1
	default:
		op.Version.Write = c.contents.serial.Add(1)
	}
	return c.writeSetting(ctx, s, op)
}

func (c *client) writeSetting(ctx context.Context, s setting, op history.Op) history.Op {
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		return s.write(c.subjectOf(s.key), ctx, op.Version.Write)
	})
}

func (c *client) readSetting(ctx context.Context, s setting) history.Op {
	return c.do(ctx, history.Op{Kind: history.Get, Key: s.key}, func(ctx context.Context, op *history.Op) (err error) {
		op.Version.Write, err = s.read(c.subjectOf(s.key), ctx)
		return err
	})
}

// unless drops the error of that code.
func unless(code string, err error) error {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == code {
		return nil
	}
	return err
}

func bit(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

func (c *subject) setBucket(ctx context.Context, exists uint32) error {
	if exists == 0 {
		_, err := c.s3.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: c.spareBucket})
		return err
	}
	_, err := c.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: c.spareBucket})
	return unless("BucketAlreadyOwnedByYou", err)
}

func (c *subject) findBucket(ctx context.Context) (uint32, error) {
	if c.random.IntN(2) == 0 {
		_, err := c.s3.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: c.spareBucket})
		return bit(err == nil), unless("NotFound", err)
	}
	list, err := c.s3.ListBuckets(ctx, &s3.ListBucketsInput{})
	if err != nil {
		return 0, err
	}
	return bit(slices.ContainsFunc(list.Buckets, func(b types.Bucket) bool { return aws.ToString(b.Name) == *c.spareBucket })), nil
}

func tagging(value uint32) *types.Tagging {
	return &types.Tagging{TagSet: []types.Tag{{Key: new("write"), Value: new(strconv.FormatUint(uint64(value), 10))}}}
}

func tagged(tags []types.Tag) (uint32, error) {
	if len(tags) == 0 {
		return 0, nil
	}
	value, err := strconv.ParseUint(aws.ToString(tags[0].Value), 10, 32)
	return uint32(value), err
}

func (c *subject) setBucketTags(ctx context.Context, value uint32) (err error) {
	if value == 0 {
		_, err = c.s3.DeleteBucketTagging(ctx, &s3.DeleteBucketTaggingInput{Bucket: &c.bucket})
	} else {
		_, err = c.s3.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: &c.bucket, Tagging: tagging(value)})
	}
	return err
}

func (c *subject) bucketTags(ctx context.Context) (uint32, error) {
	answer, err := c.s3.GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: &c.bucket})
	if err != nil {
		return 0, unless("NoSuchTagSet", err)
	}
	return tagged(answer.TagSet)
}

func (c *subject) setObjectTags(ctx context.Context, value uint32) (err error) {
	if value == 0 {
		_, err = c.s3.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &c.bucket, Key: c.object})
	} else {
		_, err = c.s3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &c.bucket, Key: c.object, Tagging: tagging(value)})
	}
	return err
}

func (c *subject) objectTags(ctx context.Context) (uint32, error) {
	answer, err := c.s3.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &c.bucket, Key: c.object})
	if err != nil {
		return 0, err
	}
	return tagged(answer.TagSet)
}

func cannedACL(open uint32) string { return []string{"private", "authenticated-read"}[open] }

func opened(grants []types.Grant) uint32 {
	return bit(slices.ContainsFunc(grants, func(g types.Grant) bool { return g.Grantee != nil && g.Grantee.URI != nil }))
}

func (c *subject) setBucketACL(ctx context.Context, open uint32) error {
	_, err := c.s3.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: &c.bucket, ACL: types.BucketCannedACL(cannedACL(open))})
	return err
}

func (c *subject) bucketACL(ctx context.Context) (uint32, error) {
	answer, err := c.s3.GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: &c.bucket})
	if err != nil {
		return 0, err
	}
	return opened(answer.Grants), nil
}

func (c *subject) setObjectACL(ctx context.Context, open uint32) error {
	_, err := c.s3.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: &c.bucket, Key: c.object, ACL: types.ObjectCannedACL(cannedACL(open))})
	return err
}

func (c *subject) objectACL(ctx context.Context) (uint32, error) {
	answer, err := c.s3.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: &c.bucket, Key: c.object})
	if err != nil {
		return 0, err
	}
	return opened(answer.Grants), nil
}
