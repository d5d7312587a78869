package link

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/fleet/wire"
)

var (
	// ErrBusy means that the function is already running.
	ErrBusy = errors.New("function is busy")
	// ErrTooSoon means that the function has had all the calls that it may have for
	// now. It takes another within wire.CallInterval.
	ErrTooSoon = errors.New("function was called too recently")
	// ErrExited means that the copy which took the invocation ended during it.
	ErrExited = errors.New("function exited")

	errNoFunction = fmt.Errorf("%w: no such function", ErrPlatform)
)

// Invoker invokes the function of w.Instance.Slot, once, and waits for it to
// return. Its errors are ErrBusy, ErrTooSoon, ErrExited, ErrRateLimited, ErrInactive
// and ErrPlatform.
type Invoker interface {
	Invoke(ctx context.Context, w wire.Wake) (wire.Woke, error)
}

// Lambda invokes over HTTP, with the credentials, endpoint, transport and signer of
// an SDK client. It leaves out the client's own Invoke, which builds a stack of
// middleware for each call, and a GB of reads takes a thousand calls.
type Lambda struct {
	endpoints []endpoint
	function  func(wire.Slot) string
	signer    awsconfig.Signer
}

type endpoint struct {
	lambda.Options
	functions string // the URL under which they are
}

// maxAnswer is far more than the function or the platform ever says.
const maxAnswer = 64 << 10

// NewLambda returns an invoker that spreads slots over the clients, which every
// gateway must list in the same order. function names a slot's function.
func NewLambda(ctx context.Context, clients []*lambda.Client, function func(wire.Slot) string) (*Lambda, error) {
	l := &Lambda{function: function}
	for _, client := range clients {
		o := client.Options()
		found, err := o.EndpointResolverV2.ResolveEndpoint(ctx, lambda.EndpointParameters{
			Region: &o.Region, Endpoint: o.BaseEndpoint,
			UseFIPS:      new(o.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
			UseDualStack: new(o.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
		})
		if err != nil {
			return nil, fmt.Errorf("finding Lambda's endpoint: %w", err)
		}
		l.endpoints = append(l.endpoints, endpoint{o, found.URI.JoinPath("2015-03-31/functions").String() + "/"})
	}
	return l, nil
}

// Invoke implements Invoker.
func (l *Lambda) Invoke(ctx context.Context, w wire.Wake) (woke wire.Woke, err error) {
	response, err := l.post(ctx, w, "")
	if err != nil {
		return woke, fmt.Errorf("%w: %v", ErrPlatform, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	switch {
	case err != nil:
		return woke, fmt.Errorf("%w: %v", ErrPlatform, err)
	case response.StatusCode != http.StatusOK:
		return woke, refusal(response, answer)
	case response.Header.Get("X-Amz-Function-Error") != "" || json.Unmarshal(answer, &woke) != nil:
		return woke, fmt.Errorf("%w: %.200s", ErrExited, answer)
	case woke.Boot == 0: // which no copy has
		return wire.Woke{}, fmt.Errorf("%w: it runs other code than Mayfly's, and answered %.200s", ErrExited, answer)
	}
	return woke, nil
}

// refusal says why the platform did not deliver a call.
func refusal(response *http.Response, answer []byte) error {
	var body struct{ Reason types.ThrottleReason }
	_ = json.Unmarshal(answer, &body) // an answer that is not JSON has no reason
	switch body.Reason {
	case types.ThrottleReasonReservedFunctionConcurrentInvocationLimitExceeded:
		return ErrBusy
	case types.ThrottleReasonReservedFunctionInvocationRateLimitExceeded:
		return ErrTooSoon
	case types.ThrottleReasonFunctionInvocationRateLimitExceeded, types.ThrottleReasonConcurrentInvocationLimitExceeded,
		types.ThrottleReasonCallerRateLimitExceeded:
		return ErrRateLimited
	}
	kind, _, _ := strings.Cut(response.Header.Get("X-Amzn-Errortype"), ":")
	if response.StatusCode == http.StatusConflict || kind == "ResourceNotReadyException" || kind == "ENINotReadyException" {
		return fmt.Errorf("%w: %.200s", ErrInactive, answer)
	}
	if response.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%w: %.200s", errNoFunction, answer)
	}
	return fmt.Errorf("%w: %s: %.200s", ErrPlatform, response.Status, answer)
}

// post sends an invocation of that kind, or a usual one if kind is empty.
func (l *Lambda) post(ctx context.Context, w wire.Wake, kind string) (*http.Response, error) {
	slot := w.Instance.Slot
	e := &l.endpoints[int(slot)%len(l.endpoints)]
	payload, err := json.Marshal(w)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, e.functions+l.function(slot)+"/invocations", bytes.NewReader(payload))
	if err != nil {
		return nil, err
	}
	if kind != "" {
		request.Header.Set("X-Amz-Invocation-Type", kind)
	}
	credentials, err := e.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(payload)
	if err := l.signer.SignHTTP(ctx, credentials, request, hex.EncodeToString(hash[:]), "lambda", e.Region, time.Now()); err != nil {
		return nil, err
	}
	return e.HTTPClient.Do(request)
}
