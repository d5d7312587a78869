package link_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/fleet/link"
	"mayfly/internal/fleet/wire"
)

func invoker(t *testing.T, do smithyhttp.ClientDoFunc) (*link.Lambda, *lambda.Client) {
	client := lambda.New(lambda.Options{
		Region: "eu-west-1", Credentials: credentials.NewStaticCredentialsProvider("id", "secret", "token"), HTTPClient: do,
	})
	l, err := link.NewLambda(t.Context(), []*lambda.Client{client}, func(s wire.Slot) string { return s.Function("mayfly") })
	if err != nil {
		t.Fatal(err)
	}
	return l, client
}

func answer(status int, functionError, body string) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{"X-Amz-Function-Error": {functionError}}, Body: io.NopCloser(strings.NewReader(body))}
}

// No test reaches AWS, and the stand-in checks no signature, so the SDK is the witness.
func TestAnInvocationGoesWhereTheSDKWouldSendIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // the clock stands still
		var sent []string
		l, sdk := invoker(t, func(r *http.Request) (*http.Response, error) {
			scope, _, _ := strings.Cut(r.Header.Get("Authorization"), ",")
			sent = append(sent, strings.Join([]string{r.Method, r.URL.String(), scope, r.Header.Get("X-Amz-Date"), r.Header.Get("X-Amz-Security-Token")}, " "))
			return answer(http.StatusOK, "", `{"Boot":1}`), nil
		})
		slot := wire.NewSlot(3, 7)
		_, ours := l.Invoke(t.Context(), wire.Wake{Instance: wire.Instance{Slot: slot}})
		_, theirs := sdk.Invoke(t.Context(), &lambda.InvokeInput{FunctionName: new(slot.Function("mayfly"))})
		if ours != nil || theirs != nil || sent[0] != sent[1] {
			t.Fatalf("%v, %v:\n%s", ours, theirs, strings.Join(sent, "\n"))
		}
	})
}

func TestWhatThePlatformsAnswersMean(t *testing.T) {
	notReady := answer(502, "", `{}`)
	notReady.Header.Set("X-Amzn-Errortype", "ResourceNotReadyException")
	noInterface := answer(502, "", `{}`)
	noInterface.Header.Set("X-Amzn-Errortype", "ENINotReadyException:detail")
	for response, want := range map[*http.Response]error{
		answer(200, "", `{"Boot":1}`):                                                     nil,
		answer(200, "Unhandled", `{"errorType":"Runtime.ExitError"}`):                     link.ErrExited,
		answer(429, "", `{"Reason":"ReservedFunctionConcurrentInvocationLimitExceeded"}`): link.ErrBusy,
		answer(429, "", `{"Reason":"CallerRateLimitExceeded"}`):                           link.ErrRateLimited,
		answer(429, "", `{"Reason":"NotYetDocumented"}`):                                  link.ErrPlatform,
		noInterface: link.ErrInactive,
		answer(429, "", `{"Reason":"ReservedFunctionInvocationRateLimitExceeded"}`):                link.ErrTooSoon,
		answer(429, "", `{"Reason":"FunctionInvocationRateLimitExceeded"}`):                        link.ErrRateLimited,
		answer(409, "", `{"message":"The function is currently in the following state: Pending"}`): link.ErrInactive,
		answer(200, "", `null`):               link.ErrExited,
		answer(200, "", `{"statusCode":200}`): link.ErrExited,
		notReady:                              link.ErrInactive,
		answer(500, "", `{}`):                 link.ErrPlatform,
	} {
		l, _ := invoker(t, func(*http.Request) (*http.Response, error) { return response, nil })
		if _, err := l.Invoke(t.Context(), wire.Wake{}); !errors.Is(err, want) {
			t.Errorf("status %d: got %v, want %v", response.StatusCode, err, want)
		}
	}
}

func TestAnIdleStoreChecksItsFunctionsWithoutRunningThem(t *testing.T) {
	var dryRuns int
	l, _ := invoker(t, func(r *http.Request) (*http.Response, error) {
		if r.Header.Get("X-Amz-Invocation-Type") == "DryRun" {
			dryRuns++
			return answer(http.StatusNoContent, "", ""), nil
		}
		t.Error("a function was run, which is billed")
		return answer(http.StatusOK, "Unhandled", `{"errorType":"Runtime.ExitError"}`), nil
	})
	hub := link.New(link.Config{Invoker: l})
	hub.Check(t.Context(), wire.NewSlot(0, 0))
	if dryRuns == 0 {
		t.Error("no function was checked")
	}
}
