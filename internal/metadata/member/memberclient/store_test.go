package memberclient_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/member/etcdtest"
	"mayfly/internal/metadata/member/memberclient"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// store is a catalog whose one key, in etcd and among the records, holds its name.
type store struct {
	*memberclient.Client
	name, address string
}

func startStore(t *testing.T, name string) store {
	etcd := etcdtest.Start(t)
	members, err := etcd.MemberList(t.Context())
	must(t, err)
	s := store{etcd, name, strings.TrimPrefix(members.Members[0].ClientURLs[0], "http://")}
	s.write(t)
	return s
}

func (s store) write(t *testing.T) {
	_, err := s.Put(t.Context(), "key", s.name)
	must(t, err)
	record := catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey}, Writes: []catalog.Pair{{Key: "key", Value: []byte(s.name)}}}
	must(t, remotekv.New(s).Write(t.Context(), record))
}

// switchboard decides where a client's addresses lead.
type switchboard struct {
	mu      sync.Mutex
	targets map[string]string
	conns   map[string]net.Conn
}

func (b *switchboard) dial(_ context.Context, address string) (conn net.Conn, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	conn, err = net.Dial("tcp", b.targets[address])
	b.conns[address] = conn
	return conn, err
}

// point breaks the connection to an address, which leads to another store from then on.
func (b *switchboard) point(address string, to store) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.targets[address] = to.address
	if conn := b.conns[address]; conn != nil {
		conn.Close()
	}
}

// answers makes every kind of call, and returns the names in what comes back within limit.
func answers(t *testing.T, client *memberclient.Client, limit time.Duration) (names string) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var mu sync.Mutex
	hear := func(value []byte) {
		mu.Lock()
		defer mu.Unlock()
		names += string(value) + " "
	}
	var calls sync.WaitGroup
	calls.Go(func() {
		if found, err := client.Get(ctx, "key"); err == nil {
			hear(found.Kvs[0].Value)
		}
	})
	for _, bulk := range []bool{false, true} {
		calls.Go(func() {
			pairs, _, _ := remotekv.New(client).Scan(ctx, catalog.Query{Range: catalog.Range{From: "a", To: "z"}, Limit: 1, Bulk: bulk})
			for _, pair := range pairs {
				hear(pair.Value)
			}
		})
	}
	calls.Go(func() { client.Put(ctx, "visitor", "was here") })
	calls.Wait()
	return names
}

func TestNoCallGoesToAnotherStore(t *testing.T) {
	ours, theirs := startStore(t, "ours"), startStore(t, "theirs")
	board := &switchboard{targets: map[string]string{"first:1": ours.address}, conns: map[string]net.Conn{}}
	client, err := memberclient.New(memberclient.Config{Endpoints: []string{"first:1", "second:1"}, Dial: board.dial})
	must(t, err)
	defer client.Close()
	found, err := client.Get(t.Context(), "key")
	must(t, err)
	news := client.Watch(t.Context(), "key", clientv3.WithRev(found.Header.Revision+1))

	board.point("second:1", theirs)
	for deadline := time.Now().Add(time.Minute); len(client.Strangers()) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the other store was never noticed")
		}
	}
	for range 10 {
		if names := answers(t, client, time.Minute); names != "ours ours ours " {
			t.Fatalf("beside another store's address, the answers were: %s", names)
		}
		time.Sleep(50 * time.Millisecond)
	}

	// The address in use passes to the other store, between two probes.
	board.point("first:1", theirs)
	for range 10 {
		theirs.write(t)
	}
	if names := answers(t, client, time.Second); names != "" {
		t.Errorf("with only another store in reach, the answers were: %s", names)
	}
	if visits, err := theirs.Get(t.Context(), "visitor"); err != nil || visits.Count > 0 {
		t.Errorf("the other store was written to: %v", err)
	}

	board.point("second:1", ours)
	ours.write(t)
	if first := <-news; len(first.Events) == 0 || string(first.Events[0].Kv.Value) != "ours" {
		t.Errorf("the watch brought %v: %v", first.Events, first.Err())
	}
}
