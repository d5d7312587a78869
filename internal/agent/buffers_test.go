package agent

import "testing"

func TestTheDefaultMemoryHoldsAThousandSlowClientsAndOthersBesides(t *testing.T) {
	for _, encrypted := range []bool{false, true} {
		if n := divideMemory(256e6, encrypted).connections; n < 1050 {
			t.Errorf("it holds %d connections, if encryption is %v", n, encrypted)
		}
	}
}
