package member_test

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/member"
	"mayfly/internal/metadata/member/handover"
)

// solo is a catalog of one member, in this process. All of them have the same name, secret
// and peer address, as they would in separate networks, so only the bucket can tell them apart.
type solo struct {
	opened chan struct{}
	ended  chan struct{}
	err    error // valid once ended is closed
	stop   func()
	client string // its address
}

func startSolo(t *testing.T, bucket backing.Bucket, takeOver bool) *solo {
	t.Helper()
	return startSoloAt(t, bucket, takeOver, func(net.Listener) string { return "127.0.0.1:2380" })
}

func startSoloAt(t *testing.T, bucket backing.Bucket, takeOver bool, peerAddress func(net.Listener) string) *solo {
	t.Helper()
	plain, err := network.New(network.Config{})
	if err != nil {
		t.Fatal(err)
	}
	var listeners [2]net.Listener
	for i := range listeners {
		if listeners[i], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	s := &solo{opened: make(chan struct{}), ended: make(chan struct{}), client: listeners[1].Addr().String()}
	quiet := slog.New(slog.DiscardHandler)
	m, err := member.New(member.Config{
		Name: "only", Dir: t.TempDir(), Members: map[string]string{"only": peerAddress(listeners[0])}, ClientAddress: listeners[1].Addr().String(),
		Network: plain, Bucket: handover.NewWatch(bucket, quiet), Servers: bucket, TakeOver: takeOver, Logger: quiet,
		Rebuild: func(context.Context, *clientv3.Client, catalog.KV, uint64) error {
			close(s.opened)
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer close(s.ended)
		s.err = m.Serve(ctx, listeners[0], listeners[1])
	}()
	s.stop = func() { cancel(); <-s.ended }
	t.Cleanup(s.stop)
	return s
}

func (s *solo) expectOpen(t *testing.T) {
	t.Helper()
	select {
	case <-s.opened:
	case <-s.ended:
		t.Fatalf("the catalog ended: %v", s.err)
	case <-time.After(patience):
		t.Fatal("the catalog did not open")
	}
}

func (s *solo) expectExit(t *testing.T, words string) {
	t.Helper()
	select {
	case <-s.ended:
	case <-time.After(patience):
		t.Fatal("the catalog goes on")
	}
	if s.err == nil || !strings.Contains(s.err.Error(), words) {
		t.Fatalf("the catalog ended with %v, want %q", s.err, words)
	}
}

func TestAnExactTwinIsRefusedUntilTheFirstHasStopped(t *testing.T) {
	t.Parallel()
	bucket := backingtest.New()
	first := startSolo(t, bucket, false)
	first.expectOpen(t)
	before := strings.Join(bucket.Keys(), " ")

	// Not even the operator's word helps against a catalog that is plainly alive.
	for _, twin := range []*solo{startSolo(t, bucket, false), startSolo(t, bucket, true)} {
		twin.expectExit(t, "is alive")
		select {
		case <-twin.opened:
			t.Error("the twin opened an epoch")
		default:
		}
	}
	if after := strings.Join(bucket.Keys(), " "); after != before {
		t.Errorf("the bucket held %s, and now holds %s", before, after)
	}

	first.stop()
	if first.err != nil {
		t.Errorf("the first catalog ended with %v", first.err)
	}
	startSolo(t, bucket, false).expectOpen(t)
}

// severed is one catalog's way to the bucket, which it cannot list while a value waits in cut.
type severed struct {
	backing.Bucket
	cut chan struct{}
}

func (s severed) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	if len(s.cut) > 0 {
		return backing.Page{}, backing.ErrUnreachable
	}
	return s.Bucket.List(ctx, prefix, after)
}

func TestACatalogThatMissedItsReplacementExits(t *testing.T) {
	t.Parallel()
	bucket := backingtest.New()
	route := severed{bucket, make(chan struct{}, 1)}
	first := startSolo(t, route, false)
	first.expectOpen(t)
	route.cut <- struct{}{}
	startSolo(t, bucket, true).expectOpen(t)
	<-route.cut
	first.expectExit(t, "another catalog has opened epoch 2")
}

func TestACatalogThatHasLostTheBucketIsNotReplacedWhileItAnswers(t *testing.T) {
	t.Parallel()
	bucket, ownAddress := backingtest.New(), func(l net.Listener) string { return l.Addr().String() }
	route := severed{bucket, make(chan struct{}, 1)}
	first := startSoloAt(t, route, false, ownAddress)
	first.expectOpen(t)
	route.cut <- struct{}{}
	startSoloAt(t, bucket, true, ownAddress).expectExit(t, "has a leader")
	first.stop()
	startSoloAt(t, bucket, true, ownAddress).expectOpen(t)
}
