package member_test

import (
	"context"
	"errors"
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

func loopbackPort(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func memberConfig(t *testing.T, name string, members map[string]string, bucket backing.Bucket) member.Config {
	plain, err := network.New(network.Config{})
	if err != nil {
		t.Fatal(err)
	}
	quiet := slog.New(slog.DiscardHandler)
	return member.Config{
		Name: name, Dir: t.TempDir(), Members: members, Network: plain, Bucket: handover.NewWatch(bucket, quiet), Servers: bucket, Logger: quiet,
		Rebuild: func(context.Context, *clientv3.Client, catalog.KV, uint64) error { return nil },
	}
}

// serveHere runs a member in this process until the test ends.
func serveHere(t *testing.T, cfg member.Config, peers net.Listener) *member.Member {
	clients := loopbackPort(t)
	cfg.ClientAddress = clients.Addr().String()
	m, err := member.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error)
	go func() { ended <- m.Serve(t.Context(), peers, clients) }()
	t.Cleanup(func() { <-ended })
	return m
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// hints passes on each line of a log that has the words.
type hints struct {
	words string
	found chan struct{}
}

func (h hints) Write(line []byte) (int, error) {
	if strings.Contains(string(line), h.words) {
		select {
		case h.found <- struct{}{}:
		default:
		}
	}
	return len(line), nil
}

func TestAMemberAtANewAddressJoinsNoneWhoHaveTheOldOne(t *testing.T) {
	t.Parallel()
	bucket := backingtest.New()
	a, b, moved := loopbackPort(t), loopbackPort(t), loopbackPort(t)
	members := func(third string) map[string]string {
		return map[string]string{"a": a.Addr().String(), "b": b.Addr().String(), "c": third}
	}
	first := serveHere(t, memberConfig(t, "a", members("127.0.0.1:1"), bucket), a)
	serveHere(t, memberConfig(t, "b", members("127.0.0.1:1"), bucket), b)
	eventually(t, "two members serve", func() bool { return first.Status().Led })

	told := hints{"other --members", make(chan struct{}, 1)}
	cfg := memberConfig(t, "c", members(moved.Addr().String()), bucket)
	cfg.TakeOver = true
	cfg.Logger = slog.New(slog.NewTextHandler(told, nil))
	replacement := serveHere(t, cfg, moved)
	joined := func() bool { return replacement.Status().Highest > 0 }
	eventually(t, "it joins, or says why not", func() bool { return len(told.found) > 0 || joined() })
	if joined() {
		t.Error("it has joined, beside the voter that it replaces")
	}
}

func TestAMemberRefusesAClientAddressThatOthersCannotDial(t *testing.T) {
	for _, address := range []string{":2379", "0.0.0.0:2379", "[::]:2379"} {
		cfg := memberConfig(t, "only", map[string]string{"only": "127.0.0.1:2380"}, backingtest.New())
		cfg.ClientAddress = address
		if _, err := member.New(cfg); err == nil || !strings.Contains(err.Error(), "--client-advertise") {
			t.Errorf("%s: %v", address, err)
		}
	}
}

// Left to itself, gRPC waits two minutes.
func TestASilentConnectionDoesNotKeepAMemberFromStopping(t *testing.T) {
	t.Parallel()
	s := startSolo(t, backingtest.New(), false)
	s.expectOpen(t)
	eventually(t, "the server has greeted a connection", func() bool {
		conn, err := net.Dial("tcp", s.client)
		if err != nil {
			return false
		}
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	})
	began := time.Now()
	s.stop()
	if took := time.Since(began); took > time.Minute {
		t.Errorf("stopping took %v", took)
	}
}

func TestMembersThatSpellANewStoresBucketDifferentlySayWhyTheyWait(t *testing.T) {
	t.Parallel()
	bucket := backingtest.New()
	ports := map[string]net.Listener{"a": loopbackPort(t), "b": loopbackPort(t)}
	members := map[string]string{"a": ports["a"].Addr().String(), "b": ports["b"].Addr().String(), "c": "127.0.0.1:1"}
	told := hints{"in other words", make(chan struct{}, 1)}
	for name, port := range ports {
		cfg := memberConfig(t, name, members, bucket)
		cfg.Store.Endpoint = "http://" + name
		cfg.Logger = slog.New(slog.NewTextHandler(told, nil))
		serveHere(t, cfg, port)
	}
	eventually(t, "one says why", func() bool { return len(told.found) > 0 })
}

func TestAMemberExitsIfItsRebuildMeetsALaterLevel(t *testing.T) {
	peers, clients := loopbackPort(t), loopbackPort(t)
	cfg := memberConfig(t, "a", map[string]string{"a": peers.Addr().String()}, backingtest.New())
	cfg.ClientAddress = clients.Addr().String()
	cfg.Rebuild = func(context.Context, *clientv3.Client, catalog.KV, uint64) error { return catalog.ErrLaterLevel }
	m, err := member.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := m.Serve(ctx, peers, clients); !errors.Is(err, catalog.ErrLaterLevel) {
		t.Errorf("the member ends with %v", err)
	}
}

func TestAMemberIsRefusedWithoutItsServers(t *testing.T) {
	cfg := memberConfig(t, "only", map[string]string{"only": "127.0.0.1:1"}, backingtest.New())
	cfg.ClientAddress = "127.0.0.1:2"
	if _, err := member.New(cfg); err != nil {
		t.Fatal(err)
	}
	cfg.Servers = nil
	if _, err := member.New(cfg); err == nil {
		t.Error("a member would start that cannot tell its bucket's servers apart")
	}
}
