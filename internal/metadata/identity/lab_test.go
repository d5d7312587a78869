package identity_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/identity"
)

// startVouchedNode starts a node as --backing-is-s3 does.
func startVouchedNode(t *testing.T, at *server) *node {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	flags := backing.Flags{BackingBucket: "bucket", BackingEndpoint: []string{"http://127.0.0.1:1"}, BackingIsS3: true, Region: "us-east-1"}
	bare, err := flags.Open(t.Context(), func(ctx context.Context, _, _ string) (net.Conn, error) { return at.listener.DialContext(ctx) })
	must(t, err)
	n := &node{}
	n.Way = identity.NewWay(bare, identity.At(flags), func(err error) { n.exit.Store(&err) })
	if !n.Qualify(flags, slog.New(slog.DiscardHandler)) {
		t.Fatal("the node is not direct")
	}
	return n
}

func (n *node) expectRefusalOfTheFlag(t *testing.T, writeErr error) {
	t.Helper()
	if exit := n.exit.Load(); writeErr == nil || exit == nil || !errors.Is(*exit, backing.ErrNotTheLab) {
		t.Errorf("the write gives %v, and the node is told to exit: %v", writeErr, exit != nil)
	}
}

func TestTheLabsFlagIsRefusedAtAnyOtherServerBeforeAnythingIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newStore(t)
		before := disk.Keys()
		n := startVouchedNode(t, startServer(t, disk))
		n.expectRefusalOfTheFlag(t, n.Bucket.Create(t.Context(), "log/2"))
		if !slices.Equal(disk.Keys(), before) {
			t.Errorf("the bucket has %v", disk.Keys())
		}
	})
}

// The proxy keeps its connections open. A leader acknowledges a write only once its entry's Create has succeeded.
func TestADirectLeaderThatIsLedToACopyAcknowledgesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := startServer(t, newStore(t))
		proxy.isLab.Store(true)
		leader := startVouchedNode(t, proxy)
		must(t, leader.Bucket.Create(t.Context(), "log/2"))
		time.Sleep(trip)

		proxy.switchToACopy(t)
		proxy.isLab.Store(false)
		leader.expectRefusalOfTheFlag(t, leader.Bucket.Create(t.Context(), "log/3"))
	})
}

func TestTheLabsFlagIsRefusedWithoutAnEndpoint(t *testing.T) {
	noDial := func(context.Context, string, string) (net.Conn, error) { return nil, errors.ErrUnsupported }
	if _, err := (backing.Flags{BackingBucket: "bucket", BackingIsS3: true}).Open(t.Context(), noDial); !errors.Is(err, backing.ErrNotTheLab) {
		t.Errorf("got %v", err)
	}
}
