package agent_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"mayfly/internal/protocol"
)

func TestADownloadGoesOnWithTheTicketThatItHadProlonged(t *testing.T) {
	s := newSite(t, options{gateways: 2, memory: littleMemory})
	data := s.putLong("/bkt/k", long)
	home := s.homeOf("/bkt/k")
	var first atomic.Value // the start of the first ticket
	var replaced atomic.Bool
	watch := func(passing []byte) {
		_, rest, found := bytes.Cut(passing, []byte(protocol.TicketHeader+": "))
		if found {
			first.CompareAndSwap(nil, string(rest[:32]))
		}
		text, _ := first.Load().(string)
		if bytes.Contains(passing, []byte(protocol.ProlongHeader)) && !bytes.Contains(passing, []byte(text)) {
			replaced.Store(true)
		}
	}
	for _, g := range s.gateways {
		g.relayed.Store(watch)
	}
	response := s.open("GET /bkt/k", "Range: bytes=0-")
	s.eventually("the agent asks to prolong another ticket than its first", replaced.Load)
	home.kill()
	s.expect(response, 206, data)
}
