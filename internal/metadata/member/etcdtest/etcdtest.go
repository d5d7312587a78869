// Package etcdtest gives a test a real etcd, set up as the catalog's is.
package etcdtest

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/member/memberclient"
)

// Start runs a one-member catalog in this process until the test ends. Apart
// from the keys that name its epoch and its store it is empty.
func Start(t testing.TB) *memberclient.Client {
	t.Helper()
	peers, clients := listen(t), listen(t)
	plain, err := network.New(network.Config{})
	must(t, err)
	quiet := slog.New(slog.DiscardHandler)
	bucket := backingtest.New()
	m, err := member.New(member.Config{
		Name:          "only",
		Dir:           t.TempDir(),
		Members:       map[string]string{"only": peers.Addr().String()},
		ClientAddress: clients.Addr().String(),
		Network:       plain,
		Bucket:        handover.NewWatch(bucket, quiet),
		Servers:       bucket,
		Store:         identity.Store{Bucket: "fake"},
		Rebuild:       func(context.Context, *clientv3.Client, catalog.KV, uint64) error { return nil },
		Logger:        quiet,
	})
	must(t, err)
	// Not t.Context: the test's own cleanups may still need the catalog.
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- m.Serve(ctx, peers, clients) }()
	t.Cleanup(func() { stop(); must(t, <-served) })

	client, err := memberclient.New(memberclient.Config{Endpoints: []string{clients.Addr().String()}})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	starting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	_, err = client.Epoch(starting)
	must(t, err)
	return client
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return listener
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
