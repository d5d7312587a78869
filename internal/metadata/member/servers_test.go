package member_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member"
)

// Its two fellows have exited for that reason, one after the other.
func TestTheLastMemberWithAnotherNumberOfServersExits(t *testing.T) {
	t.Parallel()
	bucket := backingtest.New()
	if err := identity.NoteServers(t.Context(), bucket, 2); err != nil {
		t.Fatal(err)
	}
	startSolo(t, bucket, false).expectExit(t, "servers/count-2") // as any founder does

	peers, clients := loopbackPort(t), loopbackPort(t)
	cfg := memberConfig(t, "c", map[string]string{"a": "127.0.0.1:1", "b": "127.0.0.1:2", "c": peers.Addr().String()}, bucket)
	cfg.ClientAddress = clients.Addr().String()
	m, err := member.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	time.AfterFunc(10*time.Second, cancel)
	if err := m.Serve(ctx, peers, clients); !errors.Is(err, identity.ErrMismatch) {
		t.Fatalf("it ended with %v", err)
	}
}
