package route

import (
	"slices"
	"testing"

	"mayfly/internal/protocol"
)

// These are the two ways in which gateway a can be overdue. Each returns the gateways to ask for a second opinion.
var waysToBeOverdue = map[string]func(*Table) []string{
	"its probe is late":   func(t *Table) []string { return t.Overdue("a") },
	"its catalog is late": func(t *Table) []string { return t.Answered("a", protocol.Status{InTouch: true, Overdue: true}) },
}

func TestAnOverdueGatewayLosesItsReadsAndThenItsWritesOnlyIfAnotherAnswers(t *testing.T) {
	for name, overdue := range waysToBeOverdue {
		table := tableOf("a", "b")
		expect := func(health Health, leaves bool) {
			t.Helper()
			if view := table.View(); view.Find("a").Health != health || view.Outpaces("a") != leaves || view.Abandons("a") {
				t.Errorf("%s: got %+v, want %v, and %v for whether writes leave", name, view.Find("a"), health, leaves)
			}
		}
		if probe := overdue(table); !slices.Equal(probe, []string{"b"}) {
			t.Errorf("%s: the second opinion is asked of %v", name, probe)
		}
		overdue(table)
		expect(Ready, false)
		table.Answered("b", fit())
		table.Answered("b", fit())
		expect(Unready, false)
		overdue(table)
		table.Answered("b", fit())
		expect(Unready, true)
		table.Answered("a", fit())
		expect(Ready, false)
	}
}

func TestNoGatewayIsBlamedForACatalogThatIsLateForAll(t *testing.T) {
	table := tableOf("a", "b")
	for range 5 {
		table.Answered("a", protocol.Status{InTouch: true, Overdue: true})
		table.Answered("b", protocol.Status{InTouch: true, Overdue: true})
	}
	if view := table.View(); view.Find("a").Health != Ready || view.Find("b").Health != Ready {
		t.Errorf("got %+v", view)
	}
}

func TestAGatewayThatAcknowledgesWritesIsNeverOvertakenTwice(t *testing.T) {
	table := tableOf("a", "b")
	for range 5 {
		table.Acknowledged("a")
		table.Overdue("a")
		table.Answered("b", fit())
	}
	if table.View().Outpaces("a") {
		t.Error("its writes leave")
	}
}

func TestOnlyAGatewayThatIsWaitedForIsProbedBetweenTicks(t *testing.T) {
	table := tableOf("a", "b")
	table.Awaited("a")
	if probe := table.Hasten(); !slices.Equal(probe, []string{"a"}) {
		t.Errorf("probing %v", probe)
	}
	table.Answered("a", fit())
	if probe := table.Hasten(); len(probe) > 0 {
		t.Errorf("probing %v, though nothing waits any more", probe)
	}
}

func TestAProbeThatBeganJustBeforeATickIsNotLateAtIt(t *testing.T) {
	table := tableOf("a", "b")
	table.Awaited("a")
	table.Hasten()
	for _, want := range []Health{Ready, Silent} {
		pass(table, 1, func() { t.Error("it is probed twice at once") })
		if got := table.View().Find("a").Health; got != want {
			t.Errorf("it is %v, want %v", got, want)
		}
	}
}

func TestProbesBetweenTicksDoNotHurryWritesFromAGatewayThatIsOutOfTouch(t *testing.T) {
	table := tableOf("a", "b")
	pass(table, falteringTicks, func() { table.Answered("a", fit()) })
	hasten := func() {
		for range 3 {
			table.Awaited("a")
			table.Hasten()
			table.Answered("a", protocol.Status{})
		}
	}
	hasten()
	for ticks, want := range []bool{false, true} {
		pass(table, 1, func() { table.Answered("a", protocol.Status{}) })
		hasten()
		if got := table.View().Leaves("a"); got != want {
			t.Errorf("after %d ticks, whether a write leaves is %v", ticks+1, got)
		}
	}
}
