package protocol

import (
	"reflect"
	"testing"

	"mayfly/internal/stripe"
)

func TestAPlanSurvivesItsEncodingAndNonsenseIsRefused(t *testing.T) {
	plan := Plan{First: 3, Lengths: []int64{100, UsualBlock, UsualBlock, 7}, Positions: []stripe.Position{9, 5, stripe.Position(5).After(1), stripe.Position(5).After(2)}}
	const text = "3 100 8388608*2 7"
	got, err := ParsePlan(text, "9 5*3")
	if plan.String() != text || plan.EncodePositions() != "9 5*3" || err != nil || !reflect.DeepEqual(got, plan) {
		t.Errorf("encoded as %q, and decoded as %v, %v", plan, got, err)
	}
	for _, bad := range []string{"1", "1*5", "65536*4", "-1*4"} {
		if _, err := ParsePlan(text, bad); err == nil {
			t.Errorf("the positions %q were accepted", bad)
		}
	}
	for _, bad := range []string{"", "3", "-1 5", "0 0", "0 -5", "0 5*0", "0 5*", "0 x", "0 5*99999999", "0 99999999999"} {
		if _, err := ParsePlan(bad, ""); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
