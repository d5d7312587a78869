package link

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/fleet/wire"
)

type pipes struct {
	net.Listener
	dialled chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) { return <-p.dialled, nil }
func (p pipes) Close() error              { close(p.dialled); return nil }

func (p pipes) dial() net.Conn {
	near, far := net.Pipe()
	p.dialled <- far
	return near
}

func TestSilentStrangersMakeRoomForAnInstance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		h, port, began := New(Config{}), pipes{dialled: make(chan net.Conn)}, time.Now()
		go h.Serve(ctx, port)
		for slot := range wire.Slot(2) {
			for range maxUnproven {
				port.dial()
			}
			inst := wire.Instance{Slot: slot, Boot: 1}
			hello := wire.Hello{Instance: inst, Secret: h.secret(inst)}
			if _, err := port.dial().Write(wire.Header{Kind: wire.KindHello}.Encode(hello.Encode())); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		if waited, s := time.Since(began), h.Stats(); waited > 0 || s.Sockets != 2 || s.Refused < maxUnproven {
			t.Errorf("after %v, %d of 2 instances have sockets, and %d strangers have been refused", waited, s.Sockets, s.Refused)
		}
	})
}
