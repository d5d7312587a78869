package cluster

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/partition"
	"mayfly/lab/fakes3"
)

// defaultAccidentRate is the share of requests hit when a fault gives no rate.
const defaultAccidentRate = 0.1

// drainLimit is how long a gateway may take over its running requests before it is killed.
const drainLimit = time.Minute

// nodeTarget injects faults into the nodes of one role.
type nodeTarget struct {
	nodes   []*node
	actions []labapi.Action
	faults  *activeFaults
	// resumed, if set, is called after a pause is undone.
	resumed func() error
}

func (t *nodeTarget) admit(fault labapi.Fault) error {
	for _, name := range fault.Names {
		if t.find(name) == nil {
			return refuse("no %s is named %q", fault.Role, name)
		}
	}
	switch {
	case !slices.Contains(t.actions, fault.Action):
		return refuse("role %s has no action %q: use one of %v", fault.Role, fault.Action, t.actions)
	case fault.Factor < 0 || fault.TotalMBPerS < 0:
		return refuse("factor and total_mb_s must be above 0")
	case fault.Action == labapi.Throttle && fault.Factor == 0 && fault.TotalMBPerS == 0:
		return refuse("throttle needs a factor or a total_mb_s above 0")
	case fault.Action == labapi.Slow && fault.Role == labapi.RoleScheduler:
		if fault.DelayMS <= 0 || fault.DelayMS > longestFault {
			return refuse("a slow scheduler needs a delay_ms above 0, and at most %d", longestFault)
		}
	case fault.Action == labapi.Slow && (fault.Factor == 0 || fault.Factor > 1):
		return refuse("a slow %s needs a factor above 0, and at most 1", fault.Role)
	case fault.ByS < -longestFault || fault.ByS > longestFault:
		return refuse("by_s must be within %d of 0", longestFault)
	case fault.Rate < 0 || fault.Rate > 1:
		return refuse("rate must be from 0 to 1")
	case fault.LinkedOnly && !canSpareOwnBucket(fault):
		return refuse("linked_only goes with a cut of the role backing, or with its errors, resets, hangs, lost_replies or conflicts")
	}
	return nil
}

func canSpareOwnBucket(fault labapi.Fault) bool {
	actions := []labapi.Action{labapi.Cut, labapi.Errors, labapi.Resets, labapi.Hangs, labapi.LostReplies, labapi.Conflicts}
	return fault.Role == labapi.RoleBacking && slices.Contains(actions, fault.Action)
}

func (t *nodeTarget) find(name string) *node {
	for _, n := range t.nodes {
		if n.name == name {
			return n
		}
	}
	return nil
}

func (t *nodeTarget) live() (names []string) {
	for _, n := range t.nodes {
		if n.current.Load() != nil {
			names = append(names, n.name)
		}
	}
	return names
}

func (t *nodeTarget) hit(fault labapi.Fault, victims []string) (undo, error) {
	nodes := make([]*node, len(victims))
	for i, name := range victims {
		nodes[i] = t.find(name)
	}
	switch fault.Action {
	case labapi.Kill, labapi.Wipe, labapi.Rollback:
		return kill(nodes, fault.Action)
	case labapi.WrongBucket:
		restart, err := kill(nodes, labapi.Kill)
		for _, n := range nodes {
			err = errors.Join(err, n.expectRefusal("--backing-bucket="+labapi.OtherBucket))
		}
		return restart, err
	case labapi.Drain:
		for _, n := range nodes {
			n.stop(drainLimit)
		}
		return restarting(nodes), nil
	case labapi.Pause:
		return t.pause(nodes), nil
	case labapi.Slow:
		if fault.Role == labapi.RoleScheduler {
			return t.faults.add(&condition{fault, nodes})
		}
		return slow(nodes, fault.Factor), nil
	case labapi.Skew:
		return func() error { return setClocks(nodes, 0) }, setClocks(nodes, time.Duration(fault.ByS)*time.Second)
	default:
		return t.faults.add(&condition{fault, nodes})
	}
}

func kill(nodes []*node, action labapi.Action) (undo, error) {
	now := time.Now()
	for _, n := range nodes {
		n.down()
	}
	var err error
	for _, n := range nodes {
		switch {
		case n.disk == nil: // a gateway keeps nothing on disk
		case action == labapi.Wipe:
			err = errors.Join(err, n.disk.wipe())
		case action == labapi.Rollback:
			err = errors.Join(err, n.disk.rollBack(now))
		}
	}
	return restarting(nodes), err
}

func restarting(nodes []*node) undo {
	return func() (err error) {
		for _, n := range nodes {
			err = errors.Join(err, n.up())
		}
		return err
	}
}

// setClocks acts on the running processes. It does not carry over to the next ones.
func setClocks(nodes []*node, ahead time.Duration) (err error) {
	for _, n := range nodes {
		resume := n.pause()
		if p := n.current.Load(); p != nil {
			err = errors.Join(err, p.SetClock(ahead))
		}
		resume()
	}
	return err
}

func (t *nodeTarget) pause(nodes []*node) undo {
	var resumes []func()
	for _, n := range nodes {
		resumes = append(resumes, n.pause())
	}
	return func() error {
		for _, resume := range resumes {
			resume()
		}
		if t.resumed != nil {
			return t.resumed()
		}
		return nil
	}
}

func slow(nodes []*node, share float64) undo {
	var undos []func()
	for _, n := range nodes {
		undos = append(undos, n.slowdown.add(n, share))
	}
	return func() error {
		for _, undoOne := range undos {
			undoOne()
		}
		return nil
	}
}

