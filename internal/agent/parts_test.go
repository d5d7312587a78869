package agent_test

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

func TestPartsDoNotGatherAtAGatewayThatHoldsOneUp(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	upload := s.openUpload("/bkt/k")
	putPart := func(number int) { s.do(fmt.Sprint("PUT ", upload, "&partNumber=", number), []byte("part")) }
	var holder atomic.Pointer[gateway]
	var further atomic.Int64
	release := make(chan struct{})
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			switch {
			case !bytes.HasPrefix(data, []byte("PUT /bkt/k")):
			case holder.CompareAndSwap(nil, g):
				<-release
			case holder.Load() == g:
				further.Add(1)
			}
		})
	}
	var first sync.WaitGroup
	defer first.Wait()
	defer close(release)
	first.Go(func() { putPart(1) })
	s.eventually("a gateway has the first part", func() bool { return holder.Load() != nil })

	// On a busy machine the other gateway can be late with a probe, and is then passed by for a moment.
	s.eventually("four parts in a row go to the other", func() bool {
		further.Store(0)
		for number := 2; number <= 5; number++ {
			putPart(number)
		}
		return further.Load() == 0
	})
}
