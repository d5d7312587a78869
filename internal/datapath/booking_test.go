package datapath_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"mayfly/internal/datapath/reading"
)

// countingClient notes how much it is offered, and then stalls.
type countingClient struct {
	stalledClient
	calls, offered *atomic.Int64
}

func (c countingClient) WriteBuffers(buffers *net.Buffers) (int64, error) {
	for _, b := range *buffers {
		c.offered.Add(int64(len(b)))
	}
	c.calls.Add(1)
	_, err := c.stalledClient.Write(nil)
	return 0, err
}

func (c countingClient) Write(p []byte) (int, error) {
	_, err := c.WriteBuffers(&net.Buffers{p})
	return 0, err
}

// What a client is offered is what has been booked for it.
func TestACrowdOfStalledReadersBooksLittleOfTheLink(t *testing.T) {
	const readers, size = 64, 2_000_000
	o := usual()
	o.linkRate = 1e9
	r := newRig(t, o, size)
	ctx, hangUp := context.WithCancel(t.Context())
	var streams []*reading.Stream
	for range readers {
		s, err := r.Reader.Open(ctx, r.blobs, 0, size, reading.Intent{})
		r.must(err)
		streams = append(streams, s)
	}
	var calls, offered atomic.Int64
	var crowd sync.WaitGroup
	for _, s := range streams {
		crowd.Go(func() {
			defer s.Close()
			_, _ = s.WriteTo(countingClient{stalledClient{ctx}, &calls, &offered})
		})
	}
	r.eventually("all have stalled", func() bool { return calls.Load() == readers })
	if offered.Load() > readers*128<<10 {
		t.Errorf("they booked %d bytes", offered.Load())
	}
	r.must(r.readAll())
	hangUp()
	crowd.Wait()
	r.settle()
}