// condition is a fault that lies around processes rather than in them, and so
// lasts through their restarts: a cut, a throttle, a delay or a rate of accidents.
type condition struct {
	fault labapi.Fault
	nodes []*node
}

// activeFaults keeps the network and the stand-ins in line with the conditions in force.
type activeFaults struct {
	gateways, members, hosts []*node
	isolate                  func(partition.Cut) error
	setBacking               func(fakes3.Faults) error
	delayInvocations         func(time.Duration)
	conditions               []*condition
}

func (w *activeFaults) add(c *condition) (undo, error) {
	w.conditions = append(w.conditions, c)
	return func() error {
		w.conditions = slices.DeleteFunc(w.conditions, func(other *condition) bool { return other == c })
		return w.apply(c.fault.Role)
	}, w.apply(c.fault.Role)
}

func (w *activeFaults) apply(changed labapi.Role) error {
	if changed == labapi.RoleScheduler {
		w.delayInvocations(longestDelay(w.conditions))
		return nil
	}
	faults := combine(w.conditions)
	if changed == labapi.RoleBacking {
		return w.setBacking(faults)
	}
	return errors.Join(w.setBacking(faults), w.isolate(w.cut()))
}

func (w *activeFaults) cut() partition.Cut {
	everyone := slices.Concat(w.gateways, w.members, w.hosts)
	cut := partition.Cut{
		Isolated:    addressesOf(w.victims(labapi.Cut, everyone)),
		Deaf:        addressesOf(w.victims(labapi.CutIn, everyone)),
		Mute:        addressesOf(w.victims(labapi.CutOut, everyone)),
		Unreachable: endpointsOf(w.victims(labapi.CutClients, w.gateways)),
		NoHangUps:   endpointsOf(w.victims(labapi.LoseHangUps, w.gateways)),
	}
	estrange := func(victims, peers []*node) {
		if len(victims) > 0 {
			cut.Groups = append(cut.Groups, partition.Group{Estranged: addressesOf(victims), Peers: addressesOf(peers)})
		}
	}
	estrange(w.victims(labapi.CutPeers, w.gateways), w.gateways)
	estrange(w.victims(labapi.CutPeers, w.members), w.members)
	for _, member := range w.victims(labapi.CutGateways, w.members) {
		estrange([]*node{member}, append([]*node{member}, w.gateways...))
	}
	return cut
}

// victims returns those of the nodes that are under a condition with that action.
func (w *activeFaults) victims(action labapi.Action, nodes []*node) (hit []*node) {
	for _, n := range nodes {
		if slices.ContainsFunc(w.conditions, func(c *condition) bool { return c.fault.Action == action && slices.Contains(c.nodes, n) }) {
			hit = append(hit, n)
		}
	}
	return hit
}

func addressesOf(nodes []*node) (addresses []netip.Addr) {
	for _, n := range nodes {
		addresses = append(addresses, n.ip)
	}
	return addresses
}

func endpointsOf(gateways []*node) (endpoints []netip.AddrPort) {
	for _, n := range gateways {
		endpoints = append(endpoints, n.s3)
	}
	return endpoints
}

func longestDelay(conditions []*condition) (delay time.Duration) {
	for _, c := range conditions {
		if c.fault.Role == labapi.RoleScheduler {
			delay = max(delay, time.Duration(c.fault.DelayMS*float64(time.Millisecond)))
		}
	}
	return delay
}

// sparesOwnBucket is false if a fault of a linked bucket overlaps one of the whole server.
func sparesOwnBucket(conditions []*condition) (spares bool) {
	for _, c := range conditions {
		if c.fault.Role == labapi.RoleBacking && c.fault.Action != labapi.Throttle && !c.fault.LinkedOnly {
			return false
		}
		spares = spares || c.fault.LinkedOnly
	}
	return spares
}

// combine takes the harshest of overlapping conditions.
func combine(conditions []*condition) (faults fakes3.Faults) {
	faults.LinkedOnly = sparesOwnBucket(conditions)
	for _, c := range conditions {
		rate := c.fault.Rate
		if rate == 0 {
			rate = defaultAccidentRate
		}
		switch c.fault.Action {
		case labapi.Cut, labapi.CutBucket:
			for _, n := range c.nodes {
				if n.role == labapi.RoleBacking {
					faults.Cut = true
				} else if !slices.Contains(faults.CutSources, n.ip) {
					faults.CutSources = append(faults.CutSources, n.ip)
				}
			}
		case labapi.Refused:
			faults.RefusedSources = append(faults.RefusedSources, addressesOf(c.nodes)...)
		case labapi.Throttle:
			faults.Factor = tighter(faults.Factor, c.fault.Factor)
			if c.fault.TotalMBPerS > 0 {
				faults.OwnOnly = c.fault.OwnOnly && (faults.OwnOnly || faults.TotalMBps == 0)
			}
			faults.TotalMBps = tighter(faults.TotalMBps, c.fault.TotalMBPerS)
		case labapi.Errors:
			faults.Errors = max(faults.Errors, rate)
		case labapi.Resets:
			faults.Resets = max(faults.Resets, rate)
		case labapi.Hangs:
			faults.Hangs = max(faults.Hangs, rate)
		case labapi.LostReplies:
			faults.LostReplies = max(faults.LostReplies, rate)
		case labapi.Conflicts:
			faults.Conflicts = max(faults.Conflicts, rate)
		case labapi.Garbles:
			faults.Garbles = max(faults.Garbles, rate)
		case labapi.DeniesSegments:
			faults.DeniedSegments = max(faults.DeniedSegments, rate)
		}
	}
	return faults
}

// tighter is the lower of two limits, where 0 is no limit.
func tighter(a, b float64) float64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
