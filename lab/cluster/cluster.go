package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/lab/cluster/border"
	"mayfly/lab/cluster/counters"
	"mayfly/lab/cluster/flowcap"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/partition"
	"mayfly/lab/cluster/process"
	"mayfly/lab/fakelambda/ledger"
	"mayfly/lab/fakes3"
)

const (
	// readyLimit allows for rebuilding a catalog of millions of objects.
	readyLimit = 30 * time.Minute
	floorLimit = 2 * time.Minute
	stopGrace  = time.Second
)

// cluster is one run of `mayfly up`.
type cluster struct {
	flags   *Command
	home    *home
	subnet  subnet
	ports   ports
	family  *process.Family
	network partition.Network // nil with --cut-by=none
	ledger  *ledger.Ledger
	panel   *fakes3.Panel
	control control

	// These are nil without --hosts.
	hosted      *ledger.Hosted
	hostsJoined probe

	switches     *ledger.Switches
	switchesPath string
	border       *border.Border // nil with one zone

	nodes       []*node
	description labapi.Cluster
	crossing    []netip.AddrPort // the servers whose flows --flow-gbit caps
	injector    *injector

	serving atomic.Bool
	abort   context.CancelCauseFunc // ends a start that cannot succeed
	crashes atomic.Int64
}

// Run starts the cluster, and keeps it running until ctx ends.
func (cmd *Command) Run(ctx context.Context) error {
	if err := cmd.settle(); err != nil {
		return err
	}
	home, err := openHome(cmd.Dir)
	if err != nil {
		return err
	}
	defer home.close()
	subnet, claim, err := home.claimSubnet()
	if err != nil {
		return err
	}
	defer claim.Close()

	c := &cluster{flags: cmd, home: home, subnet: subnet, ports: ports{first: cmd.Port}}
	defer c.release()
	api, err := c.prepare()
	if err != nil {
		return err
	}
	defer api.Close()
	go http.Serve(api, c.api())

	err = c.run(ctx)
	if ctx.Err() != nil {
		err = nil // being told to stop is no failure, even while starting
	}
	return errors.Join(err, c.stop())
}

// prepare does all that can fail before a process exists, and returns the lab API's listener.
func (c *cluster) prepare() (api net.Listener, err error) {
	if c.family, err = process.NewFamily(); err != nil {
		return nil, err
	}
	if c.ledger, err = ledger.New(); err != nil {
		return nil, err
	}
	if c.flags.Hosts > 0 {
		c.hosted = c.ledger.Host()
		c.control = hostedControl{c.hosted}
	}
	if c.switches, c.switchesPath, err = counters.New[ledger.Switches]("mayfly-switches"); err != nil {
		return nil, err
	}
	c.switches.Zones.SetCount(c.flags.Zones)
	if c.flags.Zones > 1 {
		// Other machines reach this process where they reach the scheduler.
		c.border = border.New(&c.switches.Zones, c.flags.Machines["scheduler"].Address, c.flags.FlowGbit)
	}
	if c.panel, err = fakes3.OpenPanel(c.home.path(panelFile)); err != nil {
		return nil, err
	}
	if err := c.chooseNetwork(); err != nil {
		return nil, err
	}
	address, err := c.ports.public(labOffset)
	if err != nil {
		return nil, err
	}
	if err := c.layOut(url(address)); err != nil {
		return nil, err
	}
	c.injector = newInjector(*c.flags.Seed, c.targets())
	return net.Listen("tcp", address.String())
}

func (c *cluster) release() {
	c.ports.release()
	if c.network != nil {
		c.network.Close()
	}
	if c.border != nil {
		c.border.Close()
	}
}

// chooseNetwork settles --cut-by.
func (c *cluster) chooseNetwork() error {
	if c.flags.CutBy == "auto" || c.flags.CutBy == "filters" {
		filters, err := partition.NewFilters(partition.Processes{
			All:       func() []int { return process.Descendants(os.Getpid()) },
			Listening: func() []int { return pidsOf(c.nodes) },
		})
		switch {
		case err == nil:
			c.network = filters
			c.flags.CutBy = "filters"
		case c.flags.CutBy == "filters":
			return fmt.Errorf("--cut-by=filters: %w", err)
		default:
			c.flags.CutBy = "relays"
		}
	}
	if c.flags.CutBy == "relays" {
		c.network = partition.NewRelays()
	}
	return nil
}

