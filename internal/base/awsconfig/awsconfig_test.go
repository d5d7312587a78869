package awsconfig_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/awsconfig"
)

func TestOneUnansweredRenewalDoesNotStopTheNext(t *testing.T) {
	var calls atomic.Int32
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 1 {
			<-r.Context().Done()
			return
		}
		io.WriteString(w, `{"AccessKeyId": "key", "SecretAccessKey": "secret"}`)
	}))
	defer source.Close()
	defer source.CloseClientConnections()
	useSource(t, source.URL)

	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	found, err := awsconfig.Load(ctx)
	if err != nil {
		t.Fatal(err)
	}
	for ctx.Err() == nil {
		if _, err := found.Credentials.Retrieve(ctx); err == nil {
			return
		}
	}
	t.Errorf("no credentials, after %d calls", calls.Load())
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
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(3500 * time.Millisecond)
		io.WriteString(w, `{"AccessKeyId": "key", "SecretAccessKey": "secret"}`)
	}))
	defer source.Close()
	useSource(t, source.URL)
	found, err := awsconfig.Load(t.Context())
	if err == nil {
		_, err = found.Credentials.Retrieve(t.Context())
	}
	if err != nil {
		t.Error(err)
	}
}
