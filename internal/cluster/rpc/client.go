package rpc

import (
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"mayfly/internal/cluster/network"
)

// transfersPerPeer bounds the connections that carry transfers from one gateway.
const transfersPerPeer = 256

// Client calls any number of gateways.
type Client struct {
	network   *network.Network
	http      *http.Client
	transfers *http.Client
	codec     codec
	scheme    string
	token     string
	options   connect.Option
	stubs     sync.Map // URL to *connect.Client
}

// PortIsClosed reports whether a peer's own machine says that the peer has ended. See network.Network.PortIsClosed.
func (c *Client) PortIsClosed(ctx context.Context, address string) bool {
	return c.network.PortIsClosed(ctx, address)
}

// NewClient returns a client that dials through n.
func NewClient(n *network.Network, secret string) *Client {
	transport := &http.Transport{
		DialContext:         n.Dial,
		TLSClientConfig:     n.ClientTLS(),
		TLSHandshakeTimeout: 2 * time.Second,
		DisableCompression:  true,
	}
	transport.Protocols, transport.HTTP2 = http2Only()
	transfers := &http.Transport{
		DialContext:         n.Dial,
		TLSClientConfig:     n.ClientTLS(),
		TLSHandshakeTimeout: 2 * time.Second,
		DisableCompression:  true,
		MaxConnsPerHost:     transfersPerPeer,
		MaxIdleConnsPerHost: transfersPerPeer,
		IdleConnTimeout:     90 * time.Second,
	}
	c := &Client{
		network: n, http: &http.Client{Transport: transport}, transfers: &http.Client{Transport: transfers},
		scheme: "http://", token: token(secret), options: messageOptions(), codec: newCodec(),
	}
	if transport.TLSClientConfig != nil {
		c.scheme = "https://"
	}
	return c
}

// Close drops the idle connections.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.transfers.CloseIdleConnections()
}
