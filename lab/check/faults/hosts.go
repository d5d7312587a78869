package faults

import (
	"context"
	"strconv"
	"time"

	"mayfly/lab/cluster/labapi"
)

const (
	// hostLifetime is the mean life of a host, so that a tenth of them die each minute.
	hostLifetime = 10 * time.Minute
	// hostReplacement is how long a dead host takes to be replaced.
	hostReplacement = 15 * time.Second
)

func hostsOf(cluster labapi.Cluster) int {
	hosts, _ := strconv.Atoi(cluster.Flags["hosts"]) // a cluster without the flag has none
	return hosts
}

// hostEpisodes take one host, and then half of them, which is more than a stripe's parity.
func hostEpisodes(cluster labapi.Cluster) (all []episode) {
	hosts := hostsOf(cluster)
	if hosts == 0 {
		return nil
	}
	for _, action := range []labapi.Action{labapi.Pause, labapi.Cut, labapi.Kill} {
		all = append(all, episode{name: "hosts-" + string(action), harmless: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleHost, Action: action}, s.hold)
			s.suffer(labapi.Fault{Role: labapi.RoleHost, Action: action, Count: (hosts + 1) / 2}, s.hold)
		}})
	}
	return all
}

// WhileHostsDie runs a plan, and meanwhile kills a tenth of the hosts each minute, if the cluster has any.
func (in *Injector) WhileHostsDie(ctx context.Context, plan func(context.Context) error) error {
	hosts := hostsOf(in.Cluster)
	if hosts == 0 {
		return plan(ctx)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	planEnded := make(chan error, 1)
	go func() { planEnded <- plan(ctx) }()
	deaths := time.NewTicker(hostLifetime / time.Duration(hosts))
	defer deaths.Stop()
	for {
		select {
		case err := <-planEnded:
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return err
		case <-deaths.C:
			if err := in.inject(ctx, "spot-hosts", labapi.Fault{Role: labapi.RoleHost, Action: labapi.Kill, ForS: hostReplacement.Seconds()}); err != nil {
				fail(err)
			}
		}
	}
}
