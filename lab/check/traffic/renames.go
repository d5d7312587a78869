package traffic

// This file has the clients of the episode "renames". They move new objects to keys that nobody replaces, so the audit
// needs the bytes after the collector has had its chance.

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/check/history"
)

const renamers = 8

// Rename moves objects in each way that clients have, and appends to some. It leaves the copies in parts open, with their sources deleted,
// and returns what completes them.
func (t *Traffic) Rename(ctx context.Context) (finish func()) {
	var writers sync.WaitGroup
	var open handovers
	for i := range renamers {
		writers.Go(func() {
			c := t.newClient(i)
			key := fmt.Sprint("renamed/", c.id)
			c.copyAndDelete(ctx, key+"-a", key+"-copy")
			c.putAndRename(ctx, key+"-b", key+"-new")
			if u, copied := c.uploadAndCopyParts(ctx, key+"-c", key+"-parts", i%4 == 0); copied {
				c.delete(ctx, history.Op{Key: key + "-c"})
				open.add(u)
			}
			if i%4 == 1 { // an append: the first part stays, and the second is replaced by its equal
				if u, copied := c.uploadAndCopyParts(ctx, key+"-appended", key+"-appended", true); copied && !c.finish(ctx, &u).Outcome.Succeeded() {
					t.forAudit.add(u)
				}
			}
		})
	}
	writers.Wait()
	return func() {
		for i, u := range open.waiting {
			writers.Go(func() {
				if !t.newClient(i).finish(ctx, &u).Outcome.Succeeded() {
					t.forAudit.add(u)
				}
			})
		}
		writers.Wait()
	}
}

func (c *client) copyAndDelete(ctx context.Context, source, key string) {
	put := c.put(ctx, history.Op{Key: source}, justStriped)
	c.copy(ctx, source, key, put.Version.Content)
	c.delete(ctx, history.Op{Key: source})
}

func (c *client) putAndRename(ctx context.Context, source, key string) {
	put := c.put(ctx, history.Op{Key: source}, justStriped)
	op := history.Op{Kind: history.Rename, Key: key, Source: source, IfMatch: put.Version.Content, Version: put.Version}
	c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		_, err := c.s3.RenameObject(ctx, &s3.RenameObjectInput{Bucket: &c.bucket, Key: &op.Key, RenameSource: &op.Source, SourceIfMatch: c.contents.etag(op.IfMatch)})
		return err
	})
	c.head(ctx, source)
	c.head(ctx, key)
}

// uploadAndCopyParts copies a new object's first part. If mixed is set there is a second, which is uploaded, so that the
// Complete has to store the first, unless the source is the upload's own key.
func (c *client) uploadAndCopyParts(ctx context.Context, source, key string, mixed bool) (u handover, copied bool) {
	size := int64(justStriped)
	if mixed {
		size += partSize
	}
	from := c.upload(ctx, history.Op{Key: source}, size)
	if from.Kind != history.Complete || from.Outcome != history.Done {
		return u, false
	}
	version := c.contents.copyOf(from.Version.Content)
	last := c.beginWatched(ctx, key, version)
	if last.Outcome != history.Done {
		return u, false
	}
	u = handover{complete: history.Op{Kind: history.Complete, Key: key, Version: version, Upload: last.Upload}, parts: partsOf(version.Content)}
	_, id, _ := strings.Cut(last.Upload, history.UploadMark)
	first := u.parts[0]
	last = c.copyPart(ctx, history.Op{
		Key: key, Upload: last.Upload, Source: source, IfMatch: version.Content,
		Range: span{0, *first.Size}.header(), Bytes: *first.Size, Parts: versionOf([]types.Part{first}),
	}, id, first)
	if mixed && last.Outcome == history.Done {
		last = c.sendWatchedPart(ctx, u, 1)
	}
	u.acknowledged = last.Outcome == history.Done
	return u, true
}
