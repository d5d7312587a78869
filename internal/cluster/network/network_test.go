package network_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"time"

	"mayfly/internal/cluster/network"
)

const secret = "the secret of this cluster"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestPlainLinksStayOnLoopback(t *testing.T) {
	plain := must(network.New(network.Config{}))
	allowed := must(network.New(network.Config{AllowPlainLinks: true}))
	encrypted := must(network.New(network.Config{InternalTLS: true, ClusterSecret: secret}))
	for address, want := range map[string][3]bool{ // plain, allowed, encrypted
		"127.0.0.9:1":           {true, true, true},
		"[::1]:1":               {true, true, true},
		"http://localhost:1":    {true, true, true},
		"10.0.0.1:1":            {false, true, true},
		":1":                    {false, true, true},
		"etcd.example:1":        {false, true, true},
		"http://10.0.0.1:1":     {false, true, false},
		"https://etcd.example/": {true, true, true},
	} {
		got := [3]bool{plain.CheckLink(address) == nil, allowed.CheckLink(address) == nil, encrypted.CheckLink(address) == nil}
		if got != want {
			t.Errorf("%s: accepted %v; want %v", address, got, want)
		}
	}
}

func TestAShortSecretIsRefused(t *testing.T) {
	if _, err := network.New(network.Config{InternalTLS: true, ClusterSecret: "hunter2"}); err == nil {
		t.Error("accepted")
	}
}

// greet tells each caller its own address.
func greet(t *testing.T, listener net.Listener) string {
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			io.WriteString(conn, conn.RemoteAddr().(*net.TCPAddr).IP.String())
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestConnectionsLeaveFromTheSourceAddress(t *testing.T) {
	address := greet(t, must(network.Listen("127.0.0.1:0")))
	conn := must(must(network.New(network.Config{SourceAddress: "127.0.0.7"})).Dial(t.Context(), "tcp", address))
	defer conn.Close()
	if got := string(must(io.ReadAll(conn))); got != "127.0.0.7" {
		t.Errorf("came from %s", got)
	}
}

func TestWhoGetsIn(t *testing.T) {
	node := func(secret string) *network.Network {
		return must(network.New(network.Config{InternalTLS: true, ClusterSecret: secret}, "127.0.0.1:1"))
	}
	gateway := node(secret)
	forNodes := greet(t, must(gateway.ListenForNodes("127.0.0.1:0")))
	forInstances := greet(t, must(gateway.ListenForInstances("127.0.0.1:0")))
	impostor := greet(t, must(node("the secret of another cluster").ListenForInstances("127.0.0.1:0")))

	instance := &tls.Config{RootCAs: x509.NewCertPool()}
	instance.RootCAs.AppendCertsFromPEM(node(secret).AuthorityPEM())
	stranger := node("the secret of another cluster").ClientTLS()
	stranger.InsecureSkipVerify = true

	for name, c := range map[string]struct {
		address string
		client  *tls.Config
		want    bool
	}{
		"node to node":            {forNodes, node(secret).ClientTLS(), true},
		"instance to gateway":     {forInstances, instance, true},
		"instance to a node port": {forNodes, instance, false},
		"stranger to a node port": {forNodes, stranger, false},
		"instance to an impostor": {impostor, instance, false},
	} {
		var greeting []byte
		if conn, err := tls.Dial("tcp", c.address, c.client); err == nil {
			greeting, _ = io.ReadAll(conn)
			conn.Close()
		}
		if got := len(greeting) > 0; got != c.want {
			t.Errorf("%s: connected %v", name, got)
		}
	}
}

func TestStrangersHandshakesMakeRoomAndNeverReachTheServer(t *testing.T) {
	node := must(network.New(network.Config{InternalTLS: true, ClusterSecret: secret}, "127.0.0.1:1"))
	address := greet(t, must(node.ListenForNodes("127.0.0.1:0"))) // which serves one connection at a time
	var strangers []net.Conn
	for range 300 {
		conn := must(net.Dial("tcp", address))
		defer conn.Close()
		strangers = append(strangers, conn)
	}
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 20 * time.Second}, "tcp", address, node.ClientTLS())
	if err != nil {
		t.Fatalf("a node got %v", err)
	}
	defer conn.Close()
	_ = strangers[0].SetDeadline(time.Now().Add(2 * time.Second))
	if _, err := strangers[0].Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest stranger got %v, and was not closed", err)
	}
}
