package route

import (
	"fmt"
	"slices"
	"testing"

	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

// zoned returns the status of so many gateways in each of the zones a, b and c, and the table of an agent in a.
// Gateway n of a zone is the home of position n.
func zoned(each int) (protocol.Status, *Table) {
	status := protocol.Status{InTouch: true, Roles: map[string]protocol.Role{}}
	for _, zone := range []string{"a", "b", "c"} {
		for i := range each {
			address := fmt.Sprint(zone, i)
			status.Gateways = append(status.Gateways, address)
			status.Roles[address] = protocol.Role{Zone: zone, Home: [][2]int{{i, i + 1}}}
		}
	}
	table := &Table{Zone: "a"}
	for _, address := range table.Seeded(status) {
		table.Answered(address, status)
	}
	return status, table
}

func keyAt(object int, p stripe.Position) Key {
	return KeyOfFirst(fmt.Sprint("/bucket/", object), protocol.Plan{Positions: []stripe.Position{p}})
}

func TestABlockGoesToItsHomeThenToItsZoneThenToItsHomeInAnother(t *testing.T) {
	status, table := zoned(3)
	chosen := func() (all []string) {
		for object := range 100 {
			all = append(all, table.View().Rank(keyAt(object, 1))[0].Address)
		}
		slices.Sort(all)
		return slices.Compact(all)
	}
	for _, step := range []struct{ lost, want []string }{
		{nil, []string{"a1"}}, {[]string{"a1"}, []string{"a0", "a2"}}, {[]string{"a0", "a1", "a2"}, []string{"b1", "c1"}},
	} {
		for _, address := range step.lost {
			table.Unanswered(address, true)
		}
		for _, address := range table.Tick() {
			if !slices.Contains(step.lost, address) {
				table.Answered(address, status)
			}
		}
		if got := chosen(); !slices.Equal(got, step.want) {
			t.Errorf("after the loss of %v, blocks go to %v, want %v", step.lost, got, step.want)
		}
	}
	for object := range 100 {
		written, read := table.View().Rank(KeyOf(fmt.Sprint("/bucket/", object), 5))[0], table.View().Rank(keyAt(object, 2))[0]
		if written.zone() != read.zone() {
			t.Fatalf("an object was written at %s and read at %s", written.Address, read.Address)
		}
	}
}

func TestAnIdleAgentProbesThreeGatewaysAtATimeAndAllOfItsZoneInTurn(t *testing.T) {
	status, table := zoned(24)
	const ticks = 100
	heard := map[string]int{} // the ticks that each gateway was told of
	for range ticks {
		probe := table.Tick()
		if len(probe) != 3 {
			t.Fatalf("probing %v", probe)
		}
		for _, address := range probe {
			heard[address] += int(table.Rested(address) / Tick)
			if more := table.Answered(address, status); len(more) > 0 {
				t.Fatalf("probing %v too", more)
			}
		}
	}
	for address, role := range status.Roles {
		if n := heard[address]; role.Zone == "a" && (n < ticks-24 || n > ticks) || role.Zone != "a" && n > 0 {
			t.Errorf("%s heard of %d ticks of %d", address, n, ticks)
		}
	}
}

func TestAGatewayIsProbedWhenARequestWaitsForItOrTheListChanges(t *testing.T) {
	status, table := zoned(24)
	table.Awaited("b7")
	probe := table.Tick()
	if !slices.Contains(probe, "b7") {
		t.Errorf("probing only %v", probe)
	}
	delete(status.Roles, "c1")
	status.Roles["c2"] = protocol.Role{Zone: "c", Unfit: true}
	if more := table.Answered("b7", status); !slices.Equal(slices.Sorted(slices.Values(more)), []string{"c1", "c2"}) {
		t.Errorf("after one gateway left and one became unfit, probing %v", more)
	}
}

func TestTimeWithoutAnyAnswerDoesNotCountTowardsLeases(t *testing.T) {
	status, table := zoned(24)
	for range 100 {
		for _, address := range table.Tick() {
			table.Unanswered(address, false)
		}
	}
	for _, address := range status.Gateways {
		if rested := table.Rested(address); rested > Tick {
			t.Errorf("%s would be told of %v", address, rested)
		}
	}
}

// When the leader's zone is cut off, the other zones' gateways are out of touch for an election. Agents once sent
// their writes to the zone that was lost, since its gateways had been ready when they were last heard of.
func TestAnotherZoneIsUsedOnlyOnceItHasAnswered(t *testing.T) {
	for _, each := range []int{2, 24} {
		status, table := zoned(each)
		tick := func(inC protocol.Status) {
			for _, address := range table.Tick() {
				switch address[0] {
				case 'a':
					table.Answered(address, protocol.Status{})
				case 'c':
					table.Answered(address, inC)
				}
			}
		}
		expect := func(zone string) {
			for object := range 50 {
				if g := table.View().Rank(keyAt(object, 1))[0]; g.zone() != zone {
					t.Fatalf("with %d gateways a zone, a block goes to %s, want zone %s", each, g.Address, zone)
				}
			}
		}
		for range troubledTicks + 1 {
			tick(protocol.Status{})
			expect("a")
		}
		if table.View().AnyReady() {
			t.Error("writes would be abandoned, although no gateway is known to do better")
		}
		tick(status)
		expect("c")
	}
}
