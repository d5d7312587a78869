package traffic

// This file has the clients of Config.Linked. Some go through Mayfly and others bypass it, and
// all of them race for the same keys. So one history shows both that a read through Mayfly is never
// stale, and that what is written through Mayfly is a plain object which nothing else deletes.

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mayfly/lab/check/history"
)

func (t *Traffic) bucketOf(key string) *string {
	if strings.HasPrefix(key, history.LinkedPrefix) {
		return &t.target.Linked.Bucket
	}
	if strings.HasPrefix(key, youngPrefix) {
		return new(t.bucket + "-young")
	}
	return &t.bucket
}

// linkedPrefix keeps apart the runs that share a linked bucket.
func (t *Traffic) linkedPrefix() string { return history.LinkedPrefix + t.bucket + "/" }

func (t *Traffic) newBypassingClient() *client {
	c := t.newClient(0)
	c.s3 = t.linked
	c.bypass = true
	return c
}

// md5IfLinked makes the lab's object server work out a large body's ETag. Unasked, it would draw one at random.
func md5IfLinked(op *history.Op, body *io.SectionReader) *string {
	if !op.Linked() {
		return nil
	}
	return new(base64.StdEncoding.EncodeToString(digest(io.NewSectionReader(body, 0, body.Size()))))
}

// canCopy is false on the lab's object server, which cannot. It is also false if the copy would not have its
// source's ETag: a linked bucket gets it as one PUT with no MD5, even if the source came in parts.
func (c *client) canCopy(key string, content history.Content) bool {
	keepsETag := content.Size() < miB && !strings.Contains(aws.ToString(c.contents.etag(content)), "-")
	return !c.bypass && (keepsETag || !strings.HasPrefix(key, history.LinkedPrefix))
}

// startLinked adds half as many racers as the run has, and at least two for every way in. One in four bypasses Mayfly.
func (t *Traffic) startLinked(ctx context.Context) {
	count := max(t.config.Clients/2, 3*len(t.gateways))
	t.linkedKeys = newKeyspace(t.linkedPrefix(), max(2, count/6))
	pace := rate.NewLimiter(rate.Limit(t.config.Rate/2), count)
	for i := range count {
		c := t.newClient(i)
		if i >= count-count/4 {
			c = t.newBypassingClient()
		}
		t.repeat(func() history.Op {
			_ = pace.Wait(t.running) // fails only at the end
			return c.race(ctx, t.linkedKeys)
		})
	}
	c := t.newClient(0)
	t.repeat(func() history.Op { return c.replaceUnderReaders(ctx) })
	for i := range t.gateways {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.replaceUnderFirstReader(ctx) })
	}
	for i := range t.gateways {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.replaceBetweenLookups(ctx) })
	}
}

// writeCold makes an object behind Mayfly's back, and returns once that is no longer young.
func (c *client) writeCold(ctx context.Context, op history.Op, size int64) history.Op {
	const outlastsYouth = 2500 * time.Millisecond
	put := c.newBypassingClient().put(ctx, op, size)
	if put.Outcome == history.Done {
		sleep(c.running, outlastsYouth)
	}
	return put
}

// replaceBetweenLookups asks for an object just before and just after a direct write. The racers' objects are
// so young that each read waits for the end of a second, which would outlast whatever a gateway remembers briefly.
func (c *client) replaceBetweenLookups(ctx context.Context) history.Op {
	op := history.Op{Key: fmt.Sprint(c.linkedPrefix(), "looked-up/", c.id)}
	if put := c.writeCold(ctx, op, tinySize); put.Outcome != history.Done {
		return put
	}
	c.head(ctx, op.Key)
	c.chase(ctx, c.newBypassingClient(), op, tinySize)
	return c.head(ctx, op.Key)
}

// replaceUnderFirstReader has an object replaced between a gateway's lookup and its fetch. The others hardly ever
// manage that: what they read is in memory already, or so young that it is passed on with a single request.
func (c *client) replaceUnderFirstReader(ctx context.Context) history.Op {
	op, size := history.Op{Key: fmt.Sprint(c.linkedPrefix(), "cold/", c.random.Uint32())}, c.between(200*kiB, miB)
	if put := c.writeCold(ctx, op, size); put.Outcome != history.Done {
		return put
	}
	rival := c.newBypassingClient()
	var replacing sync.WaitGroup
	replacing.Go(func() {
		sleep(c.running, time.Duration(rival.between(0, 80))*time.Millisecond)
		rival.put(ctx, op, size)
	})
	defer replacing.Wait()
	return c.get(ctx, op, span{}, nil)
}

