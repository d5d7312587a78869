package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mayfly/internal/protocol"
)

func fit(gateways ...string) protocol.Status {
	return protocol.Status{InTouch: true, Gateways: gateways}
}

// tableOf returns a table in which every gateway is ready.
func tableOf(gateways ...string) *Table {
	t := &Table{}
	for _, address := range t.Seeded(fit(gateways...)) {
		t.Answered(address, fit(gateways...))
	}
	return t
}

// pass lets ticks go by, in which b answers and a does as it is told.
func pass(t *Table, ticks int, a func()) {
	for range ticks {
		for _, address := range t.Tick() {
			if address == "a" {
				a()
			} else {
				t.Answered(address, fit())
			}
		}
	}
}

func TestWhenAGatewayIsAvoidedAndWhenItsWritesAreAbandoned(t *testing.T) {
	const never = 0
	for name, c := range map[string]struct {
		answer             func(*Table)
		avoided, abandoned int // after so many ticks
	}{
		"well":         {func(t *Table) { t.Answered("a", fit()) }, never, never},
		"paused":       {func(*Table) {}, 2, 5},
		"out of touch": {func(t *Table) { t.Answered("a", protocol.Status{}) }, 1, 6},
		"draining":     {func(t *Table) { t.Answered("a", protocol.Status{InTouch: true, Draining: true}) }, 1, never},
		"port closed":  {func(t *Table) { t.Unanswered("a", true) }, 1, never},
		"unreachable":  {func(t *Table) { t.Unanswered("a", false) }, 1, 5},
	} {
		table := tableOf("a", "b")
		avoided, abandoned := never, never
		for tick := 1; tick <= 20; tick++ {
			pass(table, 1, func() { c.answer(table) })
			if avoided == never && table.View().Find("a").Health != Ready {
				avoided = tick
			}
			if abandoned == never && table.View().Abandons("a") {
				abandoned = tick
			}
		}
		if avoided != c.avoided || abandoned != c.abandoned {
			t.Errorf("%s: avoided after %d ticks and abandoned after %d, want %d and %d", name, avoided, abandoned, c.avoided, c.abandoned)
		}
	}
}

func TestWritesSitOutAnOutageOfTheCatalog(t *testing.T) {
	table := tableOf("a")
	pass(table, 30, func() { table.Answered("a", protocol.Status{}) })
	if table.View().Abandons("a") {
		t.Error("a write was abandoned although no gateway could do better")
	}
}

func TestASilentGatewayIsForgottenOnlyWhileAnotherIsReady(t *testing.T) {
	for gateways, want := range map[*Table]string{tableOf("a", "b"): "b", tableOf("a"): "a"} {
		pass(gateways, 2*forgottenTicks, func() { gateways.Unanswered("a", true) })
		if view := gateways.View(); len(view) != 1 || view[0].Address != want {
			t.Errorf("got %v, want only %s", view, want)
		}
	}
}

func TestANewGatewayIsUsedOnceItHasAnswered(t *testing.T) {
	table := tableOf("a")
	if probe := table.Answered("a", fit("a", "b")); !slices.Equal(probe, []string{"b"}) || len(table.View()) != 1 {
		t.Fatalf("probing %v, with a view of %v", probe, table.View())
	}
	table.Answered("b", fit())
	if table.View().Find("b").Health != Ready {
		t.Errorf("got %v", table.View())
	}
}

func TestKeysSpreadEvenlyAndMoveOnlyFromAGatewayThatLeaves(t *testing.T) {
	const gateways, keys = 32, 32_000
	var view View
	for i := range gateways {
		view = append(view, Gateway{Address: fmt.Sprintf("10.0.1.%d:9000", i)})
	}
	shares := map[string]int{}
	for i := range keys {
		key := KeyOf(fmt.Sprint("/bucket/", i), 0)
		home := view.Rank(key)[0]
		shares[home.Address]++
		if home != view[0] && view[1:].Rank(key)[0] != home {
			t.Fatalf("key %d moved, although its gateway stayed", i)
		}
	}
	for _, g := range view {
		if share := shares[g.Address]; share < 850 || share > 1150 {
			t.Errorf("%s has %d keys of every 1,000 due", g.Address, share)
		}
	}
}

