package traffic

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"mayfly/lab/check/history"
)

const (
	// datedKeyLife is how long clients fight over one key. Once a fast clock has dated a key,
	// no condition by date passes on it for minutes, so they move on.
	datedKeyLife = 3 * time.Second
	// Objects under agingPrefix expire after one platform day.
	agingPrefix = "aging/"
	litterings  = 20
	// Keys under youngPrefix are in a bucket of their own, which has such a rule too.
	youngPrefix  = "young/"
	youngObjects = 8
)

func (c *client) datedKey() string {
	return fmt.Sprint("dated/", int(c.recorder.Now()/datedKeyLife), "-", c.random.IntN(3))
}

// revalidate acts as a cache does: it reads a key, and asks by date whether its copy is still
// current. In between, it or a client on another gateway may write or delete the key.
func (c *client) revalidate(ctx context.Context) history.Op {
	defer sleep(c.running, time.Duration(c.between(0, 300))*time.Millisecond)
	op := history.Op{Key: c.datedKey()}
	cached := c.get(ctx, op, span{}, nil)
	if cached.Outcome != history.Done {
		return c.put(ctx, op, c.size())
	}
	switch c.random.IntN(6) {
	case 0:
		c.put(ctx, op, c.size())
	case 1:
		c.upload(ctx, op, c.size())
	case 2:
		c.delete(ctx, op)
		c.put(ctx, op, c.size())
	}
	return c.headIfModified(ctx, cached)
}

// headIfModified records a 304 as a read that found the cached version, since that is what
// the client will use. If that version is stale, the key is not linearizable.
func (c *client) headIfModified(ctx context.Context, cached history.Op) history.Op {
	op := history.Op{Kind: history.Head, Key: cached.Key, IfModifiedSince: cached.Modified}
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		object, err := c.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &c.bucket, Key: &op.Key, IfModifiedSince: &cached.Modified})
		if answer, ok := errors.AsType[interface {
			error
			HTTPStatusCode() int
		}](err); ok && answer.HTTPStatusCode() == http.StatusNotModified {
			op.Version = cached.Version
			return nil
		}
		if err == nil {
			c.identify(op, object.Metadata, object.ETag, object.LastModified)
		}
		return err
	})
}

// actUnlessModified reads a key that others write, and then reads, copies or deletes it unless it has changed since that date.
func (c *client) actUnlessModified(ctx context.Context) history.Op {
	defer sleep(c.running, time.Duration(c.between(0, 300))*time.Millisecond)
	seen := c.get(ctx, history.Op{Key: c.datedKey()}, span{}, nil)
	if seen.Outcome != history.Done {
		return seen
	}
	if c.random.IntN(2) == 0 {
		c.put(ctx, history.Op{Key: seen.Key}, c.size())
	}
	op := history.Op{Key: seen.Key, IfMatch: seen.Version.Content, ByDate: true}
	switch c.random.IntN(3) {
	case 0:
		return c.deleteByDate(ctx, op, seen.Modified)
	case 1:
		return c.copyByDate(ctx, op, seen.Modified)
	}
	return c.headByDate(ctx, op, seen.Modified)
}

func (c *client) deleteByDate(ctx context.Context, op history.Op, date time.Time) history.Op {
	op.Kind = history.Delete
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		_, err := c.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &c.bucket, Key: &op.Key, IfMatchLastModifiedTime: &date})
		return err
	})
}

func (c *client) copyByDate(ctx context.Context, op history.Op, date time.Time) history.Op {
	op.Kind = history.Copy
	op.Source = op.Key
	op.Key = fmt.Sprint("copied-by-date/", c.id)
	op.Version = c.contents.copyOf(op.IfMatch)
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &c.bucket, Key: &op.Key, CopySource: new(c.bucket + "/" + op.Source), CopySourceIfUnmodifiedSince: &date,
			Metadata: describe(op.Version), MetadataDirective: types.MetadataDirectiveReplace,
		})
		if err == nil {
			c.checkETag(op, answer.CopyObjectResult.ETag)
		}
		return err
	})
}

func (c *client) headByDate(ctx context.Context, op history.Op, date time.Time) history.Op {
	op.Kind = history.Head
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		object, err := c.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &c.bucket, Key: &op.Key, IfUnmodifiedSince: &date})
		if err != nil {
			return err
		}
		c.identify(op, object.Metadata, object.ETag, object.LastModified)
		if op.Version.Content != op.IfMatch {
			op.Lie = fmt.Sprintf("it is not modified since %v, which was the date of %v", date, op.IfMatch)
		}
		return nil
	})
}

// LeaveYoungObjects writes objects that a rule expires after a day. No run lasts so long, so the audit must find them.
func (t *Traffic) LeaveYoungObjects(ctx context.Context) error {
	c := t.newClient(0)
	watched, w := startWatch(ctx)
	defer w.stop()
	_, err := c.s3.CreateBucket(watched, &s3.CreateBucketInput{Bucket: t.bucketOf(youngPrefix)})
	if err := unless("BucketAlreadyOwnedByYou", err); err != nil {
		return err
	}
	if err := c.expireAfterADay(ctx, youngPrefix); err != nil {
		return err
	}
	return t.stock(ctx, youngPrefix, youngObjects, 200*kiB)
}

func (c *client) expireAfterADay(ctx context.Context, prefix string) error {
	watched, w := startWatch(ctx)
	defer w.stop()
	_, err := c.s3.PutBucketLifecycleConfiguration(watched, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: c.bucketOf(prefix), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: &prefix},
			Expiration: &types.LifecycleExpiration{Days: new(int32(1))},
		}}},
	})
	return err
}

// startAging sets a rule that counts days, and has one client write objects for it and watch them go.
func (t *Traffic) startAging(ctx context.Context) error {
	c := t.newClient(0)
	if err := c.expireAfterADay(ctx, agingPrefix); err != nil {
		return err
	}
	written := 0
	t.repeat(func() history.Op {
		defer sleep(t.running, 50*time.Millisecond)
		if written > 0 && c.random.IntN(5) > 0 {
			return c.get(ctx, history.Op{Key: fmt.Sprint(agingPrefix, c.random.IntN(written))}, span{}, nil)
		}
		written++
		return c.put(ctx, history.Op{Key: fmt.Sprint(agingPrefix, written-1), Expires: true, Ages: true}, c.size())
	})
	return nil
}

// Litter leaves orphans in the backing bucket, as any client can: it sends objects with a
// wrong MD5, which the store finds out only when it has stored their bytes.
func (t *Traffic) Litter(ctx context.Context) error {
	c := t.newClient(0)
	for range litterings {
		watched, w := startWatch(ctx)
		_, err := c.s3.PutObject(watched, &s3.PutObjectInput{
			Bucket: &t.bucket, Key: new("litter"), ContentMD5: new("AAAAAAAAAAAAAAAAAAAAAA=="),
			Body: section(c.contents.fresh(200*kiB, false).Content, 0, 200*kiB),
		})
		w.stop()
		if refusal, ok := errors.AsType[smithy.APIError](err); !ok || refusal.ErrorCode() != "BadDigest" {
			return fmt.Errorf("an upload with a wrong MD5 was answered with: %v", err)
		}
	}
	return nil
}
