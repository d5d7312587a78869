package agent

import "testing"

func TestTheDefaultMemoryHoldsAThousandSlowClientsAndOthersBesides(t *testing.T) {
	for _, encrypted := range []bool{false, true} {
		if n := divideMemory(256e6, encrypted).connections; n < 1050 {
			t.Errorf("it holds %d connections, if encryption is %v", n, encrypted)
		}
	}
}

func TestUploadsLeaveRoomForAListing(t *testing.T) {
	b := newBuffers(divideMemory(256e6, false).buffers)
	for range 100 {
		b.get(false)
	}
	if _, fits := b.reserve(1 << 20); !fits {
		t.Error("a listing cannot be held, and so would break off with its gateway")
	}
}