func TestSearch(t *testing.T) {
	const ms = time.Millisecond
	var (
		ready, unready = Gateway{}, Gateway{Health: Unready}
		silent, lost   = Gateway{Health: Silent}, Gateway{Health: Silent, lost: true}
		started        = func(s *Search) { s.Started("a", 0) }
		broke          = func(s *Search) { s.Failed("a", 0) }
		refusedOnce    = func(s *Search) { s.Refused("a", 0) }
		bothRunning    = func(s *Search) { s.Started("a", 0); s.Started("b", 0) }
		bothFailed     = func(s *Search) { s.Failed("a", 0); s.Failed("b", 100*ms) }
		refusedTwice   = func(s *Search) { s.Refused("a", 0); s.Refused("c", 0) }
	)
	for name, c := range map[string]struct {
		past func(*Search)
		a, b Gateway
		now  time.Duration
		want string
	}{
		"the fitter goes first":                {func(*Search) {}, unready, ready, 0, "b"},
		"an unready one is better than none":   {func(*Search) {}, silent, unready, 0, "b"},
		"a ready gateway is given time":        {started, ready, ready, 1400 * ms, "wait"},
		"but not for ever":                     {started, ready, ready, 1500 * ms, "b"},
		"one that falls silent is raced":       {started, silent, ready, 600 * ms, "b"},
		"an election is no reason for a race":  {started, unready, unready, 1900 * ms, "wait"},
		"until it has lasted 2 s":              {started, unready, unready, 2000 * ms, "b"},
		"a failure moves on at once":           {broke, silent, ready, 0, "b"},
		"even late in the search":              {broke, silent, ready, 20_000 * ms, "b"},
		"those that failed rest":               {bothFailed, silent, silent, 200 * ms, "wait"},
		"and are then tried again":             {bothFailed, silent, silent, 300 * ms, "a"},
		"until it is time for a 503":           {bothFailed, silent, silent, 5000 * ms, "give up"},
		"a refusal is checked with another":    {refusedOnce, ready, ready, 0, "b"},
		"even one that is late with a probe":   {refusedOnce, unready, silent, 0, "b"},
		"unless the refusal took long":         {refusedOnce, ready, unready, 2000 * ms, "give up"},
		"a busy one goes before a failing one": {func(*Search) {}, Gateway{Health: Unready, failing: true}, silent, 0, "b"},
		"two refusals stand":                   {refusedTwice, ready, ready, 0, "give up"},
		"slow gateways are waited for":         {bothRunning, ready, ready, 20_000 * ms, "wait"},
		"lost ones are not":                    {bothRunning, lost, lost, 7000 * ms, "give up"},
		"and nothing is waited for until 30 s": {bothRunning, ready, ready, 25_000 * ms, "give up"},
	} {
		c.a.Address, c.b.Address = "a", "b"
		var s Search
		c.past(&s)
		got, giveUp := s.Next(View{c.a, c.b}, c.now)
		if giveUp {
			got = "give up"
		} else if got == "" {
			got = "wait"
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestConsecutiveBlocksHaveDifferentHomesAndOnlyAnUnfitGatewaysMove(t *testing.T) {
	view := View{{Address: "a"}, {Address: "b"}, {Address: "c"}, {Address: "d"}}
	degraded := slices.Clone(view)
	degraded[0].Health = Silent
	homes := map[string]bool{}
	for block := range uint64(len(view)) {
		key := KeyOf("/bucket/key", 5+block)
		home, otherwise := view.Rank(key)[0].Address, degraded.Rank(key)[0].Address
		homes[home] = true
		if otherwise == "a" || home != "a" && otherwise != home {
			t.Errorf("block %d went from %s to %s when a fell silent", block, home, otherwise)
		}
	}
	if len(homes) != len(view) {
		t.Errorf("four consecutive blocks have %d homes", len(homes))
	}
}

func TestAPartGoesToTheFitGatewayOfTheZoneThatHasFewest(t *testing.T) {
	view := View{{Address: "a"}, {Address: "b"}, {Address: "silent", Health: Silent}, {Address: "far", Foreign: true, role: &protocol.Role{Zone: "far"}}}
	for part := range uint64(len(view)) {
		if first := view.Rank(KeyOf("/bucket/key", part).Beside(map[string]int{"a": 3, "b": 2}))[0]; first.Address != "b" {
			t.Errorf("part %d goes to %s", part, first.Address)
		}
	}
}

func TestAWriteOnAGatewayThatIsPausedWhileItDrainsIsAbandoned(t *testing.T) {
	table := tableOf("a", "b")
	pass(table, 1, func() { table.Answered("a", protocol.Status{InTouch: true, Draining: true}) })
	pass(table, silentTicks, func() {}) // a probe hangs on the connection that was kept
	table.Unanswered("a", false)
	pass(table, 1, func() { table.Unanswered("a", true) })
	if !table.View().Abandons("a") {
		t.Error("a closed port excused a gateway that had stopped answering")
	}
	for _, table := range []*Table{tableOf("a", "b"), tableOf("a")} { // with no connection left to tell by
		pass(table, forgottenTicks+1, func() { table.Unanswered("a", true) })
		if !table.View().Abandons("a") {
			t.Errorf("a write waits for ever behind a closed port: %v", table.View())
		}
	}
}

func TestAWriteLeavesAGatewayThatSaysTwiceThatItIsOutOfTouch(t *testing.T) {
	table := tableOf("a", "b")
	for answers, want := range []bool{false, true} {
		pass(table, 1, func() { table.Answered("a", protocol.Status{}) })
		if got := table.View().Leaves("a"); got != want {
			t.Errorf("after %d such answers, whether a write leaves is %v", answers+1, got)
		}
	}
}

func TestAWriteStaysWithAGatewayThatOnlyAnswersLastAfterAnElection(t *testing.T) {
	table := tableOf("a", "b")
	table.Tick()
	table.Answered("a", protocol.Status{})
	table.Answered("b", protocol.Status{})
	table.Tick()
	table.Answered("b", fit())
	if table.View().Leaves("a") {
		t.Error("the write left")
	}
}

func TestAGatewayThatAcknowledgesWritesKeepsThemThoughItsProbesAreLate(t *testing.T) {
	for name, answer := range map[string]func(*Table){
		"late":         func(*Table) {},
		"out of touch": func(t *Table) { t.Answered("a", protocol.Status{}) },
	} {
		table := tableOf("a", "b")
		for range 2 * lostTicks {
			table.Acknowledged("a")
			pass(table, 1, func() { answer(table) })
			if view := table.View(); view.Leaves("a") || view.Abandons("a") {
				t.Fatalf("%s: its writes are taken from it", name)
			}
		}
		pass(table, falteringTicks-1, func() { answer(table) })
		if !table.View().Leaves("a") {
			t.Errorf("%s: it keeps them though it acknowledges no more", name)
		}
	}
}
