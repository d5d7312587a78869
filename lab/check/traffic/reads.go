package traffic

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/bench/payload"
	"mayfly/lab/check/history"
)

// span is the range of a GET: length bytes from offset, all from offset if
// length is 0, or the last -offset bytes. The zero span is the whole object.
type span struct{ offset, length int64 }

func (s span) header() string {
	switch {
	case s == span{}:
		return ""
	case s.offset < 0:
		return fmt.Sprintf("bytes=%d", s.offset)
	case s.length == 0:
		return fmt.Sprintf("bytes=%d-", s.offset)
	}
	return fmt.Sprintf("bytes=%d-%d", s.offset, s.offset+s.length-1)
}

func (s span) within(size int64) (from, to int64) {
	switch {
	case s.offset < 0:
		return max(0, size+s.offset), size
	case s.length == 0:
		return s.offset, size
	}
	return s.offset, min(size, s.offset+s.length)
}

// get reads op.Key and checks every byte. It calls dawdle, if any, between reads.
func (c *client) get(ctx context.Context, op history.Op, s span, dawdle func()) history.Op {
	op.Kind, op.Range, op.Offset, op.Slow = history.Get, s.header(), max(0, s.offset), dawdle != nil
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		input := &s3.GetObjectInput{Bucket: c.bucketOf(op.Key), Key: &op.Key}
		if op.Range != "" {
			input.Range = &op.Range
		}
		object, err := c.s3.GetObject(ctx, input)
		if err != nil {
			return err
		}
		defer object.Body.Close()
		op.Answer = c.recorder.Now()
		c.identify(op, object.Metadata, object.ETag, object.LastModified)
		size := op.Version.Content.Size()
		from, to := s.within(size)
		if got := aws.ToInt64(object.ContentLength); got != to-from {
			op.Lie = fmt.Sprintf("%d bytes announced for %q", got, op.Range)
		}
		if got := aws.ToString(object.ContentRange); op.Range != "" && got != fmt.Sprintf("bytes %d-%d/%d", from, to-1, size) {
			op.Lie = fmt.Sprintf("Content-Range %q for %q", got, op.Range)
		}
		return c.drain(ctx, op, c.slow(ctx, object.Body), from, dawdle)
	})
}

// drain checks what arrives even if the body breaks off: a client may have used it.
func (c *client) drain(ctx context.Context, op *history.Op, body io.Reader, offset int64, dawdle func()) error {
	for {
		n, err := body.Read(c.buffer)
		if wrong := payload.Content(op.Version.Content).Check(c.buffer[:n], offset+op.Bytes); wrong != nil && op.Lie == "" {
			op.Lie = wrong.Error()
		}
		op.Bytes += int64(n)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if dawdle != nil {
			w := ctx.Value(watchKey{}).(*watch)
			w.alarm.Stop()
			dawdle()
			w.restart()
		}
	}
}

func (c *client) identify(op *history.Op, metadata map[string]string, etag *string, modified *time.Time) {
	op.Modified = aws.ToTime(modified)
	var err error
	if op.Version, err = described(metadata); err != nil {
		op.Lie = fmt.Sprintf("metadata %v, which nobody wrote", metadata)
		return
	}
	c.checkETag(op, etag)
}

func (c *client) head(ctx context.Context, key string) history.Op {
	return c.do(ctx, history.Op{Kind: history.Head, Key: key}, func(ctx context.Context, op *history.Op) error {
		object, err := c.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: c.bucketOf(key), Key: &key})
		if err != nil {
			return err
		}
		c.identify(op, object.Metadata, object.ETag, object.LastModified)
		if got := aws.ToInt64(object.ContentLength); got != op.Version.Content.Size() {
			op.Lie = fmt.Sprintf("a length of %d", got)
		}
		return nil
	})
}

// list reads every key of a group at once.
func (c *client) list(ctx context.Context, g *group) history.Op {
	op, _ := c.listPage(ctx, g, "", &s3.ListObjectsV2Input{})
	return op
}

// listInPages reads a group one or two keys at a time, each page by any way in.
func (c *client) listInPages(ctx context.Context, g *group) history.Op {
	defer sleep(c.running, 200*time.Millisecond)
	input, after := &s3.ListObjectsV2Input{MaxKeys: new(1 + c.random.Int32N(2))}, ""
	for {
		op, page := c.newClient(c.random.IntN(len(c.gateways))).listPage(ctx, g, after, input)
		if op.Outcome != history.Done || page.NextContinuationToken == nil || len(page.Contents) == 0 {
			return op
		}
		input.ContinuationToken = page.NextContinuationToken
		after = aws.ToString(page.Contents[len(page.Contents)-1].Key)
	}
}

// listPage takes a page to speak for every key after the one given, and up to its own last if more follow.
func (c *client) listPage(ctx context.Context, g *group, after string, input *s3.ListObjectsV2Input) (op history.Op, page *s3.ListObjectsV2Output) {
	input.Bucket = c.bucketOf(g.prefix)
	input.Prefix = &g.prefix
	op = c.do(ctx, history.Op{Kind: history.List, Key: g.prefix, After: after}, func(ctx context.Context, op *history.Op) (err error) {
		if page, err = c.s3.ListObjectsV2(ctx, input); err != nil {
			return err
		}
		op.Listed = map[string]history.Content{}
		for i := range g.keys {
			if name := g.keys[i].name; name > after && reaches(page, name) {
				op.Listed[name] = 0
			}
		}
		c.noteEntries(op, page.Contents)
		return nil
	})
	return op, page
}

func reaches(page *s3.ListObjectsV2Output, key string) bool {
	if !aws.ToBool(page.IsTruncated) {
		return true
	}
	return len(page.Contents) > 0 && key <= aws.ToString(page.Contents[len(page.Contents)-1].Key)
}

func (c *client) noteEntries(op *history.Op, entries []types.Object) {
	previous := op.After
	for _, entry := range entries {
		key := aws.ToString(entry.Key)
		content, written := c.contents.byETag(aws.ToString(entry.ETag))
		_, expected := op.Listed[key]
		if !written || !expected || key <= previous || content.Size() != aws.ToInt64(entry.Size) {
			op.Lie = fmt.Sprintf("lists %q after %q, with %d bytes and ETag %s", key, previous, aws.ToInt64(entry.Size), aws.ToString(entry.ETag))
		}
		op.Listed[key] = content
		previous = key
	}
}
