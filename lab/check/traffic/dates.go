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
	// its date stands still for minutes, so they move on.
	datedKeyLife = 3 * time.Second
	// Objects under agingPrefix expire after one platform day.
	agingPrefix = "aging/"
	litterings  = 20
)

// revalidate acts as a cache does: it reads a key, and asks by date whether its copy is still
// current. In between, it or a client on another gateway may write or delete the key.
func (c *client) revalidate(ctx context.Context) history.Op {
	defer sleep(c.running, time.Duration(c.between(0, 300))*time.Millisecond)
	op := history.Op{Key: fmt.Sprint("dated/", int(c.recorder.Now()/datedKeyLife), "-", c.random.IntN(3))}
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

// startAging sets a rule that counts days, and has one client write objects for it and watch them go.
func (t *Traffic) startAging(ctx context.Context) error {
	c := t.newClient(0)
	watched, w := startWatch(ctx)
	defer w.stop()
	_, err := c.s3.PutBucketLifecycleConfiguration(watched, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &t.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new(agingPrefix)},
			Expiration: &types.LifecycleExpiration{Days: new(int32(1))},
		}}},
	})
	if err != nil {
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
