package reading

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/buffer"
	"mayfly/internal/stripe"
)

func TestTheStartsOfObjectsStayEightTimesAsLongAsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, size = 90, 8 << 10
		columns := func() [][]byte { return [][]byte{make([]byte, size)} }
		pt := newPieceTable(&buffer.Pool{}, 1<<30, room*footprint(columns()))
		for range 5 * room {
			for _, part := range []int{8, 9} {
				s := stripe.NewPart(stripe.NewContentID(), part, size, stripe.Shape{Data: 1, Rows: 1}).Stripe(0)
				pt.release(pt.insert(s, stripe.Grid{columns()}, false)...)
			}
			time.Sleep(time.Second)
		}
		if starts, bodies := pt.cache.starts.idle.Len(), pt.cache.bodies.idle.Len(); starts < 78 || bodies < 9 {
			t.Errorf("the cache has %d starts and %d other pieces", starts, bodies)
		}
	})
}

func TestTailsHaveHalfOfTheCacheUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, size = 10, 8 << 10
		columns := func() [][]byte { return [][]byte{make([]byte, size)} }
		pt := newPieceTable(&buffer.Pool{}, 1<<30, room*footprint(columns()))
		add := func(count int, asTails bool) (added []stripe.Stripe) {
			for range count {
				s := stripe.Stripe{ID: stripe.ID{Content: stripe.NewContentID()}, Size: size, Data: 1}
				pieces := pt.insert(s, stripe.Grid{columns()}, false)
				if !asTails || pt.keepTail(pieces) {
					added = append(added, s)
				}
				pt.release(pieces...)
			}
			return added
		}
		expect := func(what string, stripes []stripe.Stripe, want int) {
			t.Helper()
			cached := 0
			for _, s := range stripes {
				cached += len(pt.pieces[s.ID])
			}
			if cached != want {
				t.Errorf("%d %s are cached, want %d", cached, what, want)
			}
		}

		first := add(room, true)
		expect("of a scan's stripes", add(3*room, false), room/2)
		expect("new tails", first, room/2)

		time.Sleep(tailLife + time.Second)
		expect("later tails", add(2, true), 2)
		others := add(3*room, false)
		expect("expired tails", first, 0)
		expect("of the next scan's stripes", others, room-2)
	})
}
