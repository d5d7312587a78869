package traffic

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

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
	return c.do(ctx, history.Op{Kind: history.List, Key: g.prefix}, func(ctx context.Context, op *history.Op) error {
		page, err := c.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: c.bucketOf(g.prefix), Prefix: &g.prefix})
		if err != nil {
			return err
		}
		op.Listed = map[string]history.Content{}
		for i := range g.keys {
			op.Listed[g.keys[i].name] = 0
		}
		previous := ""
		for _, entry := range page.Contents {
			key := aws.ToString(entry.Key)
			content, written := c.contents.byETag(aws.ToString(entry.ETag))
			_, expected := op.Listed[key]
			if !written || !expected || key <= previous || content.Size() != aws.ToInt64(entry.Size) {
				op.Lie = fmt.Sprintf("lists %q after %q, with %d bytes and ETag %s", key, previous, aws.ToInt64(entry.Size), aws.ToString(entry.ETag))
			}
			op.Listed[key], previous = content, key
		}
		return nil
	})
}
