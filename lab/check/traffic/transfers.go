package traffic

// This file has the clients of Config.Transfers, which behave as transfer tools do.
//
// The other clients abort an upload at its first failure, and read one range at a time. So
// they would not notice an acknowledged part that cannot be completed after a crash, or wrong
// bytes from reading ahead across ranges. These do:
//
//   - An uploader sends an upload's parts, repeats some that fail, and hands the upload over.
//   - A finisher, on any gateway, completes it and reads it back, however long an outage lasts.
//     One upload in sixteen, and any other that is open when the cluster is destroyed, is
//     finished by the audit.
//   - A downloader writes a large object, and reads it in ten ranges at a time and then whole
//     through every gateway at once. Half the time the object is replaced meanwhile.

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/check/history"
)

// rangesAtOnce is the AWS CLI's default.
const rangesAtOnce = 10

// handover is an upload that its uploader has left.
type handover struct {
	complete history.Op
	parts    []types.Part
	// acknowledged means that every part was. Otherwise only a listing can tell whether all exist.
	acknowledged bool
	// keep leaves the object to the audit. One with a part that failed may be whole in memory alone.
	keep bool
}

// handovers is a queue for concurrent use.
type handovers struct {
	mu      sync.Mutex
	waiting []handover
}

func (h *handovers) add(u handover) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waiting = append(h.waiting, u)
}

func (h *handovers) take() (u handover, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.waiting) == 0 {
		return u, false
	}
	u = h.waiting[0]
	h.waiting = h.waiting[1:]
	return u, true
}

// startTransfers gives every gateway two uploaders and three finishers, and adds one downloader.
func (t *Traffic) startTransfers(ctx context.Context) {
	for i := range 2 * len(t.gateways) {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.uploadAndHandOver(ctx) })
	}
	for i := range 3 * len(t.gateways) {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.finishNext(ctx) })
	}
	c := t.newClient(0)
	t.repeat(func() history.Op { return c.download(ctx) })
}

// LeaveUploads adds uploaders whose uploads the audit finishes, unless another client has, and returns their end.
func (t *Traffic) LeaveUploads(ctx context.Context) (stop func()) {
	const uploaders = 8
	return t.swarm(ctx, uploaders, func(c *client, _ int) history.Op { return c.pastEarlyAgents().uploadAndHandOver(ctx) })
}

func (c *client) uploadAndHandOver(ctx context.Context) history.Op {
	version := c.contents.fresh(c.uploadSize(), true)
	key := fmt.Sprint("handed/", version.Write)
	last := c.beginWatched(ctx, key, version)
	if last.Outcome != history.Done {
		return last
	}
	u := handover{complete: history.Op{Kind: history.Complete, Key: key, Version: version, Upload: last.Upload}, parts: partsOf(version.Content)}
	// A repeated part has the same bytes, so the lists that the upload can have are all known.
	for i := range u.parts {
		last = c.sendWatchedPart(ctx, u, i)
		for last.Outcome != history.Done && c.random.IntN(2) == 0 {
			last = c.sendWatchedPart(ctx, u, i)
		}
		if last.Outcome != history.Done {
			break
		}
	}
	u.acknowledged = last.Outcome == history.Done
	u.keep = !u.acknowledged
	if c.random.IntN(16) == 0 {
		c.forAudit.add(u)
	} else {
		c.handovers.add(u)
	}
	return last
}

func partsOf(content history.Content) (parts []types.Part) {
	for offset := int64(0); offset < content.Size(); offset += partSize {
		body := section(content, offset, partSize)
		etag := fmt.Sprintf(`"%x"`, digest(body))
		parts = append(parts, types.Part{PartNumber: new(int32(len(parts) + 1)), ETag: &etag, Size: new(body.Size())})
	}
	return parts
}

func (c *client) sendWatchedPart(ctx context.Context, u handover, index int) history.Op {
	op := history.Op{Key: u.complete.Key, Upload: u.complete.Upload, Parts: versionOf(u.parts[:index+1])}
	return c.putWatchedPart(ctx, op, u.parts[index], section(u.complete.Version.Content, int64(index)*partSize, partSize))
}

