package network_test

import (
	"net"
	"testing"
	"time"

	"mayfly/internal/cluster/network"
)

func TestAHangUpShowsBehindUnreadBytes(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if _, err := client.Write([]byte("a request")); err != nil || network.HungUp(server) {
		t.Fatalf("an open connection counts as closed, or fails: %v", err)
	}
	client.Close()
	for deadline := time.Now().Add(20 * time.Second); !network.HungUp(server); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a closed connection counts as open")
		}
	}
}
