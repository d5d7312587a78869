package agent

// This file decides whether the other end of a connection is a gateway of the agent's store.
//
// An address says nothing about that: when a gateway dies, any process may take its port,
// and it may do so between two probes. So the question is settled for each connection. The
// agent's first request on it is a greeting, which asks for the gateway's status and carries
// a random challenge. The connection is used for a client only if all of these hold:
//
//  1. The answer has a proof, which only a holder of the agent's secret key can make.
//  2. The status names the agent's store. Two stores may well share a users file.
//  3. The status names the address that was dialled. Otherwise a stranger could pass the
//     greeting on to a live gateway, and keep the connection for itself afterwards.
//
// This does not stop an attacker who can alter traffic on its way. Only HTTPS does.
// See journal/strangers.md.

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mayfly/internal/protocol"
)

// greet returns the status of the gateway on a connection, once the first two conditions
// hold. The first store that is named becomes the agent's store for as long as it runs.
// If greet fails, it closes the connection.
func (p *pool) greet(ctx context.Context, c *conn, key aws.Credentials, rested time.Duration) (status protocol.Status, err error) {
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	if !key.HasKeys() {
		return status, errNoKey
	}
	challenge := rand.Text()
	greeting := p.signer.greeting(c.address, challenge, key)
	greeting.header.Set(protocol.RestedHeader, strconv.FormatInt(rested.Milliseconds(), 10))
	if edition := p.edition.Load(); edition != nil {
		greeting.header.Set(protocol.EditionHeader, *edition)
	}
	header, body, err := c.call(ctx, greeting)
	if err != nil {
		return status, err
	}
	proof := protocol.Proof(key.SecretAccessKey, challenge, body)
	if !hmac.Equal([]byte(header.Get(protocol.ProofHeader)), []byte(proof)) {
		return status, fmt.Errorf("%s gave no proof that it is a gateway", c.address)
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return status, err
	}
	if status.Cluster == "" {
		return status, fmt.Errorf("gateway %s is starting, and does not know its store yet", c.address)
	}
	p.store.CompareAndSwap(nil, status.Cluster)
	if p.store.Load() != status.Cluster {
		return status, fmt.Errorf("gateway %s belongs to another store than the one that this agent began with: restart the agent if its store has moved", c.address)
	}
	p.signer.noteHolder(status.Holder, key)
	return status, nil
}

// probe returns the status of the gateway at an address, and a connection that is fit for clients.
func (p *pool) probe(ctx context.Context, address string, rested time.Duration) (*conn, protocol.Status, error) {
	return p.probeWith(ctx, address, p.signer.key(), rested)
}

func (p *pool) probeWith(ctx context.Context, address string, key aws.Credentials, rested time.Duration) (_ *conn, status protocol.Status, err error) {
	c := p.reuse(address)
	if c == nil {
		c, err = p.dial(ctx, address)
		if err != nil {
			return nil, status, err
		}
	}
	status, err = p.greet(ctx, c, key, rested)
	if err != nil {
		return nil, status, err
	}
	if status.Address != address {
		c.close()
		return nil, status, fmt.Errorf("%s answered with the status of gateway %s", address, status.Address)
	}
	return c, status, nil
}

// askSeed returns the status behind one of the operator's addresses. That may be any name
// for any gateway, so the third condition cannot be checked, and the connection is not kept.
func (p *pool) askSeed(ctx context.Context, address string) (protocol.Status, error) {
	c, err := p.dial(ctx, address)
	if err != nil {
		return protocol.Status{}, err
	}
	defer c.close()
	return p.greet(ctx, c, p.signer.key(), 0)
}
