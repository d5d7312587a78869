package placing

import "testing"

func TestUnreadLoadsCountFromTheLastRead(t *testing.T) {
	var u unreadLoads
	for _, step := range []struct{ served, want int64 }{{0, 10}, {0, 20}, {7, 10}, {7, 20}, {7, 30}} {
		if got := u.add(10, step.served); got != step.want {
			t.Errorf("with %d bytes served: %d, want %d", step.served, got, step.want)
		}
	}
}
