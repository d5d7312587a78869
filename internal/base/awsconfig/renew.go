package awsconfig

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
)

// renewalGap is the least time between two renewals.
const renewalGap = time.Second

// renewer renews a key in the background once half of its life has passed. The SDK's cache waits for its end, so that
// every request stalls for a slow source, and is refused for as long as this machine's clock is behind.
type renewer struct {
	*aws.CredentialsCache

	mu       sync.Mutex
	key      aws.Credentials
	due      time.Time
	renewing bool
}

// Retrieve waits only if there is no key that is still good.
func (r *renewer) Retrieve(ctx context.Context) (aws.Credentials, error) {
	r.mu.Lock()
	key := r.key
	good := key.HasKeys() && !key.Expired()
	if good && key.CanExpire && !r.renewing && time.Now().After(r.due) {
		r.renewing = true
		go r.renew()
	}
	r.mu.Unlock()
	if good {
		return key, nil
	}
	return r.fetch(ctx)
}

func (r *renewer) renew() {
	r.Invalidate()
	_, _ = r.fetch(context.Background()) // the old key serves until the next try
	r.mu.Lock()
	defer r.mu.Unlock()
	r.renewing = false
}

func (r *renewer) fetch(ctx context.Context) (aws.Credentials, error) {
	key, err := r.CredentialsCache.Retrieve(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		r.key = key
	}
	r.due = time.Now().Add(max(renewalGap, time.Until(r.key.Expires)/2))
	return key, withoutOutput(err)
}

// withoutOutput keeps a key out of logs: the SDK's error quotes all that a credential_process has printed.
func withoutOutput(err error) error {
	if failed, is := errors.AsType[*processcreds.ProviderError](err); is && strings.Contains(failed.Error(), "process output:") {
		return errors.New("the output of the profile's credential_process is not a key in JSON, with nothing beside it")
	}
	return err
}