func pidsOf(nodes []*node) (pids []int) {
	for _, n := range nodes {
		if p := n.current.Load(); p != nil {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

func (c *cluster) withRole(role labapi.Role) (nodes []*node) {
	for _, n := range c.nodes {
		if n.role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// targets is the table of what can happen to whom.
func (c *cluster) targets() map[labapi.Role]target {
	faults := &activeFaults{gateways: c.withRole(labapi.RoleGateway), members: c.withRole(labapi.RoleCatalog), hosts: c.withRole(labapi.RoleHost), setBacking: c.panel.SetFaults}
	faults.delayInvocations = func(delay time.Duration) { c.switches.ExtraDelay.Store(int64(delay)) }
	onProcess := []labapi.Action{labapi.Kill, labapi.Pause, labapi.Slow}
	onStore := []labapi.Action{labapi.Kill, labapi.Pause, labapi.Slow, labapi.Wipe, labapi.Rollback, labapi.Skew, labapi.WrongBucket}
	onBacking := []labapi.Action{labapi.Kill, labapi.Pause}
	onGateways := []labapi.Action{labapi.Drain}
	onHosts := []labapi.Action{labapi.Kill, labapi.Pause}
	var onMembers []labapi.Action
	if c.network != nil {
		faults.isolate = c.network.Isolate
		onStore = append(onStore, labapi.Cut)
		onHosts = append(onHosts, labapi.Cut)
		onGateways = append(onGateways, labapi.CutPeers)
		onMembers = []labapi.Action{labapi.CutPeers, labapi.CutGateways}
	}
	if c.flags.CutBy == "filters" {
		onStore = append(onStore, labapi.CutIn, labapi.CutOut)
		onGateways = append(onGateways, labapi.CutClients, labapi.LoseHangUps)
	}
	// The lab's object server carries out these faults itself.
	if c.flags.Versitygw == "" {
		onBacking = append(onBacking, labapi.Cut, labapi.Throttle, labapi.Errors, labapi.Resets, labapi.Hangs, labapi.LostReplies,
			labapi.Conflicts, labapi.Garbles, labapi.DeniesSegments, labapi.Skew)
		if c.network != nil {
			onStore = append(onStore, labapi.CutBucket, labapi.Refused)
		}
	}
	schedulers := c.withRole(labapi.RoleScheduler)
	fleet := &fleet{schedulers: schedulers, control: c.control, instances: c.instances, depth: map[instanceFault]int{}}
	targets := map[labapi.Role]target{
		labapi.RoleInstance:  fleet,
		labapi.RoleZone:      &zoneTarget{zones: &c.switches.Zones, nodes: c.nodes, fleet: fleet},
		labapi.RoleGateway:   &nodeTarget{nodes: faults.gateways, faults: faults, actions: slices.Concat(onStore, onGateways)},
		labapi.RoleAgent:     &nodeTarget{nodes: c.withRole(labapi.RoleAgent), actions: onProcess},
		labapi.RoleCatalog:   &nodeTarget{nodes: faults.members, faults: faults, actions: slices.Concat(onStore, onMembers)},
		labapi.RoleScheduler: &nodeTarget{nodes: schedulers, faults: faults, resumed: fleet.flush, actions: onProcess},
		labapi.RoleBacking:   &nodeTarget{nodes: c.withRole(labapi.RoleBacking), faults: faults, actions: onBacking},
	}
	if c.hosted != nil {
		hosts := &hostTarget{nodeTarget{nodes: faults.hosts, faults: faults, actions: onHosts}, fleet}
		targets[labapi.RoleHost], targets[labapi.RoleScheduler] = hosts, allHosts{hosts}
	}
	return targets
}

func (c *cluster) run(ctx context.Context) error {
	starting, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c.abort = abort
	if c.hosted != nil {
		sleep.Every(ctx, sweepPeriod, func() bool { c.hosted.Sweep(); return true })
	}
	if err := c.start(starting); err != nil {
		if starting.Err() != nil {
			return context.Cause(starting)
		}
		return err
	}
	if err := c.capFlows(starting); err != nil {
		return fmt.Errorf("--flow-gbit: %w", err)
	}
	c.serving.Store(true)
	if err := errors.Join(c.home.writeShellFile(c.description), c.home.write(labapi.ClusterFile, c.description)); err != nil {
		return err
	}
	c.announce(os.Stdout)

	var copying sync.WaitGroup
	for _, n := range c.withRole(labapi.RoleCatalog) {
		copying.Go(func() { n.disk.keepCopies(ctx, n.pause) })
	}
	<-ctx.Done()
	copying.Wait()
	return nil
}

// start brings up the stand-ins, then the store, then the agents, and waits for the floor of instances.
func (c *cluster) start(ctx context.Context) error {
	standIns := slices.Concat(c.withRole(labapi.RoleBacking), c.withRole(labapi.RoleScheduler), c.withRole(labapi.RoleHost))
	store := append(c.withRole(labapi.RoleCatalog), c.withRole(labapi.RoleGateway)...)
	for _, stage := range [][]*node{standIns, store, c.withRole(labapi.RoleAgent)} {
		for _, n := range stage {
			if err := n.up(); err != nil {
				return err
			}
		}
		for _, n := range stage {
			if err := n.ready.await(ctx, readyLimit); err != nil {
				return fmt.Errorf("%s did not get ready (see %s): %w", n.name, n.log.Name(), err)
			}
		}
	}
	if c.hostsJoined != nil {
		if err := c.hostsJoined.await(ctx, floorLimit); err != nil {
			return err
		}
	}
	if err := probe(c.floorAlive).await(ctx, floorLimit); err != nil && ctx.Err() == nil {
		slog.Warn("serving below the floor", "error", err)
	}
	return ctx.Err()
}

// capFlows puts --flow-gbit into effect, and keeps it so until ctx ends.
func (c *cluster) capFlows(ctx context.Context) error {
	if c.flags.FlowGbit == 0 {
		return nil
	}
	limit := &flowcap.Cap{Gigabits: c.flags.FlowGbit, Servers: c.crossing, Processes: func() []int {
		// The stand-ins hold most of the sockets, and none that leads to a gateway's S3 or peer port.
		return pidsOf(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
			return n.role == labapi.RoleBacking || n.role == labapi.RoleScheduler
		}))
	}}
	go limit.Watch(ctx)
	return limit.Apply()
}

func (c *cluster) floorAlive(context.Context) error {
	if alive := c.stats().Instances.Alive; alive < int64(c.flags.MinInstances) && c.flags.FunctionsAt == "" {
		return fmt.Errorf("only %d of %d instances are alive", alive, c.flags.MinInstances)
	}
	return nil
}

func (c *cluster) nodeCrashed(err error) {
	if !c.serving.Load() {
		c.abort(err)
		return
	}
	c.crashes.Add(1)
	slog.Error("a node crashed, and will be restarted", "error", err)
}

// stop ends users before what they use, and returns once no process is left.
func (c *cluster) stop() error {
	os.Remove(c.home.path(labapi.ClusterFile))
	c.injector.close()
	for _, role := range []labapi.Role{labapi.RoleAgent, labapi.RoleGateway, labapi.RoleCatalog, labapi.RoleHost, labapi.RoleScheduler, labapi.RoleBacking} {
		var stopping sync.WaitGroup
		for _, n := range c.withRole(role) {
			stopping.Go(func() { n.stop(stopGrace) })
		}
		stopping.Wait()
	}
	return c.family.AwaitEmpty(30 * time.Second)
}

func (c *cluster) announce(w io.Writer) {
	d := c.description
	self, _ := os.Executable() // layOut has found it
	fmt.Fprintf(w, `Mayfly is up: %d gateways, up to %d instances of %s, profile %s, seed %d.

  S3         %s
  dashboard  %s
  lab API    %s
  keys, more %s

Try it from another terminal:

  . %s
  aws --endpoint-url %[6]s s3 mb s3://demo
  aws --endpoint-url %[6]s s3 cp /etc/os-release s3://demo/hello
  aws --endpoint-url %[11]s s3 cp s3://demo/hello -
  %[12]s status --admin-url %[7]s

`, len(d.S3), *c.flags.MaxInstances, c.flags.InstanceMemory, c.flags.Profile, *c.flags.Seed,
		d.S3[0], d.Dashboard, d.Lab, c.home.path(labapi.ClusterFile),
		forShell(c.home.path(shellFile)), d.S3[len(d.S3)-1], forShell(filepath.Join(filepath.Dir(self), "mayfly")))
	if len(d.Agents) > 0 {
		fmt.Fprintf(w, "To go through an agent, use the endpoint %s.\n", d.Agents[0])
	}
	if d.CA != "" {
		fmt.Fprintf(w, "For HTTPS, also: export AWS_CA_BUNDLE=%[1]s SSL_CERT_FILE=%[1]s\n", forShell(d.CA))
	}
	if c.flags.CutBy == "relays" {
		fmt.Fprintln(w, "Nodes talk through relays, so that they can be cut off. For a benchmark, add --cut-by=none.")
	}
	fmt.Fprintln(w, "Ctrl-C stops everything.")
}
