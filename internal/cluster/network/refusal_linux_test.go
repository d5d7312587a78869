package network

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestOnlyAPortWithoutAListenerIsClosed(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := new(Network)
	if n.PortIsClosed(t.Context(), l.Addr().String()) {
		t.Error("an open port is taken for closed")
	}
	l.Close()
	if !n.PortIsClosed(t.Context(), l.Addr().String()) {
		t.Error("a closed port is not known")
	}
}

// The test runs itself again in a network namespace of its own, which gets the firewall.
func TestAFirewallThatRejectsIsNoClosedPort(t *testing.T) {
	const inside, address = "MAYFLY_TEST_BEHIND_A_FIREWALL", "127.0.0.1:7000"
	if os.Getenv(inside) != "" {
		if _, err := net.Dial("tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("a dial got %v", err)
		}
		if new(Network).PortIsClosed(t.Context(), address) {
			t.Error("the firewall's word was taken for the machine's")
		}
		return
	}
	const setUp = `ip link set lo up && nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp dport 7000 reject'`
	name := fmt.Sprint("mayfly-test-", os.Getpid())
	defer exec.Command("ip", "netns", "delete", name).Run()
	if out, err := exec.Command("sh", "-c", `ip netns add "$0" && ip netns exec "$0" sh -c "$1"`, name, setUp).CombinedOutput(); err != nil {
		t.Skipf("it needs a packet filter in a namespace, and so root: %v: %s", err, out)
	}
	again := exec.Command("ip", "netns", "exec", name, os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
