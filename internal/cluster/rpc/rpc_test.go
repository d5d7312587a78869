package rpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
)

const (
	secret      = "the secret of this cluster"
	otherSecret = "the secret of another cluster"
)

type message struct {
	Text string
	ID   [16]byte
	At   time.Time
}

const echo rpc.Method[message, message] = "Echo"

func newNetwork(t testing.TB, secret string, encrypt bool) *network.Network {
	n, err := network.New(network.Config{ClusterSecret: secret, InternalTLS: encrypt})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func serve(t testing.TB, encrypt bool) string {
	listener, err := newNetwork(t, secret, encrypt).ListenForNodes("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer(secret)
	echo.Handle(server, func(_ context.Context, m *message) (*message, error) {
		if m.Text == "fail" {
			return nil, errors.New("as asked")
		}
		return m, nil
	})
	go server.Serve(t.Context(), listener)
	return listener.Addr().String()
}

func TestCall(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		address, client := serve(t, encrypt), rpc.NewClient(newNetwork(t, secret, encrypt), secret)
		sent := message{"not UTF-8: \xff", [16]byte{1, 2}, time.Unix(5, 6).UTC()}
		if got, err := echo.Call(t.Context(), client, address, &sent); err != nil || *got != sent {
			t.Errorf("TLS %v: %+v, %v", encrypt, got, err)
		}
		if _, err := echo.Call(t.Context(), client, address, &message{Text: "fail"}); err != rpc.RemoteError("as asked") {
			t.Errorf("TLS %v: handler's error came back as %v", encrypt, err)
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	plain, encrypted := serve(t, false), serve(t, true)
	for name, c := range map[string]struct {
		address string
		client  *rpc.Client
	}{
		"wrong secret":       {plain, rpc.NewClient(newNetwork(t, "", false), otherSecret)},
		"wrong certificate":  {encrypted, rpc.NewClient(newNetwork(t, otherSecret, true), secret)},
		"plain call for TLS": {encrypted, rpc.NewClient(newNetwork(t, "", false), secret)},
	} {
		if _, err := echo.Call(t.Context(), c.client, c.address, &message{}); !errors.Is(err, rpc.ErrUnreachable) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASilentPeerFailsACallWithoutADeadline(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			io.Copy(io.Discard, conn)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = echo.Call(ctx, rpc.NewClient(newNetwork(t, "", false), secret), listener.Addr().String(), &message{})
	if !errors.Is(err, rpc.ErrUnreachable) || ctx.Err() != nil {
		t.Errorf("got %v", err)
	}
}

func BenchmarkCall(b *testing.B) {
	for name, encrypt := range map[string]bool{"plain": false, "tls": true} {
		b.Run(name, func(b *testing.B) {
			address, client := serve(b, encrypt), rpc.NewClient(newNetwork(b, secret, encrypt), secret)
			for b.Loop() {
				if _, err := echo.Call(b.Context(), client, address, &message{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
