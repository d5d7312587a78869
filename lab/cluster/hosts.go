package cluster

// This file is `mayfly up --hosts`: real hosts in place of the scheduler, and the faults of both them and their instances.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"mayfly/lab/cluster/counters"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/process"
	"mayfly/lab/fakelambda/hosted"
	"mayfly/lab/fakelambda/ledger"
)

const (
	// hostBandwidth is the link of a pipeline's machine, 25 Gbit/s.
	hostBandwidth = 25e9 / 8
	// hostOverhead is what a host takes of its limit for itself.
	hostOverhead = 64 << 20
	sweepPeriod  = time.Second
	signalLimit  = 5 * time.Second
)

// addHosts gives each host room for twice its share, so that the others can take a dead one's instances.
func (l *layout) addHosts() {
	_, linksPath, err := counters.New[ledger.HostLinks]("mayfly-host-links")
	l.note(err)
	instanceMemory, _ := humanize.ParseBytes(l.flags.InstanceMemory) // it has been checked
	room := 2 * ((*l.flags.MaxInstances + l.flags.Hosts - 1) / l.flags.Hosts)
	for i := range l.flags.Hosts {
		name := fmt.Sprintf("host-%d", i)
		settings := hosted.Settings{Host: i, Prefix: "mayfly", LedgerPath: l.ledger.Path(), SwitchesPath: l.switchesPath, LinksPath: linksPath}
		if l.flags.Zones > 1 {
			settings.Prefix += "-" + l.zoneOf(name).String()
		}
		if l.flags.Profile != "brief" {
			settings.Bandwidth = hostBandwidth
		}
		n := l.add(labapi.RoleHost, name, func(context.Context) error { return nil }, l.flags.HostFlag,
			filepath.Join(l.product, "mayfly"), "host", "--name", name, "--gateway", strings.Join(l.hostAddresses, ","),
			fmt.Sprint("--memory=", uint64(room)*instanceMemory+hostOverhead), "--memory-file", l.home.path(name+".memory"),
			"--instance-command", filepath.Join(l.product, "mayfly-sandbox"), "--instance-command", settings.Argument())
		n.env = append(withoutSecrets(n.env), l.hostSecret())
		if l.flags.Machines == nil {
			n.ip = l.host(name, firstLendingHost+i)
			n.env = append(n.env, "MAYFLY_SOURCE_ADDRESS="+n.ip.String())
		}
		l.tellZone(n)
	}
}

func (l *layout) hostSecret() string { return "MAYFLY_HOST_SECRET=" + l.home.hostSecret }

// platformFlags tell a gateway where its instances run.
func (l *layout) platformFlags(ip netip.Addr) []string {
	if l.flags.Hosts == 0 {
		return []string{"--lambda-endpoint", cmp.Or(l.flags.FunctionsAt, l.description.Lambda)}
	}
	listen, exposed := l.internal(ip, gatewayHostPort)
	l.hostAddresses = append(l.hostAddresses, exposed.String())
	return []string{"--host-listen", listen.String(), "--host-advertise", exposed.String()}
}

// hostsJoined waits until every gateway has every host.
func hostsJoined(web *http.Client, metrics []string, hosts int) probe {
	return func(ctx context.Context) error {
		for _, url := range metrics {
			page, err := get(ctx, web, url)
			if err != nil {
				return err
			}
			if !strings.Contains(string(page), fmt.Sprintf("\nmayfly_hosts %d\n", hosts)) {
				return fmt.Errorf("%s does not count all %d hosts", url, hosts)
			}
		}
		return nil
	}
}

// hostedControl does to instances on hosts what the scheduler's control API does on Lambda.
type hostedControl struct{ *ledger.Hosted }

func (c hostedControl) Inject(_ context.Context, action string, names []string) error {
	return c.set(labapi.Action(action), names, true)
}

func (c hostedControl) Undo(_ context.Context, action string, names []string) error {
	return c.set(labapi.Action(action), names, false)
}

// set returns once a fault, or its undoing, is in effect.
func (c hostedControl) set(action labapi.Action, names []string, on bool) error {
	named := map[string]bool{}
	for _, name := range names {
		named[name] = true
	}
	c.Visit(named, action == labapi.Kill, func(row *ledger.Row, p *os.Process) {
		switch { // a signal fails only if the process has ended
		case action == labapi.Kill:
			_ = p.Kill()
		case action == labapi.Pause && on:
			_ = p.Signal(syscall.SIGSTOP)
		case action == labapi.Pause:
			_ = p.Signal(syscall.SIGCONT)
		case action == labapi.Cut:
			row.Cut.Store(on)
		case action == labapi.Corrupt:
			row.Corrupt.Store(on)
		case action == labapi.Forget && on:
			row.Forgets.Add(1)
		case action == labapi.Duplicate && on:
			row.Duplicated.Store(true)
			c.Totals.Duplicates.Add(1)
		}
	})
	if !on || action != labapi.Kill && action != labapi.Pause {
		return nil
	}
	return probe(func(context.Context) error {
		c.Sweep()
		for _, instance := range c.Instances() {
			if !named[instance.Name] {
				continue
			}
			if state, _, _ := process.Status(instance.PID); action == labapi.Kill || state != 'T' {
				return fmt.Errorf("%s still runs", instance.Name)
			}
		}
		return nil
	}).await(context.Background(), signalLimit)
}

// hostTarget injects faults into hosts, and into all their instances at once.
type hostTarget struct {
	nodeTarget
	fleet *fleet
}

func (t *hostTarget) hit(fault labapi.Fault, victims []string) (undo, error) {
	// A paused host starts no further instance, which the fault would miss.
	var hosts []*node
	for _, name := range victims {
		hosts = append(hosts, t.find(name))
	}
	defer t.pause(hosts)()
	pids := pidsOf(hosts)
	var instances []string
	for _, instance := range t.fleet.instances() {
		if _, parent, _ := process.Status(instance.PID); slices.Contains(pids, parent) {
			instances = append(instances, instance.Name)
		}
	}
	undoInstances, instancesErr := t.fleet.hit(fault, instances)
	undoHosts, hostsErr := t.nodeTarget.hit(fault, victims)
	return func() error { return errors.Join(undoInstances(), undoHosts()) }, errors.Join(instancesErr, hostsErr)
}

// allHosts stands in for the scheduler, whose faults hit every host.
type allHosts struct{ *hostTarget }

const schedulerName = "scheduler"

func (t allHosts) admit(fault labapi.Fault) error {
	scheduler := nodeTarget{nodes: []*node{{name: schedulerName}}, actions: []labapi.Action{labapi.Kill, labapi.Pause, labapi.Slow}}
	return scheduler.admit(fault)
}

func (t allHosts) live() []string {
	if len(t.hostTarget.live()) == 0 {
		return nil
	}
	return []string{schedulerName}
}

func (t allHosts) hit(fault labapi.Fault, _ []string) (undo, error) {
	if fault.Action == labapi.Slow {
		return t.faults.add(&condition{fault: fault})
	}
	var names []string
	for _, n := range t.nodes {
		names = append(names, n.name)
	}
	return t.hostTarget.hit(fault, names)
}
