package check

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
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
		tables := map[int]int64{}
		for ticks := time.Tick(time.Second); ctx.Err() == nil; {
			if stats, err := api.Stats(ctx); err == nil {
				s := history.Sample{At: recorder.Now(), Stats: stats, Load: loadAverage()}
				s.GatewayMemory = largest(ctx, api, labapi.RoleGateway, func(p procfs.ProcStatus) int64 { return int64(p.VmHWM) })
				s.AgentMemory = largest(ctx, api, labapi.RoleAgent, func(p procfs.ProcStatus) int64 { return besideTable(p, tables) })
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

// largest returns the highest size of a live process of a role.
func largest(ctx context.Context, api labapi.Client, role labapi.Role, size func(procfs.ProcStatus) int64) (peak int64) {
	processes, _ := api.Processes(ctx) // the next sample will see the same peak
	for _, process := range processes {
		if process.Role != role {
			continue
		}
		if proc, err := procfs.NewProc(process.PID); err == nil {
			status, _ := proc.NewStatus() // it may just have been killed
			peak = max(peak, size(status))
		}
	}
	return peak
}

// besideTable is an agent's peak resident size since the last sample, without its table of blocks, which has a budget of its own.
// Whatever the table takes beyond that budget counts. tables has the largest that each process's has been seen to be since then.
func besideTable(status procfs.ProcStatus, tables map[int]int64) int64 {
	const budget = 512 << 20
	smaps, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", status.PID))
	if err != nil || len(smaps) == 0 { // it has just been killed
		return 0
	}
	// The table is the one mapping that is left out of core dumps.
	var table, resident int64
	for line := range strings.Lines(string(smaps)) {
		_, _ = fmt.Sscanf(line, "Rss: %d kB", &resident) // other lines leave it as it is
		if strings.HasPrefix(line, "VmFlags:") && slices.Contains(strings.Fields(line), "dd") {
			table += resident << 10
		}
	}
	table = min(table, budget)
	largest := max(tables[status.PID], table)
	tables[status.PID] = largest
	// The peak starts afresh, or a table that was full once would hide every later burst of other memory.
	if os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", status.PID), []byte("5"), 0) == nil {
		tables[status.PID] = table
	}
	return max(int64(status.VmHWM)-largest, int64(status.VmRSS)-table)
}
