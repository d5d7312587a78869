package network_test

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/cluster/network"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func socketPair(t *testing.T) (sender, receiver *net.TCPConn) {
	l, err := network.Listen("127.0.0.1:0")
	check(t, err)
	defer l.Close()
	dialled, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	accepted, err := l.Accept()
	check(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	return accepted.(*net.TCPConn), dialled.(*net.TCPConn)
}

// warmUp sends enough that the kernel widens the receiver's buffer, if it may.
func warmUp(t *testing.T, sender, receiver net.Conn) {
	const size = 32 << 20
	go sender.Write(make([]byte, size))
	_, err := io.ReadFull(receiver, make([]byte, size))
	check(t, err)
}

func withDescriptor(t *testing.T, conn *net.TCPConn, use func(fd int)) {
	raw, err := conn.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { use(int(fd)) }))
}

func TestASenderWhoseBytesAreDroppedTriesAgainWithinASecond(t *testing.T) {
	t.Parallel()
	sender, receiver := socketPair(t)
	defer network.ResendSoon(sender)()
	warmUp(t, sender, receiver)
	check(t, receiver.SetReadBuffer(128<<10)) // it takes back its promise, as a kernel under pressure does
	go sender.Write(make([]byte, 8<<20))
	time.Sleep(2 * time.Second)
	withDescriptor(t, sender, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		check(t, err)
		if pause := time.Duration(info.Rto) * time.Microsecond; pause > time.Second {
			err = fmt.Errorf("it has backed off to %v", pause)
		}
		if _, unknown := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); unknown != nil {
			knownissue.Allow(t, "bugs/old-kernel-stalls-a-reader.md", err)
		}
		check(t, err)
	})
}

func TestAReaderMayPauseAfterItsSenderHasClosed(t *testing.T) {
	t.Parallel()
	sender, receiver := socketPair(t)
	undo := network.ResendSoon(sender)
	check(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	sent, _ := sender.Write(make([]byte, 32<<20)) // as much as the sockets take
	undo()
	sender.Close()
	time.Sleep(3 * time.Second)
	if got, err := io.Copy(io.Discard, receiver); err != nil || got != int64(sent) {
		t.Errorf("got %d of %d bytes: %v", got, sent, err)
	}
}

func TestASocketOnLoopbackHidesFewBytesFromItsSender(t *testing.T) {
	t.Parallel()
	sender, receiver := socketPair(t)
	network.LimitUnread(receiver)
	warmUp(t, sender, receiver)
	withDescriptor(t, receiver, func(fd int) {
		if size, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF); err != nil || size > 1<<20 {
			t.Errorf("its buffer has grown to %d bytes: %v", size, err)
		}
	})
}
