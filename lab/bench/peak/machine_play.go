package peak

// What one of the separate machines does while the traffic plays: its part of the load, of the faults and of the counting.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/host"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/bench/target"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/zones"
	"mayfly/lab/fakes3"
)

func (m machine) play(ctx context.Context) error {
	start := slowmotion.FromReal(time.Unix(m.Start, 0))
	r := result{Traffic: m.Settings, Slow: slowmotion.Factor}
	var used *usage
	var lost []int
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		switch m.role {
		case labapi.RoleAgent:
			if err = m.load().Run(ctx); err == nil {
				r, err = readResult(m.load().Out)
			}
		case labapi.RoleScheduler:
			err = m.storm(ctx, start)
		}
		return err
	})
	tasks.Go(func() (err error) {
		if used, err = m.watch(ctx, start); err != nil || !m.setup.losesZone() {
			return err
		}
		lost, err = m.loseZone(ctx, start.Add(timeOfDeath(m.Settings)))
		return err
	})
	tasks.Go(func() error { return m.pause(ctx, start.Add(timeOfDeath(m.Settings))) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	r.forgetLost(lost)
	r.Setup = &m.setup
	r.Usage = used
	r.Watched = m.watched()
	r.Start = start
	return r.save(m.load().Out)
}

// watched is for how long after the warm-up the storm lasts and the machine's use is counted.
// That ends before a zone is lost, because the zone's counters die with it.
func (m machine) watched() time.Duration {
	if m.setup.losesZone() {
		return timeOfDeath(m.Settings) - m.Warmup - timeToFindTheLeader
	}
	return m.Duration
}

// loseZone kills this machine's node if it is among the victims, whom every machine works out alike.
func (m machine) loseZone(ctx context.Context, when time.Time) (lost []int, err error) {
	zone, lost, err := victimsOfZoneLoss(ctx, m.addresses("http://", labapi.RoleCatalog, memberClientPort), m.Zones, m.Machines)
	if err != nil {
		return nil, err
	}
	if err := sleepUntil(ctx, when); err != nil {
		return nil, err
	}
	inZone := m.Fault == "zone-kill" && m.role != labapi.RoleBacking && zones.Zone(m.number%m.Zones) == zone
	if inZone || m.role == labapi.RoleAgent && slices.Contains(lost, m.number) {
		err = m.stop()
	}
	return lost, err
}

// pause stops this machine's node for a while, if it is the fault's victim.
func (m machine) pause(ctx context.Context, when time.Time) (err error) {
	var victim string
	switch {
	case m.Fault == gatewayPause:
		victim = gatewayName(0)
	case m.Fault == leaderPause && m.role == labapi.RoleCatalog:
		victim, err = target.CatalogLeader(ctx, m.addresses("http://", labapi.RoleCatalog, memberClientPort))
	}
	node, alive := m.node()
	if !alive || victim != m.name() {
		return err
	}
	if err := sleepUntil(ctx, when); err != nil {
		return err
	}
	return errors.Join(syscall.Kill(node.PID, syscall.SIGSTOP), sleepUntil(ctx, when.Add(pauseSeconds*time.Second)), syscall.Kill(node.PID, syscall.SIGCONT))
}

// storm kills this scheduler's share of the instances, at random moments.
func (m machine) storm(ctx context.Context, start time.Time) error {
	var instances []struct{ Name string }
	if err := askScheduler("/instances", &instances); err != nil {
		return err
	}
	victims := rand.Perm(len(instances))[:int(math.Round(float64(len(instances))*min(max(m.Storm, 0), 100)/100))]
	for i, victim := range victims {
		share := (float64(i) + rand.Float64()) / float64(len(victims))
		if err := sleepUntil(ctx, start.Add(m.Warmup+time.Duration(share*float64(m.watched())))); err != nil {
			return err
		}
		fault, err := json.Marshal(map[string]any{"action": labapi.Kill, "names": []string{instances[victim].Name}})
		if err != nil {
			return err
		}
		response, err := http.Post(localScheduler+"/inject", "application/json", bytes.NewReader(fault))
		if err != nil {
			return err
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("the scheduler answered a kill with %s", response.Status)
		}
	}
	return nil
}

func askScheduler(path string, answer any) error {
	response, err := http.Get(localScheduler + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(answer)
}

// watch counts what this machine uses. The report adds up those of all machines.
func (m machine) watch(ctx context.Context, start time.Time) (*usage, error) {
	processors, sent := newProcessTimes(), newGrowth[string]()
	var looks []look
	steps := max(1, m.watched()/time.Second)
	for step := range steps + 1 {
		err := sleepUntil(ctx, start.Add(m.Warmup+m.watched()*step/steps))
		if err != nil {
			return nil, err
		}
		now := look{at: time.Since(start)}
		if now.stats, err = m.stats(); err != nil {
			return nil, err
		}
		if now.State, err = host.Look(); err != nil {
			return nil, err
		}
		if now.link, err = m.readLink(); err != nil {
			return nil, err
		}
		if err := m.seeProcessors(processors, step == 0); err != nil {
			return nil, err
		}
		sockets, err := exec.CommandContext(ctx, "ss", "--tcp", "--info", "--numeric", "--no-header", "--oneline").Output()
		if err != nil {
			return nil, fmt.Errorf("listing sockets with ss: %w", err)
		}
		for socket, n := range m.sentToOtherZones(string(sockets)) {
			sent.see(socket, n, step == 0)
		}
		looks = append(looks, now)
	}

	first, last := looks[0], looks[len(looks)-1]
	u := &usage{Before: first.stats, After: last.stats, Nodes: processors.efforts("instances of " + m.name())}
	u.Before.Zones, u.After.Zones = new(labapi.ZoneStats), new(labapi.ZoneStats)
	for socket := range sent.last {
		u.After.Zones.CrossingBytes += int64(sent.of(socket))
	}
	own := last.Since(first.State, m.cores())
	for _, e := range u.Nodes {
		e.Withheld, e.Disk = own.Stolen, own.Disk
	}
	u.Nodes[m.name()].Link = last.link.minus(first.link)
	u.Host = hostUsage{Stolen: last.Since(first.State, host.Allowed()).Stolen, LeastFreeGB: first.FreeGB}
	for i, now := range looks[1:] {
		u.Host = u.Host.worse(hostUsage{BusiestSecond: now.Since(looks[i].State, host.Allowed()).Busy, LeastFreeGB: now.FreeGB})
	}
	u.Separate = map[string][]hostSecond{m.name(): secondsBetween(looks, m.cores())}
	return u, nil
}

// readLink has the counters of the device that has this machine's address.
func (m machine) readLink() (l link, err error) {
	name, err := exec.Command("ip", "-oneline", "address", "show", "to", m.Host.String()).Output()
	fields := strings.Fields(string(name))
	if err != nil || len(fields) < 2 {
		return l, errors.Join(fmt.Errorf("ip names no device for %v", m.Host), err)
	}
	self, err := procfs.Self()
	if err != nil {
		return l, err
	}
	devices, err := self.NetDev()
	d := devices[fields[1]]
	return link{queue{float64(d.RxBytes), float64(d.RxDropped)}, queue{float64(d.TxBytes), float64(d.TxDropped)}}, err
}

// stats has the counters of this machine's stand-in, if it runs one.
func (m machine) stats() (stats labapi.Stats, err error) {
	switch m.role {
	case labapi.RoleScheduler:
		err = askScheduler("/stats", &stats.Instances)
	case labapi.RoleBacking:
		var panel *fakes3.Panel
		if panel, err = fakes3.OpenPanel(m.path("panel")); err == nil {
			stats.Backing = panel.Stats()
		}
	}
	return stats, err
}

// seeProcessors notes the processor time of the node and of its children, which are instances.
func (m machine) seeProcessors(processors processTimes, beginning bool) error {
	node, alive := m.node()
	if !alive {
		return fmt.Errorf("the %s has ended: see %s", m.role, m.path(nodeLog))
	}
	all, err := procfs.AllProcs()
	for _, p := range all {
		switch stat, ended := p.Stat(); {
		case ended != nil:
		case p.PID == node.PID:
			processors.see(labapi.Process{Role: m.role, Name: m.name(), PID: p.PID}, beginning)
		case stat.PPID == node.PID:
			processors.see(labapi.Process{Role: labapi.RoleInstance, PID: p.PID}, beginning)
		}
	}
	return err
}

// socketLine picks a socket's two addresses, and the bytes that it has delivered, from a line of ss.
var socketLine = regexp.MustCompile(`(?m)^\S+\s+\d+\s+\d+\s+(\S+)\s+(\S+)\s.*\bbytes_acked:(\d+)`)

// sentToOtherZones says what each open socket has sent across a border. One that opens and closes between two looks is missed.
func (m machine) sentToOtherZones(sockets string) map[string]float64 {
	sent := map[string]float64{}
	for _, match := range socketLine.FindAllStringSubmatch(sockets, -1) {
		peer, _ := netip.ParseAddrPort(match[2]) // if it is no address, it is none of the hosts
		for role, hosts := range m.hosts {
			inZones := role != labapi.RoleBacking && m.role != labapi.RoleBacking
			if i := slices.Index(hosts, peer.Addr().Unmap()); inZones && i >= 0 && i%m.Zones != m.number%m.Zones {
				sent[match[1]+" "+match[2]], _ = strconv.ParseFloat(match[3], 64) // it is all digits
			}
		}
	}
	return sent
}

// add includes what another machine of the same run used.
func (u *usage) add(other *usage) {
	addCounters(reflect.ValueOf(&u.Before), reflect.ValueOf(&other.Before))
	addCounters(reflect.ValueOf(&u.After), reflect.ValueOf(&other.After))
	maps.Copy(u.Nodes, other.Nodes)
	u.Host = u.Host.worse(other.Host)
	if u.Separate == nil {
		u.Separate = map[string][]hostSecond{}
	}
	maps.Copy(u.Separate, other.Separate)
}

// addCounters adds every number in more to its like in sum, however deep it lies.
func addCounters(sum, more reflect.Value) {
	sum, more = reflect.Indirect(sum), reflect.Indirect(more)
	switch {
	case sum.CanInt():
		sum.SetInt(sum.Int() + more.Int())
	case sum.CanFloat():
		sum.SetFloat(sum.Float() + more.Float())
	case sum.Kind() == reflect.Struct:
		for i := range sum.NumField() {
			addCounters(sum.Field(i), more.Field(i))
		}
	}
}
