package host

// This file is what gateways, hosts and instances say to each other. A host dials, so it needs no
// open port, but the gateway makes the calls: HTTP/2 runs the other way over that connection.
// A host calls its instances in the same way, over a socket that it gives them at their start.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/fleet/wire"
)

const (
	// A peer that has been silent for pingAfter is pinged, and given up after pingTimeout more.
	pingAfter   = time.Second
	pingTimeout = 3 * time.Second
	// maxMessage fits the state of a host with 10,000 instances.
	maxMessage = 128 << 10
	// mostCalls allows each instance of a large host an invocation at once.
	mostCalls = 2048

	minSecretLength = 16
)

// Network returns the network of those who know the host secret. Its certificates are
// always used, and are worth nothing on the cluster's other ports.
func Network(secret, sourceAddress string) (*network.Network, error) {
	if len(secret) < minSecretLength {
		return nil, fmt.Errorf("MAYFLY_HOST_SECRET must hold at least %d random characters (try: openssl rand -hex 32)", minSecretLength)
	}
	return network.New(network.Config{InternalTLS: true, ClusterSecret: "hosts\n" + secret, SourceAddress: sourceAddress})
}

// Poll asks a host for its state, once that is newer than Revision or after a while.
type Poll struct {
	Revision uint64
	// Gateway is the address at which hosts dial the caller, and Others are those of all the gateways that it knows.
	Gateway string
	Others  []string
}

// State is a host's word on itself.
type State struct {
	Revision   uint64 // counts its changes, from 1
	ID         wire.HostID
	Proof      Proof `json:",omitempty"`
	Name, Zone string
	Free       int64 // the memory that it would lend to further instances
	Slots      []wire.Slot
}

// Invocation is for the host's instance of a slot. An adoption starts one if there is none, with
// so much Memory. The host ends it when it has not been invoked for Idle.
type Invocation struct {
	Wake   wire.Wake
	Memory int64
	Idle   time.Duration
}

// Outcome is the answer to an Invocation.
type Outcome struct {
	Woke wire.Woke
	// Absent says that the host has no instance of the slot now: there was none, it has ended, or there is no room for one.
	Absent bool `json:",omitempty"`
	// State follows an adoption or a dismissal, so that the caller's next choice takes it into account.
	State *State `json:",omitempty"`
}

// ErrRefused means that the other end took a call, and answered with an error.
var ErrRefused = errors.New("the call was refused")

// Method is one kind of call.
type Method[Request, Answer any] string

// The calls that a host takes. An instance takes only the second.
const (
	AskState Method[Poll, State]         = "/state"
	Invoke   Method[Invocation, Outcome] = "/invoke"
)

// Call makes the call. Whatever the other end does, it reads no more than maxMessage.
func (m Method[Request, Answer]) Call(ctx context.Context, to *http.ClientConn, request Request) (answer Answer, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return answer, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://host"+string(m), bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	response, err := to.RoundTrip(post)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxMessage))
	switch {
	case err != nil:
		return answer, err
	case response.StatusCode != http.StatusOK:
		return answer, fmt.Errorf("%w: %.200q", ErrRefused, bytes.TrimSpace(body))
	}
	return answer, json.Unmarshal(body, &answer)
}

// Handle has mux answer the call.
func (m Method[Request, Answer]) Handle(mux *http.ServeMux, handler func(context.Context, Request) (Answer, error)) {
	mux.HandleFunc("POST "+string(m), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var answer Answer
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessage)).Decode(&request)
		if err == nil {
			answer, err = handler(r.Context(), request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(answer) // the caller has hung up
	})
}

// Pinging is for a connection between machines, which may vanish without a word.
func Pinging() *http.HTTP2Config {
	return &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout, MaxConcurrentStreams: mostCalls}
}

// established hides from net/http that a connection has TLS, since its handshake gave the two ends the opposite roles.
type established struct{ net.Conn }

func onlyHTTP2() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

// NewCaller returns the calling end of a connection.
func NewCaller(ctx context.Context, conn net.Conn, config *http.HTTP2Config) (*http.ClientConn, error) {
	transport := &http.Transport{
		Protocols: onlyHTTP2(), HTTP2: config, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return established{conn}, nil },
	}
	return transport.NewClientConn(ctx, "http", "host:80")
}

// Answer serves the calls on a connection, until it breaks or ctx ends.
func Answer(ctx context.Context, conn net.Conn, config *http.HTTP2Config, handler http.Handler) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	server := &http.Server{
		Handler: handler, Protocols: onlyHTTP2(), HTTP2: config, ReadHeaderTimeout: pingTimeout, ErrorLog: log.New(io.Discard, "", 0),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				end()
			}
		},
	}
	defer conn.Close()
	_ = server.Serve(&soleConnection{conn: established{conn}, ended: ctx.Done()}) // it says only that the listener has ended
}

// soleConnection is a listener that accepts one connection.
type soleConnection struct {
	conn     net.Conn
	accepted bool
	ended    <-chan struct{}
}

func (l *soleConnection) Accept() (net.Conn, error) {
	if l.accepted {
		<-l.ended
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *soleConnection) Close() error   { return nil }
func (l *soleConnection) Addr() net.Addr { return l.conn.LocalAddr() }
