package partition

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"
)

const (
	// silence is how long nothing must arrive; a leak on loopback shows within a millisecond.
	silence  = 300 * time.Millisecond
	patience = 20 * time.Second
)

// node is a listener on an IP of its own that hands over what it accepts.
type node struct {
	ip       netip.Addr
	exposed  netip.AddrPort
	listener net.Listener
	accepted chan net.Conn
}

func newNode(t testing.TB, network Network) *node {
	n := &node{ip: netip.AddrFrom4([4]byte{127, 8, byte(rand.N(256)), byte(1 + rand.N(250))})}
	n.listen(t)
	var err error
	if n.exposed, err = network.Expose(netip.AddrPortFrom(n.ip, 21001)); err != nil {
		t.Fatal(err)
	}
	return n
}

func (n *node) listen(t testing.TB) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), "tcp", netip.AddrPortFrom(n.ip, 21001).String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	accepted := make(chan net.Conn, 16)
	n.listener, n.accepted = listener, accepted
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			accepted <- conn
		}
	}()
}

// connect returns both ends of a new connection, or nils if none is made within limit.
func connect(t testing.TB, from, to *node, limit time.Duration) (net.Conn, net.Conn) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.ip.AsSlice()}, Timeout: limit}
	near, err := dialer.Dial("tcp", to.exposed.String())
	if os.IsTimeout(err) {
		return nil, nil
	} else if err != nil {
		t.Fatalf("a dial must succeed or hang, but: %v", err)
	}
	t.Cleanup(func() { near.Close() })
	select {
	case far := <-to.accepted:
		t.Cleanup(func() { far.Close() })
		return near, far
	case <-time.After(limit):
		return nil, nil
	}
}

func arrives(t *testing.T, at net.Conn, limit time.Duration) bool {
	t.Helper()
	at.SetReadDeadline(time.Now().Add(limit))
	_, err := bufio.NewReader(at).ReadString('\n')
	if err != nil && !os.IsTimeout(err) {
		t.Fatalf("a read must succeed or hang, but: %v", err)
	}
	return err == nil
}

func isolate(t *testing.T, network Network, nodes ...*node) {
	t.Helper()
	var ips []netip.Addr
	for _, n := range nodes {
		ips = append(ips, n.ip)
	}
	if err := network.Isolate(Cut{Isolated: ips}); err != nil {
		t.Fatal(err)
	}
}

func eachNetwork(t *testing.T, test func(*testing.T, Network)) {
	t.Run("relays", func(t *testing.T) {
		relays := NewRelays()
		defer relays.Close()
		test(t, relays)
	})
	t.Run("filters", func(t *testing.T) {
		self := func() []int { return []int{os.Getpid()} }
		filters, err := NewFilters(Processes{All: self, Listening: self})
		if err != nil {
			t.Skip(err)
		}
		defer filters.Close()
		test(t, filters)
	})
}

func TestCutHoldsEstablishedConnectionsBothWaysUntilHealed(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network Network) {
		victim, other := newNode(t, network), newNode(t, network)
		out, outFar := connect(t, victim, other, patience)
		in, inFar := connect(t, other, victim, patience)
		ends := []net.Conn{out, outFar, in, inFar}

		isolate(t, network, victim)
		for _, end := range ends {
			fmt.Fprintln(end, "hello")
		}
		for i, end := range ends {
			if arrives(t, end, silence) {
				t.Fatalf("end %d heard through the cut", i)
			}
		}
		isolate(t, network)
		for i, end := range ends {
			if !arrives(t, end, patience) {
				t.Errorf("end %d heard nothing after healing", i)
			}
		}
	})
}

func TestCutStopsNewConnectionsOfTheVictimOnly(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network Network) {
		victim, a, b := newNode(t, network), newNode(t, network), newNode(t, network)
		isolate(t, network, victim)
		for _, pair := range [][2]*node{{victim, a}, {a, victim}} {
			if near, _ := connect(t, pair[0], pair[1], silence); near != nil {
				t.Errorf("%v reached %v", pair[0].ip, pair[1].ip)
			}
		}
		for _, pair := range [][2]*node{{a, b}, {victim, victim}} {
			if near, _ := connect(t, pair[0], pair[1], patience); near == nil {
				t.Errorf("%v did not reach %v", pair[0].ip, pair[1].ip)
			}
		}
	})
}

