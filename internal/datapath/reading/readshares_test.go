package reading

import (
	"context"
	"testing"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/fair"
	"mayfly/internal/stripe"
)

func TestAFloodLeavesAnotherReaderRoomToReadAhead(t *testing.T) {
	span := stripe.Blob{Size: 1 << 20, Shape: stripe.Shape{Data: 4, Rows: 16}}.Stripe(0).Whole()
	flood, quiet := fair.User{Name: "flood", Weight: 1}, fair.User{Name: "quiet", Weight: 1}
	take := func(pt *pieceTable, user fair.User, wait bool) (stripes int) {
		for ; ; stripes++ {
			c := &pieceRequest{spans: []stripe.Span{span}, user: user, demand: demand{wait: wait, private: true}, start: func(context.Context, *job, demand) {}}
			if !pt.grant(c, pt.limitAtOnce(c)) {
				pt.waiting.Push(user, c, time.Now(), 1)
				return stripes
			}
		}
	}
	if got := take(newPieceTable(&buffer.Pool{}, 100<<20, 0), flood, true); got != 100 {
		t.Errorf("a user who is alone got %d %% of the memory", got)
	}
	pt := newPieceTable(&buffer.Pool{}, 100<<20, 0)
	pt.accountOf(quiet)
	if first, second := take(pt, flood, true), take(pt, quiet, false); first != 75 || second != 25 {
		t.Errorf("the flood got %d %% of the memory, and the other user's read-ahead %d %%", first, second)
	}
}
