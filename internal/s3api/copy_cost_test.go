package s3api_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/store"
)

func TestANewFirstPartIsAllThatAnEditStores(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	first, last := c.uploadSource()
	header := strings.ToUpper(first)
	p := partCopy{c, "/bkt/k", c.begin()}
	p.copyRange(2, "bkt/k", 0, len(first)).is("200")
	p.copyRange(3, "bkt/k", len(first), len(last)).is("200")
	p.send(1, header)
	p.complete(header, first, last).is("200")
	c.do("GET /bkt/k", "").holds(header + first + last)
	var failure error
	if stored := s.tier.writes.Load() - 2; stored != 1 {
		failure = fmt.Errorf("%d parts have been stored", stored)
	}
	knownissue.Expect(t, "bugs/new-first-part-stores-the-whole-object.md", failure)
}

// stuckStream says when it is read, and gives nothing until it is let go.
type stuckStream struct {
	store.Stream
	reading func()
	letGo   <-chan struct{}
}

func (s stuckStream) Read([]byte) (int, error) {
	s.reading()
	<-s.letGo
	return 0, io.ErrUnexpectedEOF
}

func (stuckStream) Close() error { return nil }

func TestACopiedPartThatIsHashedHoldsNoMoreThanARequestsPrice(t *testing.T) {
	const copies, twiceThePrice = 50, 112 << 10 // this process holds the clients too
	s, c := withBucket(t)
	c.uploadSource()
	p := c.beginCopy("/bkt/copy")
	var reading, ended sync.WaitGroup
	reading.Add(copies)
	letGo := make(chan struct{})
	s.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) {
		return stuckStream{reading: sync.OnceFunc(reading.Done), letGo: letGo}, nil
	})))
	before := liveHeap()
	for i := range copies {
		ended.Go(func() { p.copyRange(2+i, "bkt/k", 1, 1<<20) })
	}
	reading.Wait()
	each := (liveHeap() - before) / copies
	close(letGo)
	ended.Wait()
	var failure error
	if each > twiceThePrice {
		failure = fmt.Errorf("each holds %d bytes", each)
	}
	knownissue.Allow(t, "bugs/copies-and-lookups-pass-the-memory-limit.md", failure)
}
