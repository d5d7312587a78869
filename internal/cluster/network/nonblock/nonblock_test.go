package nonblock

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"mayfly/internal/base/buffer"
)

// pair returns both ends of a wrapped connection.
func pair(t testing.TB) (near, far net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err = Dialer(new(net.Dialer).DialContext)(t.Context(), "tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err = Listener(l, nil).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestItBehavesAsAnyConnection(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, far := pair(t)
		return near, far, func() { near.Close(); far.Close() }, nil
	})
}

func TestAWriteThatTimesOutCanBeResumed(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 32<<20) // more than the kernel buffers
	rand.Read(sent)
	buffers := append(net.Buffers{nil}, slices.Collect(slices.Chunk(sent, 10_007))...)

	near.SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
	first, err := buffer.Drain(near, &buffers)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody read ended with %v", err)
	}
	near.SetWriteDeadline(time.Time{})
	rest := make(chan int64)
	go func() {
		n, _ := buffer.Drain(near, &buffers)
		rest <- n
	}()
	received := make([]byte, len(sent))
	if _, err := ReadFull(far, received); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("other bytes came than were sent, with error %v", err)
	}
	if total := first + <-rest; total != int64(len(sent)) {
		t.Fatalf("the writes counted %d bytes of %d", total, len(sent))
	}
}

func TestReadFullLeavesTheSocketReadyForSmallReads(t *testing.T) {
	near, far := pair(t)
	go func() {
		for _, size := range []int{100, 900, 1} {
			time.Sleep(10 * time.Millisecond)
			near.Write(make([]byte, size))
		}
		time.Sleep(10 * time.Millisecond)
		near.Write(make([]byte, 5))
	}()
	far.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err := ReadFull(far, make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(far, make([]byte, 6)); err != nil {
		t.Fatal(err)
	}
	near.Write(make([]byte, 10))
	time.AfterFunc(10*time.Millisecond, func() { near.Close() })
	if _, err := ReadFull(far, make([]byte, 1000)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("a body that was cut short ended with %v", err)
	}
}

func TestErrorsLookLikeThoseOfPackageNet(t *testing.T) {
	near, far := pair(t)
	near.(interface{ SetLinger(int) error }).SetLinger(0)
	near.Close()
	_, reset := far.Read(make([]byte, 1))
	_, closed := near.Read(make([]byte, 1))
	for err, cause := range map[error]error{reset: syscall.ECONNRESET, closed: net.ErrClosed} {
		failure, ok := errors.AsType[*net.OpError](err)
		if !ok || failure.Op != "read" || !errors.Is(err, cause) {
			t.Errorf("got %#v, want a read that failed with %v", err, cause)
		}
	}
}

func TestTryWriteNeverWaitsAndSaysHowMuchItWrote(t *testing.T) {
	near, far := pair(t)
	sent := make([]byte, 64<<20) // more than the kernel buffers
	rand.Read(sent)
	written := 0
	for n := 1; n > 0; written += n {
		n = TryWrite(near, sent[written:][:10_007])
	}
	near.Close()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent[:written]) {
		t.Errorf("wrote %d bytes, and read %d: %v", written, len(got), err)
	}
}
