package check

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// sample records the counters, the nodes' memory and the machine's load
// every second, until stop is first called.
func sample(ctx context.Context, api labapi.Client, recorder *history.Recorder) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ticks := time.Tick(time.Second); ctx.Err() == nil; {
			if stats, err := api.Stats(ctx); err == nil {
				s := history.Sample{At: recorder.Now(), Stats: stats, Load: loadAverage()}
				s.GatewayMemory = largest(ctx, api, labapi.RoleGateway)
				s.AgentMemory = largest(ctx, api, labapi.RoleAgent)
				recorder.Update(func(h *history.History) { h.Samples = append(h.Samples, s) })
			}
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

func loadAverage() float64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if load, err := proc.LoadAvg(); err == nil {
			return load.Load1
		}
	}
	return 0
}

// largest returns the highest resident size that a live process of a role has ever had.
func largest(ctx context.Context, api labapi.Client, role labapi.Role) (peak int64) {
	processes, _ := api.Processes(ctx) // the next sample will see the same peak
	for _, process := range processes {
		if process.Role != role {
			continue
		}
		if proc, err := procfs.NewProc(process.PID); err == nil {
			status, _ := proc.NewStatus() // it may just have been killed
			peak = max(peak, int64(status.VmHWM))
		}
	}
	return peak
}
