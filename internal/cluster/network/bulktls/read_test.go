package bulktls_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/cluster/network/bulktls"
)

// scriptedConn lets a test decide what each read of a socket returns, once script is set.
type scriptedConn struct {
	net.Conn
	script func(p []byte) (int, error)
}

func (c *scriptedConn) Read(p []byte) (int, error) {
	if c.script == nil {
		return c.Conn.Read(p)
	}
	return c.script(p)
}

// recorded returns a client, and all the records in which a server has sent it data before it closed.
func recorded(t *testing.T, version uint16, data []byte, nextWrite func() int) (*bulktls.Conn, *scriptedConn, []byte) {
	socket, config, server := connect(t)
	config.MaxVersion = version
	scripted := &scriptedConn{Conn: socket}
	client := bulktls.Client(scripted, config, &buffer.Pool{})
	go server.Handshake()
	if err := client.Handshake(); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer server.Close()
		for rest := bytes.NewBuffer(data); rest.Len() > 0; {
			server.Write(rest.Next(nextWrite()))
		}
	}()
	records, err := io.ReadAll(socket)
	if err != nil {
		t.Fatal(err)
	}
	return client, scripted, records
}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestALargeReadTakesManyRecordsInOneCall(t *testing.T) {
	data := noise(4 << 20)
	client, socket, records := recorded(t, tls.VersionTLS13, data, func() int { return 1 << 20 })
	calls, rest := 0, bytes.NewReader(records)
	socket.script = func(p []byte) (int, error) { calls++; return rest.Read(p) }
	var got bytes.Buffer
	_, err := io.CopyBuffer(struct{ io.Writer }{&got}, client, make([]byte, 256<<10))
	if err != nil || !bytes.Equal(got.Bytes(), data) || calls > 20 {
		t.Errorf("%d bytes came in %d calls (%v)", got.Len(), calls, err)
	}
}

func TestReadsOfAnySizeGetEveryByteHoweverTheRecordsArrive(t *testing.T) {
	data := noise(2 << 20)
	for seed := range uint64(20) {
		version := []uint16{tls.VersionTLS12, tls.VersionTLS13}[seed%2]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sizes := func(stream uint64) func() int {
				draw := rand.New(rand.NewPCG(seed, stream))
				return func() int { return 1 + draw.IntN(300<<10)>>draw.IntN(2)>>(8*draw.IntN(2)) }
			}
			client, socket, records := recorded(t, version, data, sizes(0))
			rest, nextArrival, nextRead := bytes.NewReader(records), sizes(1), sizes(2)
			socket.script = func(p []byte) (int, error) {
				if nextArrival()%5 == 0 {
					return 0, os.ErrDeadlineExceeded
				}
				return rest.Read(p[:min(len(p), nextArrival())])
			}
			var got []byte
			var err error
			for err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				var n int
				p := make([]byte, nextRead())
				n, err = client.Read(p)
				got = append(got, p[:n]...)
			}
			if err != io.EOF || !bytes.Equal(got, data) {
				t.Errorf("%d bytes came, or wrong ones, and then %v", len(got), err)
			}
		})
	}
}

func TestALargeReadYieldsNothingFromADamagedRecordOn(t *testing.T) {
	data := noise(1 << 20)
	for name, damage := range map[string]func([]byte) []byte{
		"a flipped bit": func(records []byte) []byte { records[500_000] ^= 1; return records },
		"an early end":  func(records []byte) []byte { return records[:500_000] },
	} {
		client, socket, records := recorded(t, tls.VersionTLS13, data, func() int { return len(data) })
		socket.script = bytes.NewReader(damage(records)).Read
		var got bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&got}, client, make([]byte, 256<<10))
		if err == nil || got.Len() > 500_000 || got.Len() < 480_000 || !bytes.HasPrefix(data, got.Bytes()) {
			t.Errorf("with %s, %d bytes came, and then %v", name, got.Len(), err)
		}
	}
}

func TestALargeReadDoesNotWaitForMoreAndKeepsItsDeadline(t *testing.T) {
	socket, config, server := connect(t)
	client := bulktls.Client(socket, config, &buffer.Pool{})
	go server.Write([]byte("short"))
	p := make([]byte, 1<<20)
	if n, err := client.Read(p); err != nil || string(p[:n]) != "short" {
		t.Fatalf("got %d bytes (%v)", n, err)
	}
	client.SetReadDeadline(time.Now())
	if n, err := client.Read(p); n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after the deadline came %d bytes (%v)", n, err)
	}
}
