package awsconfig_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/test/memnet"
)

func TestAKeyIsRenewedBeforeItsEndWhileRequestsGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		source := memnet.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if calls.Add(1) > 1 {
				time.Sleep(time.Second)
			}
			end := time.Now().Add(5*time.Minute + 6*time.Second) // the SDK takes five minutes off a container's key
			fmt.Fprintf(w, `{"AccessKeyId": "key%d", "SecretAccessKey": "secret", "Expiration": %q}`, calls.Load(), end.Format(time.RFC3339Nano))
		}))
		useSource(t, source.URL)
		found, err := load(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		failure := errors.New("no request had the old key while the new one was on its way")
		for ; ; time.Sleep(10 * time.Millisecond) {
			key, err := found.Credentials.Retrieve(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if key.AccessKeyID != "key1" {
				break
			}
			if calls.Load() > 1 {
				failure = nil
			}
		}
		if failure != nil {
			t.Error(failure)
		}
	})
}
