package peak

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/target"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/zones"
)

// The goals with zones.
const (
	crossingPercentGoal  = 1
	dollarsGoalWithZones = 100
)

func (s Setup) losesZone() bool { return strings.HasPrefix(s.Fault, "zone-") }

// timeToFindTheLeader is how long before the loss its victims are chosen.
const timeToFindTheLeader = time.Second

// victimsOfZoneLoss returns the zone of the catalog's leader, and the machines that are lost with it:
// its own, and a tenth of the others, which vanish at the same moment as spot machines do.
func victimsOfZoneLoss(ctx context.Context, members []string, zoneCount, machines int) (zone zones.Zone, lost []int, err error) {
	leader, err := target.CatalogLeader(ctx, members)
	if err != nil {
		return zone, nil, err
	}
	var places zones.Map
	places.SetCount(zoneCount)
	zone = places.OfName(leader)
	for machine, others := 0, 0; machine < machines; machine++ {
		inZone := places.OfName(machineName(machine)) == zone
		if !inZone {
			others++
		}
		if inZone || others%10 == 0 {
			lost = append(lost, machine)
		}
	}
	return zone, lost, nil
}

// loseZone kills or cuts off that zone, and returns the machines that were lost.
func (t trial) loseZone(ctx context.Context, when time.Time) (lost []int, err error) {
	if err := sleepUntil(ctx, when.Add(-timeToFindTheLeader)); err != nil {
		return nil, err
	}
	zone, lost, err := victimsOfZoneLoss(ctx, t.up.Etcd, t.setup.Zones, t.traffic.Machines)
	if err != nil {
		return nil, err
	}
	var vanishing []string
	for _, machine := range lost {
		if zones.Zone(machine%t.setup.Zones) != zone {
			vanishing = append(vanishing, machineName(machine))
		}
	}
	action := labapi.Action(strings.TrimPrefix(t.setup.Fault, "zone-"))
	err = t.injectAt(ctx, when, labapi.Fault{Role: labapi.RoleZone, Action: action, Names: []string{zone.String()}})
	if err == nil && len(vanishing) > 0 {
		err = t.injectAt(ctx, when, labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Kill, Names: vanishing})
	}
	return lost, err
}

// forgetLost drops what the lost machines had not finished when they were lost.
func (r *result) forgetLost(machines []int) {
	r.Records = slices.DeleteFunc(r.Records, func(record traffic.Record) bool {
		return slices.Contains(machines, record.Machine) && record.Due+record.Wait >= timeOfDeath(r.Traffic)
	})
}

// printZoneLoss follows the other machines' waits through the loss.
func printZoneLoss(w io.Writer, runs pool) {
	loss, classes := timeOfDeath(runs[0].Traffic), traffic.Classes()
	fmt.Fprintln(w, "\nended, s after the loss\tsmall reads\tp99\tslowest\tmedium p99\tslowest small upload")
	edges := []time.Duration{-loss, 0, 3 * time.Second, 6 * time.Second, 10 * time.Second, 20 * time.Second, time.Hour}
	for i, from := range edges[:len(edges)-1] {
		ended := func(class traffic.Class, reads bool) times {
			return runs.waits(func(r traffic.Record) bool {
				after := r.Due + r.Wait - loss
				return isRead(r) == reads && class.Holds(r.Size) && from <= after && after < edges[i+1]
			})
		}
		if small := ended(classes[0], true); len(small) > 0 {
			fmt.Fprintf(w, "from %.0f\t%d\t%.0f\t%.0f\t%.0f\t%.0f\n", from.Seconds(), len(small), small.ms(0.99), small.ms(1),
				ended(classes[1], true).ms(0.99), ended(classes[0], false).ms(1))
		}
	}
}

// The ways in which a read finds its file, as its zone sees it.
const (
	writtenInZone = "written in the zone"
	justWritten   = "elsewhere, under 1 s ago"
	young         = "elsewhere, 1 s ago or more"
	oldAndRead    = "old, read in the zone before"
	oldAndUnread  = "old, not read there before"
)

// printZoneReads shows the small reads by what their zone had seen of the file, beside the same reads of the bare bucket.
func printZoneReads(w io.Writer, runs, buckets pool) {
	type read struct {
		key     string
		machine int
	}
	kinds := map[read]string{}
	for _, run := range runs {
		for _, r := range run.Records {
			if isRead(r) {
				kinds[read{r.Key, r.Machine}] = run.kindInZone(r)
			}
		}
	}
	fmt.Fprintln(w, "\nsmall reads of files\tn\tp50\tp99\tin ranges\tthe bucket's")
	for _, kind := range []string{writtenInZone, justWritten, young, oldAndRead, oldAndUnread} {
		chosen := func(r traffic.Record) bool {
			return isRead(r) && traffic.Classes()[0].Holds(r.Size) && kinds[read{r.Key, r.Machine}] == kind
		}
		ranged := func(r traffic.Record) bool { return chosen(r) && r.Way == traffic.TenRanges }
		all, ours, theirs := runs.waits(chosen), runs.waits(ranged), buckets.waits(ranged)
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%.0f\t%.0f/%.0f\t%.0f/%.0f\n", kind, len(all), all.ms(0.5), all.ms(0.99), ours.ms(0.5), ours.ms(0.99), theirs.ms(0.5), theirs.ms(0.99))
	}
}

func (r result) kindInZone(read traffic.Record) string {
	inZone := func(match func(traffic.Record) bool) bool {
		return slices.ContainsFunc(r.Records, func(other traffic.Record) bool {
			return other.Key == read.Key && other.Machine%r.Setup.Zones == read.Machine%r.Setup.Zones && match(other)
		})
	}
	switch {
	case inZone(func(other traffic.Record) bool { return !isRead(other) }): // a stock has its file's writer
		return writtenInZone
	case !read.Old && read.Lag < time.Second:
		return justWritten
	case !read.Old:
		return young
	case inZone(func(other traffic.Record) bool { return other.Due+other.Wait <= read.Due }):
		return oldAndRead
	}
	return oldAndUnread
}
