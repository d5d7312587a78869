package peak

import (
	"fmt"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	fleetpool "mayfly/internal/fleet/pool"
	"mayfly/lab/bench/host"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/cluster/labapi"
)

// firstOfThreeZones is the gateway 10.0.0.0, among six machines of each of three roles.
func firstOfThreeZones() machine {
	m := machine{MachineCommand: &MachineCommand{Zones: 3}, role: labapi.RoleGateway, hosts: map[labapi.Role][]netip.Addr{}}
	for r, role := range []labapi.Role{labapi.RoleGateway, labapi.RoleScheduler, labapi.RoleBacking} {
		for i := range 6 {
			m.hosts[role] = append(m.hosts[role], netip.AddrFrom4([4]byte{10, 0, byte(r), byte(i)}))
		}
	}
	return m
}

func TestEveryInstanceRunsOnASchedulerOfItsZone(t *testing.T) {
	m := firstOfThreeZones()
	endpoints, schedulers := m.lambdaEndpoints(), m.addresses("http://", labapi.RoleScheduler, lambdaPort)
	fleet := fleetpool.Fleet{MaxInstances: 5000, Zones: []string{"a", "b", "c"}}
	used := map[int]bool{}
	for zone := range 3 {
		for _, slot := range fleet.SlotsOf(zone) {
			scheduler := slices.Index(schedulers, endpoints[int(slot)%len(endpoints)])
			if scheduler%3 != zone {
				t.Fatalf("slot %d of zone %d is on scheduler %d", slot, zone, scheduler)
			}
			used[scheduler] = true
		}
	}
	if len(used) != len(schedulers) {
		t.Errorf("only %d schedulers have instances", len(used))
	}
}

func TestOnlyBytesForAnotherZonesNodesCross(t *testing.T) {
	got := firstOfThreeZones().sentToOtherZones(`ESTAB 0 0 10.0.0.0:1 10.0.0.1:9400 cubic rto:200 bytes_sent:9 bytes_acked:7 bytes_received:3
ESTAB 0 0 [::ffff:10.0.0.0]:2 [::ffff:10.0.1.5]:80 cubic bytes_acked:11
ESTAB 0 0 10.0.0.0:3 10.0.0.2:9400 cubic bytes_received:3
ESTAB 0 0 10.0.0.0:4 10.0.0.3:9400 cubic bytes_acked:100
ESTAB 0 0 10.0.0.0:5 10.0.2.1:9200 cubic bytes_acked:100
`)
	want := map[string]float64{"10.0.0.0:1 10.0.0.1:9400": 7, "[::ffff:10.0.0.0]:2 [::ffff:10.0.1.5]:80": 11}
	if !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheUseOfSeparateMachinesAddsUp(t *testing.T) {
	var files []string
	for i := range 2 {
		used := &usage{Nodes: map[string]*effort{machineName(i): {Role: labapi.RoleAgent, User: 1, Kernel: 0.5}}, Host: hostUsage{Stolen: float64(i) / 10, LeastFreeGB: float64(4 + i)}}
		used.After = labapi.Stats{Instances: labapi.InstanceStats{BilledGBSeconds: 2.5}, Zones: &labapi.ZoneStats{CrossingBytes: 7}}
		files = append(files, filepath.Join(t.TempDir(), fmt.Sprint(i)))
		if err := (result{Traffic: traffic.Settings{Machines: 2}, Played: []int{i}, Usage: used}).save(files[i]); err != nil {
			t.Fatal(err)
		}
	}
	runs, err := readPool(files)
	if err != nil {
		t.Fatal(err)
	}
	u := runs[0].Usage
	if u.After.Instances.BilledGBSeconds != 5 || u.After.CrossingBytes() != 14 || u.coreSeconds(labapi.RoleAgent) != 3 || u.Host.Stolen != 0.1 || u.Host.LeastFreeGB != 4 {
		t.Errorf("got %+v", u)
	}
}

func TestEachSecondNamesItsWorstMachines(t *testing.T) {
	var files []string
	for i, uses := range [][]host.Use{{{Busy: 0.9}, {Stolen: 0.3, Kernel: 0.1}}, {{Stolen: 0.2, Kernel: 0.4}, {Busy: 0.5}}} {
		var seconds []hostSecond
		for n, use := range uses {
			seconds = append(seconds, hostSecond{From: time.Duration(n) * time.Second, To: time.Duration(n+1) * time.Second, Use: use})
		}
		part := result{Traffic: traffic.Settings{Machines: 2, Duration: 2 * time.Second}, Played: []int{i}, Setup: &Setup{Zones: 2}}
		part.Usage = &usage{Nodes: map[string]*effort{}, Separate: map[string][]hostSecond{fmt.Sprint("agent-", i): seconds}}
		for n, second := range seconds {
			wait := time.Duration(10*(n+1)+i) * time.Millisecond
			part.Records = append(part.Records, traffic.Record{Way: traffic.CLI, Size: 20e6, Machine: i, Due: second.From, Wait: wait})
		}
		files = append(files, filepath.Join(t.TempDir(), fmt.Sprint(i)))
		if err := part.save(files[i]); err != nil {
			t.Fatal(err)
		}
	}
	runs, err := readPool(files)
	if err != nil {
		t.Fatal(err)
	}
	var report strings.Builder
	printSeconds(&report, runs)
	const want = "0\t0\t[10 11]\t90 agent-0\t40 agent-1\t20 agent-1\n" + "0\t1\t[20 21]\t50 agent-1\t10 agent-0\t30 agent-0\n"
	if !strings.HasSuffix(report.String(), want) {
		t.Errorf("got %s", &report)
	}
}
