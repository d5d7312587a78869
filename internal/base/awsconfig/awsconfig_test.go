package awsconfig_test

import (
	"context"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"mayfly/internal/base/awsconfig"
	"mayfly/test/memnet"
)

func TestOneUnansweredRenewalDoesNotStopTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		source := memnet.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1) == 1 {
				<-r.Context().Done()
				return
			}
			io.WriteString(w, `{"AccessKeyId": "key", "SecretAccessKey": "secret"}`)
		}))
		defer source.CloseClientConnections()
		useSource(t, source.URL)

		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		found, err := load(ctx)
		if err != nil {
			t.Fatal(err)
		}
		for ctx.Err() == nil {
			if _, err := found.Credentials.Retrieve(ctx); err == nil {
				return
			}
		}
		t.Errorf("no credentials, after %d calls", calls.Load())
	})
}

// load is awsconfig.Load for a source in memory.
func load(ctx context.Context) (aws.Config, error) {
	return awsconfig.LoadWith(ctx, awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) { t.DialContext = memnet.Dial }))
}

func useSource(t *testing.T, url string) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", url)
}

func TestASlowSourceOfCredentialsCanBeUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := memnet.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(3500 * time.Millisecond)
			io.WriteString(w, `{"AccessKeyId": "key", "SecretAccessKey": "secret"}`)
		}))
		useSource(t, source.URL)
		found, err := load(t.Context())
		if err == nil {
			_, err = found.Credentials.Retrieve(t.Context())
		}
		if err != nil {
			t.Error(err)
		}
	})
}
