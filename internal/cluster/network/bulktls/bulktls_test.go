package bulktls_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/bulktls"
)

// countingConn counts the calls that would go to the kernel.
type countingConn struct {
	net.Conn
	writes atomic.Int64
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *countingConn) WriteBuffers(buffers *net.Buffers) (int64, error) {
	c.writes.Add(1)
	return buffers.WriteTo(c.Conn)
}

// connect returns a socket, the configuration for a client on it, and an ordinary TLS server at its
// other end. There has been no handshake yet.
func connect(t testing.TB) (*countingConn, *tls.Config, *tls.Conn) {
	donor := httptest.NewTLSServer(nil) // for its certificate
	donor.Close()
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	for _, conn := range []net.Conn{near, far} {
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
	}
	config := &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}
	return &countingConn{Conn: near}, config, tls.Server(far, &tls.Config{Certificates: donor.TLS.Certificates})
}

func TestEachWriteArrivesWholeInFewCalls(t *testing.T) {
	socket, config, server := connect(t)
	client := bulktls.Client(socket, config, &buffer.Pool{Limit: 1 << 20})
	for i, write := range []struct {
		sizes     []int
		mostCalls int64
	}{
		{[]int{600 << 10}, 3 + 2}, // and the handshake
		{[]int{600 << 10}, 3},
		{[]int{1}, 1},
		{[]int{24, 0, 16 << 10, 5, 0}, 1},
		{[]int{16<<10 + 1, 100 << 10}, 1},
		{[]int{256 << 10, 256 << 10, 7}, 3},
	} {
		var buffers net.Buffers
		for _, size := range write.sizes {
			b := make([]byte, size)
			rand.Read(b)
			buffers = append(buffers, b)
		}
		want := bytes.Join(buffers, nil)
		got := make([]byte, len(want))
		received := make(chan error)
		go func() {
			_, err := io.ReadFull(server, got)
			received <- err
		}()
		before := socket.writes.Load()
		n, err := client.WriteBuffers(&buffers)
		// No later write comes to push out what this one may have held back.
		if err := errors.Join(err, <-received); err != nil || n != int64(len(want)) || !bytes.Equal(got, want) {
			t.Fatalf("write %d: %d of %d bytes written (%v), or other bytes arrived", i, n, len(want), err)
		}
		if calls := socket.writes.Load() - before; calls > write.mostCalls {
			t.Errorf("write %d took %d calls, want %d at most", i, calls, write.mostCalls)
		}
	}
}

func TestCloseEndsAWriteThatIsBlocked(t *testing.T) {
	socket, config, server := connect(t)
	client := bulktls.Client(socket, config, &buffer.Pool{})
	failed := make(chan error)
	go func() {
		_, err := client.Write(make([]byte, 64<<20))
		failed <- err
	}()
	if _, err := server.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	client.Close()
	if err := <-failed; err == nil {
		t.Error("a write that nobody read succeeded")
	}
}

// BenchmarkOneFlow sends pieces of 1 MiB over loopback to a reader that uses crypto/tls.
func BenchmarkOneFlow(b *testing.B) {
	for name, secure := range map[string]func(net.Conn, *tls.Config) net.Conn{
		"record-by-record": func(c net.Conn, config *tls.Config) net.Conn { return tls.Client(c, config) },
		"batched": func(c net.Conn, config *tls.Config) net.Conn {
			return bulktls.Client(c, config, &buffer.Pool{Limit: 1 << 20})
		},
	} {
		b.Run(name, func(b *testing.B) {
			socket, config, server := connect(b)
			client := secure(socket, config)
			go io.CopyBuffer(struct{ io.Writer }{io.Discard}, server, make([]byte, 256<<10))
			piece := make([]byte, 1<<20)
			b.SetBytes(int64(len(piece)))
			for b.Loop() {
				if _, err := client.Write(piece); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// This also fails if a release of Go has changed the fields that Rest needs.
func TestAConnectionRestsOnlyWithoutUnreadBytesAndLosesNone(t *testing.T) {
	socket, config, server := connect(t)
	client := bulktls.Client(socket, config, &buffer.Pool{Limit: 1 << 20})
	for range 3 {
		sent, got := make([]byte, 40_000), make([]byte, 40_000)
		rand.Read(sent)
		go server.Write(sent)
		last := len(got) - 1
		if _, err := io.ReadFull(client, got[:last]); err != nil || client.Rest() {
			t.Fatalf("it rests with a byte unread: %v", err)
		}
		if _, err := io.ReadFull(client, got[last:]); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("the bytes differ: %v", err)
		}
		if !client.Rest() {
			t.Fatal("it keeps its buffers though they are empty")
		}
	}
}
