package agent

// This file gets the agent's key when the flags give none. The AWS SDK finds it as it would for
// any program, in the environment or in a profile, except that its calls to STS go to a gateway.

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"golang.org/x/time/rate"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
)

const (
	// keyCheck is how often the agent considers getting a key, and so also how soon it tries again.
	keyCheck = time.Second
	// keyLimit bounds one try. A gateway may need some seconds to ask an identity provider.
	keyLimit = 10 * time.Second
)

var (
	errNoKey           = errors.New("the agent has no key yet")
	errTokenInTheClear = errors.New("a web identity's token is not sent there over plain HTTP: give --gateway an https address")
)

// findKeySource reads the SDK's configuration. It makes no call.
func (a *Agent) findKeySource(ctx context.Context) (aws.CredentialsProvider, error) {
	var holdsToken atomic.Bool // the SDK makes one request at a time, each on a new connection
	client := awshttp.NewBuildableClient().WithTimeout(keyLimit).WithTransportOptions(func(t *http.Transport) {
		t.Proxy = func(r *http.Request) (*url.URL, error) { // it sees each request, and names no proxy
			holdsToken.Store(r.URL.Host == a.monitor.seeds[0] && r.Header.Get("Authorization") == "")
			return nil, a.vetSTS(holdsToken.Load())
		}
		t.DisableKeepAlives = true
		t.DialContext = a.dialSTS(t.DialContext, &holdsToken)
		t.DialTLSContext = a.dialSTS((&tls.Dialer{}).DialContext, &holdsToken)
	})
	found, err := config.LoadDefaultConfig(ctx, config.WithRegion(a.config.Region), config.WithHTTPClient(client),
		config.WithBaseEndpoint(a.config.Gateway[0].Scheme+"://"+a.monitor.seeds[0]))
	if err != nil {
		return nil, fmt.Errorf("the AWS configuration: %w", err)
	}
	// The SDK's last resort is the machine's own role, whose keys no gateway knows.
	if aws.IsCredentialsProvider(found.Credentials, (*ec2rolecreds.Provider)(nil)) {
		return nil, errors.New("there is no key: give --access-key and --secret-key, or set AWS_PROFILE")
	}
	return found.Credentials, nil
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// vetSTS refuses to send a web identity's token, which every unsigned request to STS holds, to another machine over
// plain HTTP. Before its first key the agent shares no secret with the gateways, so only HTTPS can tell it who would
// get the token.
func (a *Agent) vetSTS(holdsToken bool) error {
	remote := slices.ContainsFunc(a.monitor.seeds, func(seed string) bool { return !network.IsLoopback(seed) })
	if holdsToken && remote && a.pool.tls == nil {
		return errTokenInTheClear
	}
	return nil
}

// dialSTS returns a dialler that replaces the first --gateway with any gateway, since that one may be long gone when
// the key is due.
func (a *Agent) dialSTS(other dialFunc, holdsToken *atomic.Bool) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != a.monitor.seeds[0] {
			return other(ctx, network, address)
		}
		c, err := a.connectToSTS(ctx)
		if err != nil {
			return nil, err
		}
		if holdsToken.Load() && a.pool.tls == nil {
			err = checkOwner(c.socket, a.trustedUsers)
		}
		if err != nil {
			c.close()
			return nil, err
		}
		return c, nil
	}
}

// connectToSTS prefers a gateway that answers. None does if the agent has no valid key, and it then tries any address that it knows.
func (a *Agent) connectToSTS(ctx context.Context) (*conn, error) {
	ranked := a.monitor.view().Rank(route.AnyKey())
	if len(ranked) > 0 && ranked[0].Health != route.Silent {
		return a.pool.get(ctx, ranked[0].Address)
	}
	address := resolve(ctx, a.monitor.seeds[rand.IntN(len(a.monitor.seeds))])
	if a.pool.tls != nil {
		return a.pool.dial(ctx, address)
	}
	c, err := a.pool.dialWithoutKey(ctx, address)
	if err != nil && len(ranked) > 0 { // the seed may be another name for a gateway, and so cannot prove itself
		return a.pool.dialWithoutKey(ctx, ranked[rand.IntN(len(ranked))].Address)
	}
	return c, err
}

// keepKey gets a key, and a new one when half of its life has passed, until ctx ends. No request
// ever waits for this. It also asks while no gateway is ready, since the key may have been revoked
// and its source replaced.
func (a *Agent) keepKey(ctx context.Context) {
	var due time.Time
	complaints := rate.Sometimes{Interval: keyLimit}
	for ctx.Err() == nil {
		key := a.signer.key()
		if !key.HasKeys() || key.CanExpire && time.Now().After(due) || !a.monitor.view().AnyReady() {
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

// fetchKey starts from the configuration each time, so that it sees files that have been replaced.
func (a *Agent) fetchKey(ctx context.Context) (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(ctx, keyLimit)
	defer cancel()
	source, err := a.findKeySource(ctx)
	if err != nil {
		return aws.Credentials{}, err
	}
	return source.Retrieve(ctx)
}
