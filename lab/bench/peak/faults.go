package peak

import (
	"context"
	"fmt"
	"strings"
	"time"

	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/target"
	"mayfly/lab/cluster/labapi"
)

// The values of --fault.
const (
	noFault         = "none"
	gatewayDeath    = "gateway-death"
	gatewayDrain    = "gateway-drain"
	gatewayPause    = "gateway-pause"
	leaderPause     = "leader-pause"
	slowGateway     = "slow-gateway"
	slowLeader      = "slow-leader"
	slowInvocations = "slow-invocations"
)

const pauseSeconds = 3

// timeToAdapt is how long the store has to notice a slow node before its waits count.
const timeToAdapt = 10 * time.Second

func (s Setup) isSlowed() bool { return strings.HasPrefix(s.Fault, "slow-") }

// timeOfDeath is when a gateway or a zone dies, if one does.
func timeOfDeath(s traffic.Settings) time.Duration { return s.Warmup + s.Duration/2 }

// storm kills instances evenly over the duration.
func (t trial) storm(ctx context.Context, start time.Time) error {
	victims := t.stage.scaled(peakInstances * t.setup.Storm / 100)
	if victims == 0 {
		return nil
	}
	return t.injectAt(ctx, start.Add(t.traffic.Warmup), labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: victims, OverS: t.traffic.Duration.Seconds()})
}

func (t trial) injectFault(ctx context.Context, start time.Time) error {
	switch t.setup.Fault {
	case gatewayDeath:
		return t.injectAt(ctx, start.Add(timeOfDeath(t.traffic)), labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill})
	case gatewayDrain:
		return t.injectAt(ctx, start.Add(timeOfDeath(t.traffic)), labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Drain})
	case gatewayPause:
		return t.injectAt(ctx, start.Add(timeOfDeath(t.traffic)), labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Pause, ForS: pauseSeconds})
	case leaderPause:
		return t.hitLeader(ctx, start.Add(timeOfDeath(t.traffic)), labapi.Fault{Action: labapi.Pause, ForS: pauseSeconds})
	case slowGateway:
		return t.injectAt(ctx, start, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Slow, Factor: 0.1})
	case slowInvocations:
		return t.injectAt(ctx, start, labapi.Fault{Role: labapi.RoleScheduler, Action: labapi.Slow, DelayMS: 800})
	case slowLeader:
		return t.hitLeader(ctx, start, labapi.Fault{Action: labapi.Slow, Factor: 0.1})
	}
	return nil
}

func (t trial) hitLeader(ctx context.Context, when time.Time, fault labapi.Fault) error {
	leader, err := target.CatalogLeader(ctx, t.up.Etcd)
	if err != nil {
		return err
	}
	fault.Role, fault.Names = labapi.RoleCatalog, []string{leader}
	return t.injectAt(ctx, when, fault)
}

func (t trial) injectAt(ctx context.Context, when time.Time, fault labapi.Fault) error {
	if err := sleepUntil(ctx, when); err != nil {
		return err
	}
	victims, err := t.up.API.Inject(ctx, fault)
	if err == nil && len(victims) == 0 {
		return fmt.Errorf("the fault %s of role %s had no victim", fault.Action, fault.Role)
	}
	return err
}
