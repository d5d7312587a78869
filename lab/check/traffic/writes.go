package traffic

import (
	"context"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/check/history"
)

// Every write takes an op that has its key and its condition, if any.

func ifNoneMatch(op *history.Op) *string {
	if op.IfAbsent {
		return new("*")
	}
	return nil
}

func (c *client) put(ctx context.Context, op history.Op, size int64) history.Op {
	op.Version = c.contents.fresh(size, false)
	return c.putVersion(ctx, op)
}

// putVersion is put for an op that has its version too.
func (c *client) putVersion(ctx context.Context, op history.Op) history.Op {
	size := op.Version.Content.Size()
	op.Kind = history.Put
	op.Bytes = size
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: c.bucketOf(op.Key), Key: &op.Key, Metadata: describe(op.Version),
			Body: c.slow(ctx, section(op.Version.Content, 0, size)), ContentLength: &size, ContentMD5: md5IfLinked(op, section(op.Version.Content, 0, size)),
			IfMatch: c.contents.etag(op.IfMatch), IfNoneMatch: ifNoneMatch(op),
		})
		if err == nil {
			c.checkETag(op, answer.ETag)
		}
		return err
	})
}

func (c *client) delete(ctx context.Context, op history.Op) history.Op {
	op.Kind = history.Delete
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		_, err := c.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: c.bucketOf(op.Key), Key: &op.Key, IfMatch: c.contents.etag(op.IfMatch)})
		return err
	})
}

// copy always names the content that it wants, so that the model knows what a
// copy of unknown fate would have written.
func (c *client) copy(ctx context.Context, source, key string, content history.Content) history.Op {
	return c.sendCopy(ctx, history.Op{Key: key, Source: source, IfMatch: content, Version: c.contents.copyOf(content)})
}

func (c *client) sendCopy(ctx context.Context, op history.Op) history.Op {
	op.Kind = history.Copy
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: c.bucketOf(op.Key), Key: &op.Key, CopySource: new(*c.bucketOf(op.Source) + "/" + op.Source), CopySourceIfMatch: c.contents.etag(op.IfMatch),
			Metadata: describe(op.Version), MetadataDirective: types.MetadataDirectiveReplace,
		})
		if err == nil {
			c.checkETag(op, answer.CopyObjectResult.ETag)
		}
		return err
	})
}

// upload writes in parts, and returns its last operation that is not an abort.
// One upload in eight is given up on purpose.
func (c *client) upload(ctx context.Context, op history.Op, size int64) history.Op {
	op.Kind, op.Version = history.Complete, c.contents.fresh(size, true)
	id, last := c.begin(ctx, op)
	if id == nil {
		return last
	}
	parts, last := c.sendParts(ctx, op, id)
	if last.Outcome == history.Done && c.random.IntN(8) > 0 {
		last = c.complete(ctx, op, id, parts)
		if last.Outcome == history.Done {
			return last
		}
	}
	c.abort(ctx, op, id)
	return last
}

// begin returns no id if it fails.
func (c *client) begin(ctx context.Context, op history.Op) (id *string, last history.Op) {
	last = c.do(ctx, history.Op{Kind: history.Begin, Key: op.Key}, func(ctx context.Context, _ *history.Op) error {
		answer, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: c.bucketOf(op.Key), Key: &op.Key, Metadata: describe(op.Version)})
		if err == nil {
			id = answer.UploadId
		}
		return err
	})
	return id, last
}

func (c *client) abort(ctx context.Context, op history.Op, id *string) history.Op {
	return c.do(ctx, history.Op{Kind: history.Abort, Key: op.Key, Upload: op.Upload, Try: op.Try}, func(ctx context.Context, _ *history.Op) error {
		_, err := c.s3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: c.bucketOf(op.Key), Key: &op.Key, UploadId: id})
		return err
	})
}

// sendParts stops at the first failure. Now and then it first sends other
// bytes under a part's number, which the right ones must replace.
func (c *client) sendParts(ctx context.Context, op history.Op, id *string) (parts []types.CompletedPart, last history.Op) {
	content := op.Version.Content
	for offset := int64(0); offset < content.Size(); offset += partSize {
		part := types.CompletedPart{PartNumber: new(int32(len(parts) + 1))}
		bodies := []*io.SectionReader{section(content, offset, partSize)}
		if c.random.IntN(4) == 0 {
			bodies = append([]*io.SectionReader{section(content, 1, 200<<10)}, bodies...)
		}
		for _, body := range bodies {
			last = c.sendPart(ctx, op, id, &part, body)
			if last.Outcome != history.Done {
				return nil, last
			}
		}
		parts = append(parts, part)
	}
	return parts, last
}

// sendPart gives the part its ETag.
func (c *client) sendPart(ctx context.Context, op history.Op, id *string, part *types.CompletedPart, body *io.SectionReader) history.Op {
	return c.do(ctx, history.Op{Kind: history.Part, Key: op.Key, Bytes: body.Size()}, func(ctx context.Context, _ *history.Op) error {
		answer, err := c.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: c.bucketOf(op.Key), Key: &op.Key, UploadId: id, PartNumber: part.PartNumber, Body: body,
			ContentMD5: md5IfLinked(&op, body),
		})
		if err == nil {
			part.ETag = answer.ETag
		}
		return err
	})
}

func (c *client) complete(ctx context.Context, op history.Op, id *string, parts []types.CompletedPart) history.Op {
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: c.bucketOf(op.Key), Key: &op.Key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			IfMatch: c.contents.etag(op.IfMatch), IfNoneMatch: ifNoneMatch(op),
		})
		if err == nil {
			c.checkETag(op, answer.ETag)
		}
		return err
	})
}
