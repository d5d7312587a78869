package traffic

// This file has the clients of Config.Late. Each is behind a proxy that takes in a whole write and
// holds it. The client's SDK times out and repeats the call, which succeeds, and its caller goes on
// to do the opposite. Only then does the proxy deliver what it held, over a live connection, and
// wait for the answer. So the gateway never hears a hang-up, and only the request itself can tell.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/lab/check/history"
)

const (
	lateWritersPerEndpoint = 4
	// datedTimeout is when a client gives up that does not number its attempts. Dates show an order
	// if they are 2 s apart, and this SDK is allowed one more for the way in which it sets its clock.
	datedTimeout = 4 * time.Second
)

var errHeld = errors.New("the proxy holds the request")

func (t *Traffic) startLate(ctx context.Context) {
	for i := range lateWritersPerEndpoint * len(t.gateways) {
		r := &retrier{client: t.newClient(i)}
		numbered := i/len(t.gateways)%2 == 0
		t.repeat(func() history.Op { return r.lateTurn(ctx, numbered) })
	}
}

// lateTurn has a PUT arrive after the DELETE that followed it, or the reverse. It leaves the key to the audit.
func (r *retrier) lateTurn(ctx context.Context, numbered bool) history.Op {
	sleep(r.running, time.Second)
	defer r.leaveKey()
	if r.random.IntN(2) == 0 {
		r.toggle(ctx)
	}
	p := &proxy{next: r.s3.Options().HTTPClient}
	if !numbered {
		p.timeout = datedTimeout
	}
	r.s3 = p.inFrontOf(r.s3, numbered)
	op := r.nextWrite()
	op.Late = true
	op.Held = p.timeout
	op = r.send(ctx, op)
	r.moveTo(r.gateway)
	if op.Outcome != history.Done {
		return op // the proxy drops its copy, because one call of unknown fate may land only once
	}
	last := r.toggle(ctx)
	if last.Outcome == history.Done {
		p.deliver(ctx)
	}
	return last
}

// proxy holds the first request that it is given, and passes on the rest.
type proxy struct {
	next    s3.HTTPClient
	timeout time.Duration // of its client
	held    *http.Request
}

// inFrontOf returns a client that makes two attempts at a call, through the proxy.
func (p *proxy) inFrontOf(direct *s3.Client, numbered bool) *s3.Client {
	return s3.New(direct.Options(), func(o *s3.Options) {
		o.HTTPClient = p
		o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts = 2
			o.RateLimiter = ratelimit.None
			o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
		})
		if !numbered {
			o.APIOptions = append(o.APIOptions, withoutNumbers)
		}
	})
}

// withoutNumbers makes the SDK's attempts look like those of a client that does not number them.
func withoutNumbers(stack *middleware.Stack) error {
	strip := func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		header := in.Request.(*smithyhttp.Request).Header
		header.Del("Amz-Sdk-Invocation-Id")
		header.Del("Amz-Sdk-Request")
		return next.HandleFinalize(ctx, in)
	}
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("WithoutNumbers", strip), "Signing", middleware.Before)
}

func (p *proxy) Do(request *http.Request) (*http.Response, error) {
	if p.held != nil {
		return p.next.Do(request)
	}
	p.held = request.Clone(context.Background())
	if request.Body != nil {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		p.held.Body = io.NopCloser(bytes.NewReader(body))
	}
	sleep(request.Context(), p.timeout)
	request.Context().Value(watchKey{}).(*watch).restart()
	return nil, errHeld
}

// deliver sends what was held. Its answer is of no account, since nobody waits for it.
func (p *proxy) deliver(ctx context.Context) {
	ctx, w := startWatch(ctx)
	defer w.stop()
	if response, err := p.next.Do(p.held.WithContext(ctx)); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}
