package protocol

import (
	"reflect"
	"testing"
)

func TestAPlanSurvivesItsEncodingAndNonsenseIsRefused(t *testing.T) {
	plan := Plan{First: 3, Lengths: []int64{100, UsualBlock, UsualBlock, 7}}
	const text = "3 100 8388608*2 7"
	got, err := ParsePlan(text)
	if plan.String() != text || err != nil || !reflect.DeepEqual(got, plan) {
		t.Errorf("encoded as %q, and decoded as %v, %v", plan, got, err)
	}
	for _, bad := range []string{"", "3", "-1 5", "0 0", "0 -5", "0 5*0", "0 5*", "0 x", "0 5*99999999", "0 99999999999"} {
		if _, err := ParsePlan(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
