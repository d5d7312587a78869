package border

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"mayfly/lab/cluster/zones"
)

// world has three zones.
type world struct {
	testing.TB
	*Border
}

func newWorld(t testing.TB) world {
	zoneMap := new(zones.Map)
	zoneMap.SetCount(3)
	w := world{t, New(zoneMap, netip.Addr{}, 0)}
	t.Cleanup(w.Close)
	return w
}

func (w world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// echo starts a server that sends back what it gets.
func (w world) echo(zone zones.Zone) net.Listener {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	w.must(err)
	w.Cleanup(func() { listener.Close() })
	w.zones.Place(netip.MustParseAddrPort(listener.Addr().String()), zone)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				io.Copy(conn, conn)
			}()
		}
	}()
	return listener
}

// dialFrom uses a thread that stands for a node in the zone.
func (w world) dialFrom(zone zones.Zone, server net.Listener) (conn net.Conn, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if err = w.Enter(zone); err == nil {
			conn, err = net.Dial("tcp", server.Addr().String())
		}
	}()
	<-done
	if err == nil {
		w.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func (w world) link(from, to zones.Zone) net.Conn {
	conn, err := w.dialFrom(from, w.echo(to))
	w.must(err)
	return conn
}

func exchange(conn net.Conn, limit time.Duration) error {
	conn.SetDeadline(time.Now().Add(limit))
	_, err := conn.Write([]byte{1})
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return err
}

func TestOnlyWhatCrossesIsCountedAndAllOfItArrives(t *testing.T) {
	w := newWorld(t)
	data := make([]byte, 8<<20)
	rand.Read(data)
	for to, want := range map[zones.Zone]int{0: 0, zones.None: 0, 1: 2 * len(data)} {
		conn, before := w.link(0, to), w.zones.Crossed.Load()
		go func() {
			conn.Write(data)
			conn.(*net.TCPConn).CloseWrite()
		}()
		back, err := io.ReadAll(conn)
		if crossed := w.zones.Crossed.Load() - before; err != nil || !bytes.Equal(back, data) || crossed != int64(want) {
			t.Errorf("to %q: %d bytes came back (%v) and %d crossed, want %d", to, len(back), err, crossed, want)
		}
	}
}

func TestAnExchangeTakesARoundTrip(t *testing.T) {
	w := newWorld(t)
	conn, delayed := w.link(0, 1), 0
	for range 50 {
		time.Sleep(time.Millisecond)
		start := time.Now()
		w.must(exchange(conn, time.Minute))
		if time.Since(start) >= zones.RoundTrip {
			delayed++
		}
	}
	if delayed < 25 { // a relay that a crowded machine held up finds its bytes waiting, and adds nothing
		t.Errorf("only %d of 50 exchanges took %v", delayed, zones.RoundTrip)
	}
}

func TestACutHoldsOldAndNewFlowsBothWaysAndNoOthers(t *testing.T) {
	w := newWorld(t)
	held := []net.Conn{w.link(0, 1), w.link(1, 0)}
	w.zones.Cut[1].Add(1)
	held = append(held, w.link(2, 1))
	for i, conn := range held {
		if err := exchange(conn, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("flow %d: %v, want silence", i, err)
		}
	}
	for _, conn := range []net.Conn{w.link(1, 1), w.link(1, zones.None), w.link(0, 2)} {
		w.must(exchange(conn, time.Minute))
	}
	w.zones.Cut[1].Add(-1)
	for _, conn := range held {
		w.must(exchange(conn, time.Minute))
	}
}

func TestARefusalCrossesAsARefusal(t *testing.T) {
	w := newWorld(t)
	server := w.echo(1)
	server.Close()
	var err error
	for range 20 { // on a crowded machine the lab may learn of it too late
		if _, err = w.dialFrom(0, server); errors.Is(err, syscall.ECONNREFUSED) {
			return
		}
	}
	t.Errorf("got %v, want a refusal", err)
}

func BenchmarkBorder(b *testing.B) {
	for name, to := range map[string]zones.Zone{"within": 0, "across": 1} {
		b.Run(name+"/exchange", func(b *testing.B) {
			w := newWorld(b)
			for conn := w.link(0, to); b.Loop(); {
				w.must(exchange(conn, time.Minute))
			}
		})
		b.Run(name+"/stream", func(b *testing.B) {
			w, block := newWorld(b), make([]byte, 1<<20)
			conn := w.link(0, to)
			go io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, len(block)))
			b.SetBytes(int64(len(block)))
			for b.Loop() {
				_, err := conn.Write(block)
				w.must(err)
			}
		})
	}
}
