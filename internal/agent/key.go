package agent

// This file gets the agent's key when the flags give none. The AWS SDK finds it as it would for
// any program, in the environment or in a profile, except that its calls to STS go to a gateway.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"golang.org/x/time/rate"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/awsconfig"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
)

const (
	// keyCheck is how often the agent considers getting a key, and so also how soon it tries again.
	keyCheck = time.Second
	// keyLimit bounds one try. A gateway may need some seconds to ask an identity provider.
	keyLimit = 10 * time.Second
)

var errNoKey = errors.New("the agent has no key yet")

// findKeySource reads the SDK's configuration. It makes no call.
func (a *Agent) findKeySource(ctx context.Context) (aws.CredentialsProvider, error) {
	found, err := awsconfig.Load(ctx, config.WithRegion(a.config.Region),
		config.WithWebIdentityRoleCredentialOptions(func(o *stscreds.WebIdentityRoleOptions) { o.Client = a.newSTS(nil) }),
		config.WithAssumeRoleCredentialOptions(func(o *stscreds.AssumeRoleOptions) {
			if usual, ok := o.Client.(*sts.Client); ok { // the SDK first tries its options without a client
				o.Client = a.newSTS(aws.NewCredentialsCache(usual.Options().Credentials))
			}
		}))
	if err != nil {
		return nil, fmt.Errorf("the AWS configuration: %w", err)
	}
	// The SDK's last resort is the machine's own role, whose keys no gateway knows.
	if aws.IsCredentialsProvider(found.Credentials, (*ec2rolecreds.Provider)(nil)) {
		return nil, errors.New("there is no key: give --access-key and --secret-key, or set AWS_PROFILE")
	}
	return found.Credentials, nil
}

// keepKey gets a key, and a new one when half of its life has passed, until ctx ends. No request
// ever waits for this. It also asks while no gateway is ready, since the key may have been revoked
// and its source replaced.
func (a *Agent) keepKey(ctx context.Context) {
	var due time.Time
	complaints := rate.Sometimes{Interval: keyLimit}
	for ctx.Err() == nil {
		key := a.signer.key()
		if !key.HasKeys() || key.CanExpire && time.Now().After(due) || !a.monitor.view().AnyReady() || a.fileHasNewKey(ctx, key) {
			renewed, err := a.fetchKey(ctx)
			if err == nil {
				a.signer.current.Store(&renewed)
				due = time.Now().Add(time.Until(renewed.Expires) / 2)
				a.logger.Debug("got a key", "access_key", renewed.AccessKeyID, "expires", renewed.Expires)
			} else if ctx.Err() == nil {
				complaints.Do(func() { a.logger.Warn("cannot get a key", "error", err) })
			}
		}
		sleep.For(ctx, keyCheck)
	}
}

// fileHasNewKey reports whether the file that gave a lasting key now gives another, which a gateway accepts.
// Until one does, as when the users file comes later, the old key is the better one.
func (a *Agent) fileHasNewKey(ctx context.Context, old aws.Credentials) bool {
	if old.CanExpire || !strings.HasPrefix(old.Source, "SharedConfigCredentials") {
		return false
	}
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	source, err := a.findKeySource(ctx)
	if err != nil {
		return false
	}
	key, err := source.Retrieve(ctx)
	gateways := a.monitor.view().Rank(route.AnyKey())
	if err != nil || key == old || len(gateways) == 0 {
		return false
	}
	c, err := a.pool.get(ctx, gateways[0].Address)
	if err != nil {
		return false
	}
	defer c.close()
	answer, _, err := c.ask(ctx, a.signer.greeting(c.address, rand.Text(), key))
	return err == nil && answer.StatusCode == http.StatusOK
}

// fetchKey starts from the configuration each time, so that it sees files that have been replaced.
func (a *Agent) fetchKey(ctx context.Context) (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, keyLimit)
	defer cancel()
	source, err := a.findKeySource(ctx)
	if err != nil {
		return aws.Credentials{}, err
	}
	key, err := source.Retrieve(ctx)
	if err == nil {
		a.signer.fetched.Store(&sourcedKey{key, source})
	}
	return key, err
}
