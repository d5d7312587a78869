package traffic

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/check/history"
)

// partTries is how often the SDKs send a request by default.
const partTries = 3

// startParts starts the clients of Config.Parts: two for the store's own bucket, and one for a linked one.
func (t *Traffic) startParts(ctx context.Context) {
	keys := []string{history.AtOnce + "0", history.AtOnce + "0"}
	if t.config.Linked {
		keys = append(keys, t.linkedPrefix()+history.AtOnce+"0")
	}
	for i, key := range keys {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.uploadAtOnce(ctx, history.Op{Key: key}) })
	}
}

// uploadAtOnce sends three to five parts at the same time, each by any way in, and reads the object back.
func (c *client) uploadAtOnce(ctx context.Context, op history.Op) history.Op {
	defer sleep(c.running, time.Second)
	op.Kind = history.Complete
	op.Version = c.contents.fresh(c.between(2*partSize+1, 5*partSize), true)
	id, last := c.begin(ctx, op)
	if id == nil {
		return last
	}
	parts := make([]types.CompletedPart, (op.Version.Content.Size()-1)/partSize+1)
	var senders sync.WaitGroup
	for i := range parts {
		sender := c.newClient(c.random.IntN(len(c.gateways)))
		senders.Go(func() { parts[i] = sender.insistOnPart(ctx, op, id, i) })
	}
	senders.Wait()
	if !slices.ContainsFunc(parts, func(p types.CompletedPart) bool { return p.ETag == nil }) {
		last = c.complete(ctx, op, id, parts)
		if last.Outcome == history.Done {
			return c.get(ctx, history.Op{Key: op.Key}, span{}, nil)
		}
	}
	c.abort(ctx, op, id)
	return last
}

// insistOnPart returns a part with no ETag if every try fails. Now and then it first sends other bytes
// and hangs up. If those took effect after the right ones, the upload could not be completed.
// A linked bucket does not promise to prevent that.
func (c *client) insistOnPart(ctx context.Context, op history.Op, id *string, index int) types.CompletedPart {
	part := types.CompletedPart{PartNumber: new(int32(index + 1))}
	if c.random.IntN(4) == 0 && !op.Linked() {
		hasty, cancel := context.WithTimeoutCause(ctx, time.Duration(c.random.Int64N(int64(hastyTimeout))), errGaveUp)
		c.sendPart(hasty, op, id, &types.CompletedPart{PartNumber: part.PartNumber}, section(op.Version.Content, 1, 200*kiB))
		cancel()
	}
	for try := 0; try < partTries && part.ETag == nil; try++ {
		sleep(c.running, time.Duration(try)*backoff)
		c.sendPart(ctx, op, id, &part, section(op.Version.Content, int64(index)*partSize, partSize))
		c.moveTo(c.random.IntN(len(c.gateways)))
	}
	return part
}