func TestHealingOneOfTwoCutsLeavesTheOther(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network Network) {
		first, second, other := newNode(t, network), newNode(t, network), newNode(t, network)
		fromFirst, atOtherFromFirst := connect(t, first, other, patience)
		fromSecond, atOtherFromSecond := connect(t, second, other, patience)
		isolate(t, network, first, second)
		isolate(t, network, second)
		fmt.Fprintln(fromFirst, "hello")
		fmt.Fprintln(fromSecond, "hello")
		if !arrives(t, atOtherFromFirst, patience) {
			t.Error("the healed node is still cut off")
		}
		if arrives(t, atOtherFromSecond, silence) {
			t.Error("the other node was healed too")
		}
	})
}

func TestCutCoversAListenerThatReopens(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network Network) {
		victim, other := newNode(t, network), newNode(t, network)
		isolate(t, network, victim)
		victim.listener.Close()
		victim.listen(t)
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			if near, _ := connect(t, other, victim, silence); near == nil {
				return
			}
		}
		t.Error("the new listener was never cut off")
	})
}

func TestAnEstrangedNodeLosesOnlyItsPeers(t *testing.T) {
	eachNetwork(t, func(t *testing.T, network Network) {
		a, victim, b, outsider := newNode(t, network), newNode(t, network), newNode(t, network), newNode(t, network)
		if err := network.Isolate(Cut{Groups: []Group{
			{Estranged: []netip.Addr{outsider.ip}, Peers: []netip.Addr{outsider.ip}}, // cuts nothing, and must not hide the next
			{Estranged: []netip.Addr{victim.ip}, Peers: []netip.Addr{a.ip, victim.ip, b.ip}},
		}}); err != nil {
			t.Fatal(err)
		}
		for _, pair := range [][2]*node{{victim, a}, {a, victim}, {victim, b}, {b, victim}} {
			if near, _ := connect(t, pair[0], pair[1], silence); near != nil {
				t.Errorf("%v reached %v", pair[0].ip, pair[1].ip)
			}
		}
		for _, pair := range [][2]*node{{a, b}, {victim, victim}, {victim, outsider}, {outsider, victim}} {
			if near, _ := connect(t, pair[0], pair[1], patience); near == nil {
				t.Errorf("%v did not reach %v", pair[0].ip, pair[1].ip)
			}
		}
	})
}

func newFilters(t *testing.T) *Filters {
	self := func() []int { return []int{os.Getpid()} }
	filters, err := NewFilters(Processes{All: self, Listening: self})
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(filters.Close)
	return filters
}

// withFilters returns both ends of a connection from one node to another, after the cut has begun.
func withFilters(t *testing.T, cut func(to *node) Cut) (near, far net.Conn) {
	filters := newFilters(t)
	from, to := newNode(t, filters), newNode(t, filters)
	near, far = connect(t, from, to, patience)
	if err := filters.Isolate(cut(to)); err != nil {
		t.Fatal(err)
	}
	return near, far
}

func TestSomeCutsGoOneWay(t *testing.T) {
	for name, c := range map[string]struct {
		cut     func(*node) Cut
		inwards bool // is the way that stays open
	}{
		"deaf":        {func(n *node) Cut { return Cut{Deaf: []netip.Addr{n.ip}} }, false},
		"mute":        {func(n *node) Cut { return Cut{Mute: []netip.Addr{n.ip}} }, true},
		"unreachable": {func(n *node) Cut { return Cut{Unreachable: []netip.AddrPort{n.exposed}} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			hears, deaf := withFilters(t, c.cut)
			if c.inwards {
				hears, deaf = deaf, hears
			}
			fmt.Fprintln(deaf, "hello")
			if !arrives(t, hears, patience) {
				t.Error("the open way is cut")
			}
			fmt.Fprintln(hears, "hello")
			if arrives(t, deaf, silence) {
				t.Error("the cut way is open")
			}
		})
	}
}

func TestALostHangUpLeavesTheConnectionOpen(t *testing.T) {
	near, far := withFilters(t, func(n *node) Cut { return Cut{NoHangUps: []netip.AddrPort{n.exposed}} })
	fmt.Fprintln(near, "hello")
	if !arrives(t, far, patience) {
		t.Error("data was lost too")
	}
	near.Close()
	arrives(t, far, silence) // which fails the test at the end of the stream
}

func TestADeafNodeMakesNoNewConnection(t *testing.T) {
	filters := newFilters(t)
	victim, other := newNode(t, filters), newNode(t, filters)
	if err := filters.Isolate(Cut{Deaf: []netip.Addr{victim.ip}}); err != nil {
		t.Fatal(err)
	}
	if near, _ := connect(t, victim, other, silence); near != nil {
		t.Error("it heard the answer to its SYN")
	}
}