// replaceUnderReaders writes an object that agents read in several blocks, and reads it three times by
// every way in at once, whole or in a range. Half the time it is replaced meanwhile. The new version
// has the same size and often the same date, so that only its ETag tells it from the old one.
func (c *client) replaceUnderReaders(ctx context.Context) (last history.Op) {
	op, size := history.Op{Key: fmt.Sprint(c.linkedPrefix(), "large/", c.random.Uint32())}, c.between(2*miB, 32*miB)
	if last = c.anyWayToLinked().put(ctx, op, size); last.Outcome != history.Done {
		return last
	}
	for range 3 {
		var others sync.WaitGroup
		if c.random.IntN(2) == 0 {
			rival := c.anyWayToLinked()
			others.Go(func() { rival.put(ctx, op, size) })
		}
		for i := range c.gateways {
			reader, part := c.newClient(i), []span{{}, c.spanOf(size - 1)}[c.random.IntN(2)]
			others.Go(func() {
				sleep(c.running, time.Duration(reader.between(0, 500))*time.Millisecond)
				reader.get(ctx, op, part, nil)
			})
		}
		others.Wait()
		sleep(c.running, time.Second)
	}
	if c.random.IntN(8) == 0 {
		return last
	}
	return c.anyWayToLinked().delete(ctx, op)
}

// ReplaceInMidStream has a linked object replaced by one of the same size, once a reader by each way in has its first
// bytes. Its end is beyond any read-ahead, so it has to be fetched again if loseMemory takes it.
// Without Config.Linked it does nothing.
func (t *Traffic) ReplaceInMidStream(ctx context.Context, loseMemory func()) {
	if !t.config.Linked {
		return
	}
	const size = 400 * miB // a gateway reads 320 MiB ahead in the bucket
	rival := t.newBypassingClient()
	op := history.Op{Key: fmt.Sprint(t.linkedPrefix(), "mid-stream/", rival.id)}
	rival.writeCold(ctx, op, size)
	var starting, readers sync.WaitGroup
	replaced := make(chan struct{})
	for i := range t.gateways {
		starting.Add(1)
		started := sync.OnceFunc(starting.Done)
		readers.Go(func() {
			defer started()
			t.newClient(i).get(ctx, op, span{}, func() {
				started()
				<-replaced
			})
		})
	}
	starting.Wait()
	rival.put(ctx, op, size)
	loseMemory()
	close(replaced)
	readers.Wait()
	rival.delete(ctx, op)
}

func (c *client) anyWayToLinked() *client {
	if c.random.IntN(2) == 0 {
		return c.newBypassingClient()
	}
	return c.newClient(c.random.IntN(len(c.gateways)))
}

// auditLinked reads every linked key from the bucket itself, and looks for anything else that Mayfly has left there.
func (t *Traffic) auditLinked(ctx context.Context, limit time.Duration) {
	deadline := time.Now().Add(limit)
	var readers errgroup.Group
	readers.SetLimit(auditors)
	for key := range t.writtenKeys() {
		if op := (history.Op{Key: key}); op.Linked() {
			readers.Go(func() error {
				persist(ctx, deadline, func() history.Op { return t.newBypassingClient().get(ctx, op, span{}, nil) })
				return nil
			})
		}
	}
	_ = readers.Wait() // they return no errors
	c := t.newBypassingClient()
	persist(ctx, deadline, func() history.Op {
		return c.do(ctx, history.Op{Kind: history.List}, func(ctx context.Context, op *history.Op) error {
			page, err := c.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &t.target.Linked.Bucket, Delimiter: new("/")})
			if err == nil && len(page.Contents)+len(page.CommonPrefixes) > 1 {
				op.Lie = "the linked bucket holds keys that no client wrote"
			}
			return err
		})
	})
}
