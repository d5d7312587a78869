package reading

import (
	"errors"
	"testing"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/limits"
)

func TestALongLineForMemoryRefusesOnlyReadsThatHaveNotBegun(t *testing.T) {
	reader := &Reader{shared: &limits.Shared{}, pieces: newPieceTable(nil, 1, 0)}
	reader.pieces.waiting.Push(fair.User{}, &pieceRequest{since: time.Now().Add(-crowdedWait)}, time.Now(), 1)
	for _, begun := range []bool{false, true} {
		_, err := reader.Open(t.Context(), nil, 0, 0, Intent{Begun: begun})
		if errors.Is(err, limits.ErrBusy) == begun {
			t.Errorf("begun is %v, and got %v", begun, err)
		}
	}
}
