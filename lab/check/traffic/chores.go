package traffic

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/check/history"
)

// The lifecycle rule expires, at once, objects that have this prefix and are above this size.
const (
	expiringPrefix = "expiring/"
	expiringAbove  = 200 * kiB
)

// startChores gives every gateway a client for each chore.
func (t *Traffic) startChores(ctx context.Context) {
	uploads, expiring := new(watchedUploads), newKeyspace(expiringPrefix, 1)
	for i := range t.gateways {
		for _, chore := range []func(*client) history.Op{
			func(c *client) history.Op { return c.deleteSome(ctx) },
			func(c *client) history.Op { return c.copyInParts(ctx, uploads) },
			func(c *client) history.Op { return c.copyARange(ctx) },
			func(c *client) history.Op { return c.watchUploads(ctx, uploads) },
			func(c *client) history.Op { return c.raceExpiry(ctx, expiring) },
			func(c *client) history.Op {
				g, _ := c.keys.turn(c.random)
				return c.listInPages(ctx, g)
			},
		} {
			c := t.newClient(i)
			t.repeat(func() history.Op { return chore(c) })
		}
	}
}

// deleteSome deletes keys that others race for in one request, about half of them on a condition.
func (c *client) deleteSome(ctx context.Context) history.Op {
	defer sleep(c.running, 500*time.Millisecond)
	g, _ := c.keys.turn(c.random)
	var deletes []history.Op
	for _, i := range c.random.Perm(keysPerGroup)[:2+c.random.IntN(keysPerGroup-1)] {
		each := history.Op{Kind: history.Delete, Key: g.keys[i].name}
		if c.random.IntN(2) == 0 {
			each.IfMatch = g.any(c.random).guess() // often a neighbour's, which must be refused
		}
		deletes = append(deletes, each)
	}
	return c.deleteMany(ctx, deletes)
}

func (c *client) deleteMany(ctx context.Context, deletes []history.Op) history.Op {
	return c.sendBatch(ctx, history.Op{Key: deletes[len(deletes)-1].Key, Each: deletes})
}

func (c *client) sendBatch(ctx context.Context, op history.Op) history.Op {
	op.Kind = history.DeleteMany
	request := new(types.Delete)
	for _, each := range op.Each {
		request.Objects = append(request.Objects, types.ObjectIdentifier{Key: &each.Key, ETag: c.contents.etag(each.IfMatch)})
	}
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: c.bucketOf(op.Key), Delete: request})
		if err != nil {
			return err
		}
		return noteDeletions(op, answer)
	})
}

// noteDeletions fails the whole request if any key met an error other than its condition's.
func noteDeletions(op *history.Op, answer *s3.DeleteObjectsOutput) error {
	outcomes := map[string]history.Outcome{}
	for _, deleted := range answer.Deleted {
		outcomes[aws.ToString(deleted.Key)] = history.Done
	}
	for _, refusal := range answer.Errors {
		if code := aws.ToString(refusal.Code); code != "PreconditionFailed" {
			return fmt.Errorf("%s for %s", code, aws.ToString(refusal.Key))
		}
		outcomes[aws.ToString(refusal.Key)] = history.Refused
	}
	answered := len(answer.Deleted) + len(answer.Errors)
	for i := range op.Each {
		each := &op.Each[i]
		each.Outcome = outcomes[each.Key]
		if each.Outcome == "" || each.Outcome == history.Refused && each.IfMatch == 0 || answered != len(op.Each) {
			op.Lie = fmt.Sprintf("%d answers for %d keys, and %q for %s", answered, len(op.Each), each.Outcome, each.Key)
		}
	}
	return nil
}

// raceExpiry overwrites objects that the rule selects with ones that it must spare, and
// the other way round. Now and then it sets, deletes or reads the rule.
func (c *client) raceExpiry(ctx context.Context, keys *keyspace) history.Op {
	switch c.random.IntN(10) {
	case 0:
		return c.raceSetting(ctx, lifecycle())
	case 1:
		return c.get(ctx, history.Op{Key: keys.cold(c.random).any(c.random).name}, span{}, nil)
	}
	g, _ := keys.turn(c.random)
	key, size := g.any(c.random).name, expiringAbove+c.between(0, 2)
	c.get(ctx, history.Op{Key: key}, span{}, nil) // or the put would hide an expiry
	if put := c.put(ctx, history.Op{Key: key, Expires: size > expiringAbove}, size); put.Outcome != history.Done {
		return put
	}
	return c.get(ctx, history.Op{Key: key}, span{}, nil)
}

// lifecycle is always the same rule, if any. Its id is the value.
func lifecycle() setting {
	return setting{"?lifecycle", false, (*subject).setLifecycle, (*subject).lifecycleID}
}

func (c *subject) setLifecycle(ctx context.Context, id uint32) error {
	if id == 0 {
		_, err := c.s3.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: &c.bucket})
		return err
	}
	rule := types.LifecycleRule{
		ID: new(fmt.Sprint(id)), Status: types.ExpirationStatusEnabled,
		Expiration: &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
		Filter: &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{
			Prefix: new(expiringPrefix), ObjectSizeGreaterThan: new(int64(expiringAbove)),
		}},
	}
	_, err := c.s3.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &c.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	})
	return err
}

func (c *subject) lifecycleID(ctx context.Context) (uint32, error) {
	answer, err := c.s3.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &c.bucket})
	if err != nil || len(answer.Rules) == 0 {
		return 0, unless("NoSuchLifecycleConfiguration", err)
	}
	id, err := strconv.ParseUint(aws.ToString(answer.Rules[0].ID), 10, 32)
	return uint32(id), err
}
