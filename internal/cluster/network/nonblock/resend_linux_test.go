package nonblock

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANearbyPeerIsSentALostPacketPromptly(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	wrapped := Wrap(conn, nil).(*Conn)
	timer := func() (microseconds int, err error) {
		_ = wrapped.raw.Control(func(fd uintptr) {
			microseconds, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		})
		return microseconds, err
	}
	usual, err := timer()
	resendPromptly(wrapped.raw)
	if errors.Is(err, unix.ENOPROTOOPT) { // before Linux 6.15 it must only do no harm
		if _, err := wrapped.Write([]byte("x")); err != nil {
			t.Error(err)
		}
	} else if prompt, err := timer(); err != nil || prompt != 20_000 || usual <= prompt {
		t.Errorf("the timer is %d µs on loopback, and %d µs for a nearby machine (%v)", usual, prompt, err)
	}
}
