package datapath

import (
	"errors"
	"testing"
	"time"

	"mayfly/internal/base/fair"
)

func TestALongLineForMemoryRefusesOnlyReadsThatHaveNotBegun(t *testing.T) {
	tier := &Tier{pieces: newPieceTable(nil, 1, 0)}
	tier.pieces.waiting.Push(fair.User{}, &pieceRequest{since: time.Now().Add(-crowdedWait)}, time.Now(), 1)
	for _, begun := range []bool{false, true} {
		_, err := tier.Open(t.Context(), nil, 0, 0, Intent{Begun: begun})
		if errors.Is(err, ErrBusy) == begun {
			t.Errorf("begun is %v, and got %v", begun, err)
		}
	}
}
