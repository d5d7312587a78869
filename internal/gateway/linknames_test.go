package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/etcdnode/etcdtest"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestANameStaysReservedWhileEveryGatewayThatLinksItIsDown(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	r := storetest.New(t)
	etcd := etcdtest.Start(t)
	_, err := r.CommitLog.Commit(t.Context(), catalog.LinkName{Name: "refs"}) // by a gateway that has since died
	must(err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	plain, err := network.New(network.Config{})
	must(err)
	g := &gateway{
		catalog: r.Catalog, commits: r.CommitLog, peerServer: rpc.NewServer("secret"), peerClient: rpc.NewClient(plain, "secret"),
		roster: membership.New(etcd.Client, membership.Gateway{Name: "lacks-the-link", Peer: listener.Addr().String()}, slog.New(slog.DiscardHandler)),
	}
	askLinks.Handle(g.peerServer, g.tellLinks)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var parts sync.WaitGroup
	defer parts.Wait()
	defer stop()
	defer g.peerClient.Close()
	parts.Go(func() { g.roster.Run(ctx) })
	parts.Go(func() { g.peerServer.Serve(ctx, listener) })
	must(errors.Join(g.freeNames(ctx), ctx.Err()))

	var failure error
	if err := r.Store.CreateBucket(ctx, object.Bucket{BucketRef: object.BucketRef{Name: "refs"}}); err == nil {
		failure = errors.New("a bucket has taken the linked name")
	} else if !errors.Is(err, object.ErrBucketExists) {
		t.Fatal(err)
	}
	knownissue.Expect(t, "bug-linked-name-is-freed-too-soon.md", failure)
}
