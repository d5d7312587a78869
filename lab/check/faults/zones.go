package faults

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// zoneEpisodes take the zone that has the catalog's leader. With fewer than three zones, it might have most members.
func zoneEpisodes(cluster labapi.Cluster) (all []episode) {
	if zones, _ := strconv.Atoi(cluster.Flags["zones"]); zones < members {
		return nil
	}
	const length = 10 * time.Second
	for _, action := range []labapi.Action{labapi.Kill, labapi.Cut} {
		all = append(all, episode{name: "zone-" + string(action), aimed: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleZone, Action: action, Names: []string{fmt.Sprint("zone-", s.leader(s.ctx))}}, length)
		}})
	}
	return all
}

// residents lists the live nodes of the zones that a fault names.
func (in *Injector) residents(ctx context.Context, fault labapi.Fault) ([]labapi.Process, error) {
	if fault.Role != labapi.RoleZone {
		return nil, nil
	}
	processes, err := in.api().Processes(ctx)
	return slices.DeleteFunc(processes, func(p labapi.Process) bool {
		return p.Role == labapi.RoleInstance || !slices.Contains(fault.Names, p.Zone)
	}), err
}

// shares records a zone's fault as one of each node in it, since the other zones must fare as under one
// gateway's fault. A single record of several gateways would excuse the agents.
func shares(whole history.Fault, residents []labapi.Process) (all []history.Fault) {
	for _, p := range residents {
		share := whole
		share.Role = p.Role
		share.Names = []string{p.Name}
		share.Victims = share.Names
		all = append(all, share)
	}
	return all
}
