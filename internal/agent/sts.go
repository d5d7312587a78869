package agent

// This file leads the SDK's calls to STS to a gateway, and to nobody else: each of them can be traded for a key.

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/awsconfig"
	"mayfly/internal/base/owntime"
	"mayfly/internal/cluster/network"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

var errTokenInTheClear = errors.New("a web identity's token is not sent there over plain HTTP: give --gateway an https address")

// newSTS returns a client that can reach only gateways. It takes nothing from the SDK's configuration, in which several
// settings lead to Amazon's STS. It signs with the key from source, which is nil for a web identity.
func (a *Agent) newSTS(source aws.CredentialsProvider) *sts.Client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return a.dialSTS(ctx, source) }
	return sts.New(sts.Options{
		Region: a.config.Region, Credentials: source, Retryer: aws.NopRetryer{}, // keepKey tries again
		BaseEndpoint: new(a.config.Gateway[0].Scheme + "://" + a.monitor.seeds[0]),
		HTTPClient:   &http.Client{Timeout: keyLimit, Transport: &http.Transport{DisableKeepAlives: true, DialContext: dial, DialTLSContext: dial}},
	}, sts.WithAPIOptions(awsconfig.RequireKey))
}

// dialSTS connects to any gateway, since the first --gateway may be long gone when the key is due.
//
// Over plain HTTP a web identity's token goes only to a trusted user's program on this machine. Before its first key
// the agent shares no secret with the gateways, so elsewhere only HTTPS can tell it who would get the token.
func (a *Agent) dialSTS(ctx context.Context, source aws.CredentialsProvider) (net.Conn, error) {
	exposesToken := source == nil && a.pool.tls == nil
	if exposesToken && slices.ContainsFunc(a.monitor.seeds, func(seed string) bool { return !network.IsLoopback(seed) }) {
		return nil, errTokenInTheClear
	}
	c, err := a.connectToSTS(ctx, source)
	if err != nil {
		return nil, err
	}
	if exposesToken {
		if err := checkOwner(c.socket, a.trustedUsers); err != nil {
			c.close()
			return nil, err
		}
	}
	return c, nil
}

// connectToSTS prefers a gateway that answers. None does if the agent has no valid key, and it then tries any address that it knows.
func (a *Agent) connectToSTS(ctx context.Context, source aws.CredentialsProvider) (*conn, error) {
	ranked := a.monitor.view().Rank(route.AnyKey())
	if len(ranked) > 0 && ranked[0].Health != route.Silent {
		limited, cancel := owntime.WithTimeout(ctx, probeLimit)
		defer cancel()
		if c, err := a.pool.get(limited, ranked[0].Address); err == nil {
			return c, nil
		}
	}
	address := resolve(ctx, a.monitor.seeds[mathrand.IntN(len(a.monitor.seeds))])
	c, announced, err := a.pool.dialWithoutKey(ctx, address, source)
	if announced != "" { // the seed is a balancer, or another name for a gateway
		c, _, err = a.pool.dialWithoutKey(ctx, announced, source)
	}
	if err != nil && len(ranked) > 0 {
		c, _, err = a.pool.dialWithoutKey(ctx, ranked[mathrand.IntN(len(ranked))].Address, source)
	}
	return c, err
}

// dialWithoutKey returns a connection on which to ask for a key. Without TLS, if the agent has had an expiring one, the
// other end must prove that it is a gateway at this address. If it proves to be one at another, that comes with the error.
// Before its first key, the agent only sees to it that it has not met some other program by accident.
func (p *pool) dialWithoutKey(ctx context.Context, address string, source aws.CredentialsProvider) (_ *conn, announced string, err error) {
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	if p.tls != nil { // the certificate is the proof
		c, err := p.dial(ctx, address)
		return c, "", err
	}
	key, challenge := p.signer.key(), rand.Text()
	hadKey := strings.HasPrefix(key.SessionToken, object.TokenPrefix)
	if source != nil { // gateways know this key even if the cluster's secret has changed
		if key, err = source.Retrieve(ctx); err != nil {
			return nil, "", err
		}
	}
	greeting := request{method: http.MethodGet, host: address, target: protocol.StatusPath, header: http.Header{}}
	if hadKey {
		greeting = p.signer.greeting(address, challenge, key)
	}
	c, err := p.dial(ctx, address)
	if err != nil {
		return nil, "", err
	}
	answer, body, err := c.ask(ctx, greeting)
	if err != nil {
		return nil, "", err
	}
	announced = provedAddress(key.SecretAccessKey, challenge, address, answer.Header, body)
	// After a change of the cluster's secret, a web identity shares none with the gateways, and so is as at its start.
	forgotten := source == nil && errorCode(body) == "InvalidToken"
	if answer.Header.Get("Server") == "Mayfly" && (announced == address || !hadKey || forgotten) {
		return c, "", nil
	}
	c.close()
	return nil, announced, fmt.Errorf("%s gave no proof that it is a gateway: it answered %d %s", address, answer.StatusCode, errorCode(body))
}

// provedAddress returns the address of the gateway that has answered or refused a greeting, or "" if that is not proved.
func provedAddress(secretKey, challenge, dialled string, header http.Header, body []byte) string {
	proves := func(proof string) bool { return hmac.Equal([]byte(header.Get(protocol.ProofHeader)), []byte(proof)) }
	for _, address := range []string{dialled, header.Get(protocol.AddressHeader)} {
		if proves(protocol.ProofOfEnd(secretKey, challenge, address)) {
			return address
		}
	}
	var status protocol.Status
	if proves(protocol.Proof(secretKey, challenge, body)) && json.Unmarshal(body, &status) == nil {
		return status.Address
	}
	return ""
}