func (c *client) putWatchedPart(ctx context.Context, op history.Op, part types.Part, body io.Reader) history.Op {
	_, id, _ := strings.Cut(op.Upload, history.UploadMark)
	op.Kind = history.Part
	op.Bytes = *part.Size
	return c.do(ctx, op, func(ctx context.Context, op *history.Op) error {
		answer, err := c.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &c.bucket, Key: &op.Key, UploadId: &id, PartNumber: part.PartNumber, Body: body,
		})
		if err == nil && aws.ToString(answer.ETag) != *part.ETag {
			op.Lie = fmt.Sprintf("ETag %s, but those bytes have %s", aws.ToString(answer.ETag), *part.ETag)
		}
		return err
	})
}

// finishNext completes the oldest upload that waits, or else puts it back.
func (c *client) finishNext(ctx context.Context) history.Op {
	u, found := c.handovers.take()
	if !found {
		sleep(c.running, 10*time.Millisecond)
		return history.Op{}
	}
	last := c.finish(ctx, &u)
	if !last.Outcome.Succeeded() {
		c.handovers.add(u)
		return last
	}
	last = c.get(ctx, history.Op{Key: u.complete.Key}, span{}, nil)
	if last.Outcome == history.Done && c.random.IntN(8) > 0 && !u.keep {
		return c.delete(ctx, history.Op{Key: u.complete.Key})
	}
	return last
}

// finish completes an upload, unless a listing shows that it is closed or lacks a part. It may be
// called again after a failure. Only the first call ever goes without the listing, because S3
// answers a repeated Complete as if it had written the object again.
func (c *client) finish(ctx context.Context, u *handover) history.Op {
	if !u.acknowledged || c.random.IntN(2) == 0 {
		listing := c.listParts(ctx, u.complete.Upload)
		if listing.Outcome != history.Done || listing.Version != versionOf(u.parts) {
			return listing
		}
	}
	u.acknowledged = false
	var chosen []types.CompletedPart
	for _, p := range u.parts {
		chosen = append(chosen, types.CompletedPart{PartNumber: p.PartNumber, ETag: p.ETag})
	}
	_, id, _ := strings.Cut(u.complete.Upload, history.UploadMark)
	return c.complete(ctx, u.complete, &id, chosen)
}

// finishAll finishes the uploads that are left after Stop, and keeps their objects for the audit.
func (t *Traffic) finishAll(ctx context.Context, deadline time.Time) {
	var finishers errgroup.Group
	finishers.SetLimit(auditors)
	for i, u := range slices.Concat(t.handovers.waiting, t.forAudit.waiting) {
		c := t.newClient(i)
		finishers.Go(func() error {
			persist(ctx, deadline, func() history.Op { return c.finish(ctx, &u) })
			return nil
		})
	}
	_ = finishers.Wait() // they return no errors
}

func (c *client) download(ctx context.Context) history.Op {
	defer sleep(c.running, time.Second)
	length := []int64{miB, miB, 2 * miB, 8 * miB}[c.random.IntN(4)]
	size := c.between(12*length, 12*length+40*miB)
	key := fmt.Sprint("download/", c.random.Uint32())
	gateways := len(c.gateways)
	if put := c.newClient(c.random.IntN(gateways)).put(ctx, history.Op{Key: key}, size); put.Outcome != history.Done {
		return put
	}
	// The pause lets a fault take the object out of memory, so that ranges are fetched early.
	sleep(c.running, time.Duration(c.random.IntN(3))*time.Second)

	var others sync.WaitGroup
	if c.random.IntN(2) == 0 {
		rival := c.newClient(c.random.IntN(gateways))
		others.Go(func() { rival.put(ctx, history.Op{Key: key}, rival.size()) })
	}
	first, step := c.random.IntN(gateways), c.random.IntN(2) // a step of 0 keeps to one gateway
	for i := range rangesAtOnce {
		reader := c.newClient(first + i*step)
		others.Go(func() {
			for offset := int64(i) * length; offset < size; offset += rangesAtOnce * length {
				reader.get(ctx, history.Op{Key: key}, span{offset, length}, nil)
			}
		})
	}
	others.Wait()
	for i := range gateways {
		others.Go(func() { c.newClient(i).get(ctx, history.Op{Key: key}, span{}, nil) })
	}
	others.Wait()
	return c.newClient(first).delete(ctx, history.Op{Key: key})
}
