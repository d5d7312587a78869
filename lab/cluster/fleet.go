package cluster

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/fakelambda/ledger"
)

// controlTimeout allows for duplicating thousands of instances on a busy machine.
const controlTimeout = time.Minute

// control carries out the faults of instances.
type control interface {
	Inject(ctx context.Context, action string, names []string) error
	Undo(ctx context.Context, action string, names []string) error
}

// fleet injects faults into instances.
type fleet struct {
	schedulers []*node // one, or none with --hosts
	control    control
	instances  func() []ledger.Instance

	// depth counts overlapping hits, since the scheduler's own do not nest.
	depth map[instanceFault]int
	// backlog holds, in order, the calls that a paused scheduler cannot take yet.
	backlog []controlCall
}

type instanceFault struct {
	name   string
	action labapi.Action
}

type controlCall struct {
	send   func(ctx context.Context, action string, names []string) error
	action labapi.Action
	names  []string
}

func (f *fleet) admit(fault labapi.Fault) error {
	actions := []labapi.Action{labapi.Kill, labapi.Pause, labapi.Cut, labapi.Duplicate, labapi.Corrupt, labapi.Forget}
	if !slices.Contains(actions, fault.Action) {
		return refuse("role instance has no action %q: use one of %v", fault.Action, actions)
	}
	// Some may have died since the caller listed them, which is no mistake.
	if len(fault.Names) > 0 && len(f.pids(fault.Names)) == 0 {
		return refuse("no live instance is named %q", fault.Names[0])
	}
	return nil
}

func (f *fleet) live() (names []string) {
	for _, instance := range f.instances() {
		names = append(names, instance.Name)
	}
	return names
}

// pids returns the processes of those named that are alive.
func (f *fleet) pids(names []string) (pids []int) {
	for _, instance := range f.instances() {
		if slices.Contains(names, instance.Name) {
			pids = append(pids, instance.PID)
		}
	}
	return pids
}

func (f *fleet) hit(fault labapi.Fault, victims []string) (undo, error) {
	if fault.Action == labapi.Kill {
		return func() error { return nil }, f.kill(victims)
	}
	for _, name := range victims {
		f.depth[instanceFault{name, fault.Action}]++
	}
	return func() error {
		var freed []string
		for _, name := range victims {
			key := instanceFault{name, fault.Action}
			f.depth[key]--
			if f.depth[key] == 0 {
				delete(f.depth, key)
				freed = append(freed, name)
			}
		}
		return f.call(controlCall{f.control.Undo, fault.Action, freed})
	}, f.call(controlCall{f.control.Inject, fault.Action, victims})
}

func (f *fleet) kill(victims []string) error {
	if slices.ContainsFunc(f.schedulers, (*node).paused) {
		// Their pids cannot be reused: a stopped parent reaps nothing.
		for _, pid := range f.pids(victims) {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
	return f.call(controlCall{f.control.Inject, labapi.Kill, victims})
}

func (f *fleet) call(c controlCall) error {
	f.backlog = append(f.backlog, c)
	return f.flush()
}

// flush sends the backlog, unless the scheduler is paused.
func (f *fleet) flush() (err error) {
	if slices.ContainsFunc(f.schedulers, (*node).paused) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), controlTimeout)
	defer cancel()
	for _, c := range f.backlog {
		// If none is alive, the scheduler may be dead or still starting.
		if len(f.pids(c.names)) > 0 {
			err = errors.Join(err, c.send(ctx, string(c.action), c.names))
		}
	}
	f.backlog = nil
	return err
}
