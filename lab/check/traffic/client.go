package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"mayfly/lab/check/history"
)

// client makes one request at a time, always to the same gateway: clients that
// chose freely would all end up waiting for the one that is paused.
type client struct {
	*Traffic
	id, gateway int
	s3          *s3.Client
	random      *rand.Rand
	buffer      []byte
	pace        *pace          // set for a member of a crowd
	bypass      bool           // s3 leads to the linked bucket's own server
	grant       *history.Grant // set if s3 signs with an expiring key
}

func (t *Traffic) newClient(gateway int) *client {
	id := int(t.clients.Add(1))
	gateway %= len(t.gateways)
	return &client{
		Traffic: t, id: id, gateway: gateway, s3: t.gateways[gateway],
		random: rand.New(rand.NewPCG(t.config.Seed, uint64(id))), buffer: make([]byte, 128<<10),
	}
}

// do makes a request, and records it with its answer.
func (c *client) do(ctx context.Context, op history.Op, send func(context.Context, *history.Op) error) history.Op {
	if !op.Kind.Reads() {
		c.writing.RLock()
		defer c.writing.RUnlock()
	}
	op.Client, op.Gateway, op.Call = c.id, c.gateway, c.recorder.Now()
	op.Bypass = c.bypass
	op.Grant = c.grant
	op.Agent = c.gateway < c.agents && !c.bypass
	if c.gateway >= c.agents {
		op.Gateway -= c.agents
	}
	ctx, w := startWatch(ctx)
	err := send(ctx, &op)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	op.GaveUp = errors.Is(err, errGaveUp)
	w.stop()
	op.Return = c.recorder.Now()
	w.locked(func() {
		op.Stall = w.longest
		op.Status = w.status
		op.Misdated = w.misdated
		op.Early = w.early && op.Kind == history.Part && c.config.EarlyParts
		op.RequestID = w.requestID
		if op.Agent {
			op.Via = c.target.gatewayAt(w.host)
		}
		op.Outcome = classify(&op, err, w.connected)
	})
	if op.Answer == 0 {
		op.Answer = op.Return
	}
	if !op.Outcome.Succeeded() {
		op.Error = rootCause(err).Error()
	}
	c.recorder.Update(func(h *history.History) { h.Ops = append(h.Ops, op) })
	return op
}

// classify takes a refusal for an answer only if the request could earn it.
func classify(op *history.Op, err error, connected bool) history.Outcome {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		op.Code = refusal.ErrorCode()
	}
	conditional := op.IfMatch != 0 || op.IfAbsent
	switch {
	case err == nil:
		return history.Done
	case !connected:
		return history.Unsent
	case op.Answer != 0:
		return history.Broken
	case op.Grant != nil && refusesKey(op):
		return history.Denied
	case op.Code == "NoSuchKey" && (op.Kind == history.Get || op.IfMatch != 0),
		op.Status == http.StatusNotFound && op.Kind == history.Head,
		op.Code == "NoSuchBucket" && op.Kind == history.Delete && strings.HasSuffix(op.Key, bucketKey),
		op.Code == "NoSuchUpload" && (op.Kind == history.Abort || op.Kind == history.Get || op.MayBeClosed):
		return history.Absent
	case op.Status == http.StatusPreconditionFailed && conditional,
		op.Status == http.StatusOK && op.Code == "PreconditionFailed" && conditional, // a slow answer has begun before its outcome is known
		op.ByDate && (op.Status == http.StatusNotImplemented || op.Code == "NotImplemented"):
		return history.Refused
	case op.Code == "OperationAborted" && op.Kind == history.Put && strings.HasSuffix(op.Key, bucketKey):
		return history.Raced
	case op.Status == http.StatusRequestedRangeNotSatisfiable && op.Offset > 0:
		return history.TooShort
	}
	return history.Failed
}

func rootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// checkETag holds an answer's ETag against the bytes that it stands for.
func (c *client) checkETag(op *history.Op, etag *string) {
	if got, want := aws.ToString(etag), aws.ToString(c.contents.etag(op.Version.Content)); got != want {
		op.Lie = fmt.Sprintf("ETag %s, but those bytes have %s", got, want)
	}
}
