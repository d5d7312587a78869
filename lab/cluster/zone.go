package cluster

import (
	"slices"
	"sync"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/zones"
)

// zoneTarget injects faults into whole zones. The border, the scheduler and the instances' cards read
// the map as they go, so a cut needs no more than a mark there.
type zoneTarget struct {
	zones *zones.Map
	nodes []*node
	fleet *fleet
}

func (t *zoneTarget) admit(fault labapi.Fault) error {
	for _, name := range fault.Names {
		if t.zones.OfName(name).String() != name {
			return refuse("no zone is named %q", name)
		}
	}
	if actions := []labapi.Action{labapi.Kill, labapi.Cut}; !slices.Contains(actions, fault.Action) {
		return refuse("role zone has no action %q: use one of %v", fault.Action, actions)
	}
	return nil
}

func (t *zoneTarget) live() (names []string) {
	for zone := range zones.Zone(t.zones.Count()) {
		if !t.zones.IsDead(zone) {
			names = append(names, zone.String())
		}
	}
	return names
}

func (t *zoneTarget) hit(fault labapi.Fault, victims []string) (undo, error) {
	marks := &t.zones.Cut
	if fault.Action == labapi.Kill {
		marks = &t.zones.Dead
	}
	mark := func(change int64) {
		for _, name := range victims {
			marks[t.zones.OfName(name)].Add(change)
		}
	}
	mark(1) // before the kill, so that no new instance takes a dead one's place
	var killed []*node
	var err error
	if fault.Action == labapi.Kill {
		killed, err = t.kill(victims)
	}
	return func() error {
		mark(-1)
		return restarting(killed)()
	}, err
}

// kill ends all processes of some zones at once, and returns the nodes among them.
func (t *zoneTarget) kill(victims []string) (killed []*node, err error) {
	var dying sync.WaitGroup
	defer dying.Wait()
	for _, n := range t.nodes {
		if slices.Contains(victims, n.zone.String()) {
			killed = append(killed, n)
			dying.Go(n.down)
		}
	}
	var instances []string
	for _, instance := range t.fleet.instances() {
		if slices.Contains(victims, t.zones.OfName(instance.Function).String()) {
			instances = append(instances, instance.Name)
		}
	}
	return killed, t.fleet.kill(instances)
}
