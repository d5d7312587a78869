package membership

import (
	"slices"
	"testing"
)

func TestAtMostHalfOfTheGatewaysCountAsSlow(t *testing.T) {
	quick, slow, draining := Gateway{}, Gateway{Slow: true}, Gateway{Draining: true}
	for _, c := range []struct {
		members []Gateway
		stands  bool
	}{
		{[]Gateway{slow, quick}, true},
		{[]Gateway{slow, slow, quick, quick}, true},
		{[]Gateway{slow}, false},
		{[]Gateway{slow, draining}, false},
		{[]Gateway{slow, slow, quick}, false},
	} {
		members := slices.Clone(c.members)
		overruleSlowMajority(members)
		if members[0].Slow != c.stands {
			t.Errorf("%+v became %+v", c.members, members)
		}
	}
}
