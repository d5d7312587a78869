package protocol

import (
	"testing"

	"mayfly/internal/stripe"
)

func TestACutOfAPlanKeepsItsBlocksNumbersAndPositions(t *testing.T) {
	plan := Plan{First: 3, Lengths: []int64{10, 20, 30}, Positions: []stripe.Position{90, 50, 70}}
	for cut, want := range map[[2]int64]string{
		{0, 60}: "3 10 20 30; 90 50 70", {5, 6}: "3 1; 90", {10, 30}: "4 20; 50", {29, 32}: "4 1 2; 50 70", {59, 60}: "5 1; 70",
	} {
		got := plan.Cut(cut[0], cut[1])
		if text := got.String() + "; " + got.EncodePositions(); text != want {
			t.Errorf("%v is %s, want %s", cut, text, want)
		}
	}
}
