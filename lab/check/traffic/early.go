package traffic

import (
	"context"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"mayfly/lab/check/history"
)

// startEarly starts the clients of Config.EarlyParts, one for each agent.
func (t *Traffic) startEarly(ctx context.Context) {
	for i := range t.agents {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.uploadInHaste(ctx, history.Op{Key: "early/0"}) })
	}
}

// pastEarlyAgents returns the client, but on a gateway if its agent answers parts early. It is for uploads that pass
// between clients: only a gateway's 200 is then an acknowledgement, and only a gateway lists another client's parts.
func (c *client) pastEarlyAgents() *client {
	if !c.config.EarlyParts || c.gateway >= c.agents {
		return c
	}
	moved := *c
	moved.moveTo(c.agents + c.gateway%(len(c.gateways)-c.agents))
	return &moved
}

// uploadInHaste sends two to four parts through one agent, and replaces some of them. Half the time it lists them.
// It then completes the upload, and reads the object back by any way in.
func (c *client) uploadInHaste(ctx context.Context, op history.Op) history.Op {
	defer sleep(c.running, backoff)
	op.Kind = history.Complete
	op.Version = c.contents.fresh(c.between(partSize+1, 4*partSize), true)
	id, last := c.begin(ctx, op)
	if id == nil {
		return last
	}
	parts, last := c.sendParts(ctx, op, id)
	if last.Outcome == history.Done && c.random.IntN(2) == 0 {
		last = c.expectParts(ctx, op.Key, id, parts)
	}
	if last.Outcome == history.Done {
		last = c.complete(ctx, op, id, parts)
	}
	if last.Outcome != history.Done {
		c.abort(ctx, op, id)
		return last
	}
	return c.newClient(c.random.IntN(len(c.gateways))).get(ctx, history.Op{Key: op.Key}, span{}, nil)
}

// expectParts records a listing of other parts than were sent as the failure that a Complete would have met.
func (c *client) expectParts(ctx context.Context, key string, id *string, sent []types.CompletedPart) history.Op {
	return c.do(ctx, history.Op{Kind: history.Get, Key: key + history.UploadMark + *id}, func(ctx context.Context, _ *history.Op) error {
		page, err := c.s3.ListParts(ctx, &s3.ListPartsInput{Bucket: &c.bucket, Key: &key, UploadId: id})
		same := func(listed types.Part, sent types.CompletedPart) bool { return aws.ToString(listed.ETag) == *sent.ETag }
		if err == nil && !slices.EqualFunc(page.Parts, sent, same) {
			return &smithy.GenericAPIError{Code: history.InvalidPart, Message: "the listing has other parts than were sent"}
		}
		return err
	})
}
