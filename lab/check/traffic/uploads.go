package traffic

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/check/history"
)

// watchedUploads are those that one client writes while others list them.
type watchedUploads struct {
	mu    sync.Mutex
	names []string
}

func (w *watchedUploads) add(name string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.names = append(w.names, name)
}

// any mostly picks one of the newest, which may still be changing.
func (w *watchedUploads) any(random *rand.Rand) (name string, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	among := w.names
	if len(among) == 0 {
		return "", false
	}
	if random.IntN(4) > 0 {
		among = among[max(0, len(among)-3):]
	}
	return among[random.IntN(len(among))], true
}

// versionOf stands for a list of parts. Even that of an empty list exists.
func versionOf(parts []types.Part) history.Version {
	sum := crc32.NewIEEE()
	for _, p := range parts {
		fmt.Fprintln(sum, aws.ToInt32(p.PartNumber), aws.ToString(p.ETag), aws.ToInt64(p.Size))
	}
	return history.Version{Write: sum.Sum32() | 1}
}

// copyInParts copies one key that others race for to another. It first uploads the source
// in the same parts, so that the copy has the ETag that goes with its content. One upload in
// eight is left open.
func (c *client) copyInParts(ctx context.Context, uploads *watchedUploads) history.Op {
	defer sleep(c.running, 100*time.Millisecond)
	g, _ := c.keys.turn(c.random)
	source, target := g.any(c.random), g.any(c.random)
	from := source.note(c.upload(ctx, history.Op{Key: source.name}, c.uploadSize()))
	if from.Kind != history.Complete || from.Outcome != history.Done {
		return from
	}
	version := c.contents.copyOf(from.Version.Content)
	last := c.beginWatched(ctx, target.name, version)
	if last.Outcome != history.Done {
		return last
	}
	uploads.add(last.Upload)
	_, id, _ := strings.Cut(last.Upload, history.UploadMark)
	op := history.Op{Kind: history.Complete, Key: target.name, Version: version, Upload: last.Upload}
	parts, last := c.copyParts(ctx, history.Op{Key: op.Key, Upload: op.Upload, Source: from.Key, IfMatch: version.Content}, id)
	if c.random.IntN(8) == 0 {
		return last
	}
	if last.Outcome == history.Done {
		last = target.note(c.complete(ctx, op, &id, parts))
		if last.Outcome == history.Done {
			return c.listUploads(ctx, op.Upload)
		}
	}
	c.abort(ctx, op, &id)
	return last
}

// beginWatched opens an upload that is judged as a key of its own.
func (c *client) beginWatched(ctx context.Context, key string, version history.Version) history.Op {
	return c.do(ctx, history.Op{Kind: history.Begin, Key: key, Parts: versionOf(nil)}, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &c.bucket, Key: &op.Key, Metadata: describe(version)})
		if err == nil {
			op.Upload = op.Key + history.UploadMark + aws.ToString(answer.UploadId)
		}
		return err
	})
}

// copyARange copies a part from the middle of an object that nobody replaces. Under load, racers overtake most of copyInParts' sources.
func (c *client) copyARange(ctx context.Context) history.Op {
	defer sleep(c.running, 2*time.Second)
	from := c.put(ctx, history.Op{Key: fmt.Sprint("ranged/", c.id)}, justStriped)
	if from.Outcome != history.Done {
		return from
	}
	last := c.beginWatched(ctx, from.Key+"-copy", from.Version)
	if last.Outcome != history.Done {
		return last
	}
	_, id, _ := strings.Cut(last.Upload, history.UploadMark)
	defer c.abort(ctx, history.Op{Key: last.Key, Upload: last.Upload}, &id)
	body := section(from.Version.Content, 1, justStriped/2)
	part := types.Part{PartNumber: new(int32(1)), ETag: new(fmt.Sprintf(`"%x"`, digest(body))), Size: new(body.Size())}
	return c.copyPart(ctx, history.Op{
		Key: last.Key, Upload: last.Upload, Source: from.Key, IfMatch: from.Version.Content,
		Range: span{1, body.Size()}.header(), Bytes: body.Size(), Parts: versionOf([]types.Part{part}),
	}, id, part)
}

