package directory

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/fleet/ownership"
	"mayfly/internal/stripe"
)

func TestFormerHomesAreKnownForTwoSecondsAlsoToANewcomer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 40
		var roster []ownership.Gateway
		for i := range 24 {
			roster = append(roster, ownership.Gateway{Name: fmt.Sprint("gateway-", i)})
		}
		past := pastSharings{}.endedBy(nil, "gateway-0", shards)
		rosters := [][]ownership.Gateway{roster[1:], roster, roster[:23]}
		past = past.endedBy(rosters[1], "gateway-0", shards)
		time.Sleep(time.Second)
		past = past.endedBy(rosters[2], "gateway-0", shards).endedBy(rosters[2], "gateway-0", shards)
		var sharings []ownership.Sharing
		for _, r := range rosters {
			sharings = append(sharings, ownership.Share(shards, r))
		}
		for _, since := range [][]int{{1, 0}, {1}, {}} {
			for p := stripe.Position(0); p < stripe.Positions-100; p += 100 {
				var want []ownership.Gateway
				for _, i := range since {
					want = append(want, sharings[i].HomeOf(p))
				}
				if got := past.homesOf(p); !slices.Equal(got, slices.Compact(want)) {
					t.Fatalf("position %d was at %v, not at %v", p, want, got)
				}
			}
			time.Sleep(1500 * time.Millisecond)
		}
	})
}
