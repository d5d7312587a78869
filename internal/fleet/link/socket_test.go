package link

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"mayfly/internal/cluster/network/splittls"
	"mayfly/internal/fleet/wire"
)

func TestARequestWaitsBehindOneChunkAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, instance := net.Pipe()
		defer instance.Close()
		r := newRemote(New(Config{}), wire.Instance{})
		go r.serve(splittls.Of(gateway))
		puts := make(chan uint32, 3)
		go func() { // like the kernel, it takes whatever is written
			for h, _, err := wire.ReadFrame(instance, wire.MaxMeta); err == nil; h, _, err = wire.ReadFrame(instance, wire.MaxMeta) {
				io.CopyN(io.Discard, instance, int64(h.Body))
				if h.Kind == wire.KindPut {
					puts <- h.Call
				}
			}
		}()
		synctest.Wait()
		session := &Session{remote: r, period: &wakePeriod{}}
		r.mu.Lock()
		r.period = session.period
		r.mu.Unlock()
		defer r.update(func() { r.period = nil })
		for range cap(puts) {
			session.send(wire.Header{Kind: wire.KindPut, Body: 1}, nil, &call{body: [][]byte{{0}}, written: make(chan struct{}), done: func([]byte, error) {}})
		}
		for range cap(puts) {
			synctest.Wait()
			if len(puts) != 1 {
				t.Fatalf("%d chunks are unanswered", len(puts))
			}
			instance.Write(wire.Header{Kind: wire.KindReply, Call: <-puts}.Encode(nil))
		}
	})
}
