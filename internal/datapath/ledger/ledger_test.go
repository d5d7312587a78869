package ledger

import (
	"testing"

	"mayfly/internal/base/fair"
)

const leastLimit, floor, connection = 256 << 20, 44 << 20, 20 << 10

type holder struct{ allowance, held int64 }

func (*holder) LeastMemory() int64        { return floor }
func (h *holder) HeldMemory() int64       { return h.held }
func (h *holder) AllowMemory(bytes int64) { h.allowance = bytes }

// flood makes requests, each on a connection of its own, until one is refused.
func flood(l *Ledger, u fair.User) (admitted int) {
	for ; ; admitted++ {
		l.CountConnections(connection)
		if entered := l.Enter(u, false); !entered {
			l.CountConnections(-connection)
			return admitted
		}
	}
}

func TestClientsTakeTheAllowanceDownToItsFloorAndGiveItBack(t *testing.T) {
	h, user := &holder{}, fair.User{Name: "a"}
	l := New(leastLimit, h)
	whole := h.allowance
	admitted := flood(l, user)
	if admitted < 1100 || h.allowance < floor || h.allowance > floor*5/4 {
		t.Errorf("%d requests have left %d bytes", admitted, h.allowance)
	}
	for range admitted {
		l.Leave(user)
		l.CountConnections(-connection)
	}
	if h.allowance <= whole-step {
		t.Errorf("%d bytes of %d came back", h.allowance, whole)
	}
}

func TestWhatHasNoPriceCountsOnceItIsMeasured(t *testing.T) {
	const unpriced = prepaid + 30<<20
	h := &holder{held: 50 << 20}
	l := New(leastLimit, h)
	whole := h.allowance
	l.Measured(idleSize + h.held + unpriced)
	if h.allowance != whole+prepaid-unpriced {
		t.Errorf("%d bytes of %d are left", h.allowance, whole)
	}
}

func TestAFloodLeavesRoomForOtherUsersAndForWorkThatHasBegun(t *testing.T) {
	l, greedy := New(leastLimit, &holder{}), fair.User{Name: "greedy"}
	flood(l, greedy)
	if entered := l.Enter(greedy, true); !entered {
		t.Error("work that has begun was refused")
	}
	l.CountConnections(1000 * connection)
	if admitted := flood(l, fair.User{Name: "modest"}); admitted < 50 || admitted > 200 {
		t.Errorf("another user had room for %d requests", admitted)
	}
}

func TestWhatAUserHoldsCountsAsItsRequestsDo(t *testing.T) {
	const layout = 3 << 20
	h, greedy, other := &holder{}, fair.User{Name: "a"}, fair.User{Name: "b"}
	l := New(leastLimit, h)
	whole := h.allowance
	var releases []func()
	for release, admitted := l.Hold(greedy, layout); admitted; release, admitted = l.Hold(greedy, layout) {
		releases = append(releases, release)
	}
	if held := int64(len(releases)) * layout; held > l.forClients || held < l.forClients*3/4 {
		t.Errorf("%d bytes are held, of %d", held, l.forClients)
	}
	if !l.Enter(other, false) {
		t.Fatal("another user's request is refused")
	}
	l.Leave(other)
	for _, release := range releases {
		release()
	}
	if h.allowance <= whole-step || len(l.byUser) > 0 {
		t.Errorf("%d bytes of %d came back, and %d users are left", h.allowance, whole, len(l.byUser))
	}
}
