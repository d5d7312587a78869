package route

import (
	"slices"
	"testing"
	"time"
)

// Each gateway takes 6 s to find that the bucket is gone, so the third is asked when the first refuses.
func TestTwoRefusalsReachTheClientWithinTenSecondsThoughAThirdGatewayIsStillTrying(t *testing.T) {
	view := tableOf("a", "b", "c").View()
	var search Search
	refusing := map[time.Duration]string{}
	for now := time.Duration(0); now < 10*time.Second; now += 50 * time.Millisecond {
		if address, due := refusing[now]; due {
			search.Refused(address, now)
		}
		address, giveUp := search.Next(view, now)
		if giveUp {
			if now < 9*time.Second {
				t.Errorf("the third gateway was given up after only %v", now)
			}
			return
		}
		if address != "" {
			search.Started(address, now)
			refusing[now+6*time.Second] = address
		}
	}
	t.Error("the search goes on after 10 s")
}

func TestARefusalReachesTheClientWithinTenSecondsThoughAGatewayHasDiedBeforeItsOwn(t *testing.T) {
	view := tableOf("a", "b", "c").View()
	var search Search
	search.Started("a", 0)
	search.Failed("a", 4*time.Second)
	search.Started("b", 4*time.Second)
	search.Refused("b", 8500*time.Millisecond)
	search.Started("c", 8500*time.Millisecond)
	if _, giveUp := search.Next(view, 9600*time.Millisecond); !giveUp {
		t.Error("the search goes on")
	}
}

func TestADownloadThatHasBegunOutwaitsBusyGatewaysButNotAbsentOnes(t *testing.T) {
	for name, c := range map[string]struct {
		outcome func(*Search, string, time.Duration)
		want    time.Duration
	}{"busy": {(*Search).Refused, searchLimit}, "absent": {(*Search).Failed, unreachableLimit}} {
		view, search := tableOf("a", "b").View(), Search{Begun: true}
		now := time.Duration(0)
		for giveUp := false; !giveUp; now += 50 * time.Millisecond {
			var address string
			address, giveUp = search.Next(view, now)
			if address != "" {
				c.outcome(&search, address, now)
			}
		}
		if now.Round(time.Second) != c.want {
			t.Errorf("%s gateways were given up after %v, want %v", name, now, c.want)
		}
	}
}

// The first gateway has just lost the bucket, and still seems ready.
func TestASecondGatewayIsAskedInTimeForALinkedReadThatWaitsOutASecond(t *testing.T) {
	const linkedRead = 1400 * time.Millisecond // 1.2 s, between two requests to the bucket
	view := tableOf("a", "b").View()
	var search Search
	first, _ := search.Next(view, 0)
	search.Started(first, 0)
	if second, _ := search.Next(view, 3*time.Second-linkedRead); second == "" {
		t.Error("the read will stall for over 3 s")
	}
}

func TestWhenManySearchesAreHedgedAnotherLeavesOnlyAGatewayThatFalters(t *testing.T) {
	view, search := tableOf("a", "b").View(), Search{Sparing: true}
	first, _ := search.Next(view, 0)
	search.Started(first, 0)
	late := &view[slices.IndexFunc(view, func(g Gateway) bool { return g.Address == first })]
	for _, late.Health = range []Health{Ready, Unready, Silent} {
		if second, giveUp := search.Next(view, 5*time.Second); second != "" || giveUp {
			t.Errorf("beside a gateway that is %v, it asks %q, and gives up: %v", late.Health, second, giveUp)
		}
	}
	late.faltering = true
	if second, _ := search.Next(view, time.Second); second == "" {
		t.Error("it waits for a gateway that has been silent for a second")
	}
}
