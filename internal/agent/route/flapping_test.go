package route

import (
	"testing"

	"mayfly/internal/protocol"
)

func TestAGatewayWhoseLinkComesAndGoesIsAvoided(t *testing.T) {
	table := tableOf("a", "b")
	for round := range 10 {
		pass(table, 6, func() {})
		table.Answered("a", fit())
		if ready := table.View().Find("a").Health == Ready; ready != (round == 0) {
			t.Fatalf("after silence %d it is ready: %v", round+1, ready)
		}
	}
	table.Unanswered("b", false)
	if table.View().Find("a").Health != Ready {
		t.Error("it is avoided though there is no other")
	}
	table.Answered("b", fit())
	pass(table, 20, func() { table.Answered("a", fit()) })
	if table.View().Find("a").Health != Ready {
		t.Error("it is still avoided after 10 s without a fault")
	}
}

func TestAGatewayThatSaysItIsCutOffLosesItsWritesUnlessAllWere(t *testing.T) {
	cutOff := protocol.Status{CutOff: true}
	table := tableOf("a", "b")
	for range 3 { // an election
		table.Tick()
		table.Answered("a", cutOff)
		table.Answered("b", cutOff)
	}
	table.Answered("b", fit())
	for ticks := range 3 {
		if abandons := table.View().Abandons("a"); abandons != (ticks == 2) {
			t.Errorf("%d ticks after the other's return, its writes are abandoned: %v", ticks, abandons)
		}
		pass(table, 1, func() { table.Answered("a", cutOff) })
	}
}
