package relay

import (
	"context"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func frames(count int) Lend {
	return func(_ context.Context, _ int64, found func() error, give func([]byte) error) error {
		err := found()
		for i := 0; i < count && err == nil; i++ {
			err = give(make([]byte, Frame))
		}
		return err
	}
}

func TestStrangersWhoSayNothingAreDroppedAndRelaysGoOn(t *testing.T) {
	s, err := Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(t.Context())
	address, deadline := netip.MustParseAddrPort(s.listener.Addr().String()), time.Now().Add(time.Minute)
	var strangers []net.Conn
	for range mostWaiting + 50 {
		conn, err := net.Dial("tcp", address.String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		strangers = append(strangers, conn)
	}
	for _, conn := range strangers {
		_ = conn.SetDeadline(deadline)
		if got, err := io.ReadAll(conn); err != nil || len(got) > 0 {
			t.Fatalf("a stranger got %q, and then %v", got, err)
		}
	}
	for { // a busy machine may miss the limit of a dial
		stream, err := Dial(t.Context(), Source{address, s.Offer(Frame, 0, frames(1)).Key}, 0, nil)
		stream.Close()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(dialLimit)
	}
}