// copyParts stops at the first part that is not done, so the lists that an upload can have are
// all known. Half the time it first copies other bytes to a part, which the right ones must replace.
func (c *client) copyParts(ctx context.Context, op history.Op, id string) (chosen []types.CompletedPart, last history.Op) {
	var parts []types.Part
	for offset := int64(0); offset < op.IfMatch.Size(); offset += partSize {
		spans := []span{{offset + 1, 200 * kiB}, {offset, partSize}}
		if c.random.IntN(2) == 0 || offset+1 == op.IfMatch.Size() {
			spans = spans[1:]
		}
		number := new(int32(len(chosen) + 1))
		for _, s := range spans {
			body := section(op.IfMatch, s.offset, s.length)
			part := types.Part{PartNumber: number, ETag: new(fmt.Sprintf(`"%x"`, digest(body))), Size: new(body.Size())}
			parts = append(parts[:len(chosen)], part)
			op.Range, op.Bytes, op.Parts = span{s.offset, body.Size()}.header(), body.Size(), versionOf(parts)
			last = c.copyPart(ctx, op, id, part)
			if last.Outcome != history.Done {
				return nil, last
			}
		}
		chosen = append(chosen, types.CompletedPart{PartNumber: number, ETag: parts[len(chosen)].ETag})
	}
	return chosen, last
}

func (c *client) copyPart(ctx context.Context, op history.Op, id string, part types.Part) history.Op {
	op.Kind = history.CopyPart
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: &c.bucket, Key: &op.Key, UploadId: &id, PartNumber: part.PartNumber,
			CopySource: new(c.bucket + "/" + op.Source), CopySourceIfMatch: c.contents.etag(op.IfMatch), CopySourceRange: &op.Range,
		})
		if err == nil && aws.ToString(answer.CopyPartResult.ETag) != *part.ETag {
			op.Lie = fmt.Sprintf("ETag %s, but those bytes have %s", aws.ToString(answer.CopyPartResult.ETag), *part.ETag)
		}
		return err
	})
}

func (c *client) watchUploads(ctx context.Context, uploads *watchedUploads) history.Op {
	defer sleep(c.running, 100*time.Millisecond)
	name, found := uploads.any(c.random)
	if !found {
		return history.Op{}
	}
	if c.random.IntN(2) == 0 {
		return c.listParts(ctx, name)
	}
	return c.listUploads(ctx, name)
}

// listParts is recorded as a GET of the upload.
func (c *client) listParts(ctx context.Context, name string) history.Op {
	key, id, _ := strings.Cut(name, history.UploadMark)
	c = c.pastEarlyAgents()
	return c.do(ctx, history.Op{Kind: history.Get, Key: name}, func(ctx context.Context, op *history.Op) error {
		page, err := c.s3.ListParts(ctx, &s3.ListPartsInput{Bucket: &c.bucket, Key: &key, UploadId: &id})
		if err == nil {
			op.Version = versionOf(page.Parts)
		}
		return err
	})
}

func (c *client) listUploads(ctx context.Context, name string) history.Op {
	key, id, _ := strings.Cut(name, history.UploadMark)
	return c.do(ctx, history.Op{Kind: history.ListUploads, Key: name}, func(ctx context.Context, op *history.Op) error {
		page, err := c.s3.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &c.bucket, Prefix: &key})
		if err == nil {
			op.Version.Write = bit(slices.ContainsFunc(page.Uploads, func(u types.MultipartUpload) bool {
				return aws.ToString(u.Key) == key && aws.ToString(u.UploadId) == id
			}))
		}
		return err
	})
}
