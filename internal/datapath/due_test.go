package datapath_test

import (
	"context"
	"io"
	"testing"
	"time"

	"mayfly/internal/datapath/reading"
)

func TestAllWaysOfReadingAnObjectHaveItsSlack(t *testing.T) {
	const size = 1_200_000_000
	whole := reading.SlackOf(size, size)
	for _, length := range []int64{size / 10, 8 << 20, 5 << 20} {
		if slack := reading.SlackOf(size, length); slack != whole {
			t.Errorf("a range of %d has a slack of %v, and the object %v", length, slack, whole)
		}
	}
	if smaller, region := reading.SlackOf(size/3, size/3), reading.SlackOf(size, 1<<20); smaller >= whole || region != 0 {
		t.Errorf("the object has a slack of %v, a smaller one %v, and a region %v", whole, smaller, region)
	}
}

func TestBytesThatAreOnlyHashedTakeNoTurnAtTheLink(t *testing.T) {
	const size = 6_000_000
	r := newRig(t, usual(), size)
	r.options.linkRate = 1e4 // the second piece would wait for minutes
	slow := r.through(r.addGateway())
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	s, err := slow.Reader.Open(ctx, r.blobs, 0, int64(r.blobs[0].Stripe(0).Size), reading.Intent{Unsent: true})
	r.must(err)
	defer s.Close()
	if _, err := s.WriteTo(io.Discard); err != nil || ctx.Err() != nil {
		t.Errorf("the read failed (%v), or waited for the link (%v)", err, ctx.Err())
	}
}
