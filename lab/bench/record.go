package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/report"
	"mayfly/lab/bench/target"
)

const (
	progressEvery = 5 // ticks
	cleanTimeout  = 2 * time.Minute
)

// recorder watches one target play a scenario.
type recorder struct {
	site     *site
	store    load.Store
	runner   *load.Runner
	progress io.Writer
	began    time.Time
	report.Recording
}

func record(ctx context.Context, site *site, name string, s scenario, progress io.Writer) (report.Recording, error) {
	store, err := site.store(ctx, name)
	if err != nil {
		return report.Recording{}, err
	}
	defer store.Close()
	r := &recorder{site: site, store: store, runner: load.NewRunner(s.planOf(s.stages), store), progress: progress}
	r.Target = name
	if name == subjectName {
		r.InstanceGB = site.instanceGB()
	}
	defer r.clean(ctx)

	fmt.Fprintf(progress, "%s: writing the first objects\n", name)
	if err := r.runner.Stock(ctx); err != nil {
		return r.Recording, fmt.Errorf("writing the first objects: %w", err)
	}
	err = r.play(ctx, s.stages)
	r.Samples = r.runner.Finish()
	return r.Recording, err
}

func (r *recorder) play(ctx context.Context, stages []stage) error {
	r.began = time.Now()
	var watcher sync.WaitGroup
	watching, stop := context.WithCancel(ctx)
	defer watcher.Wait()
	defer stop()
	watcher.Go(func() { r.watch(watching) })

	// The load runs on by itself, so that neither a snapshot nor a fault can make it late.
	edges := make(chan struct{}, len(stages))
	watcher.Go(func() {
		for i := range stages {
			r.runner.Play(watching, i)
			edges <- struct{}{}
		}
	})
	for _, stage := range stages {
		r.Phases, r.Edges = append(r.Phases, stage.Name), append(r.Edges, r.edge(ctx))
		for _, f := range stage.faults {
			victims, err := r.site.inject(ctx, f, stage.Length)
			if err != nil {
				return fmt.Errorf("%s %s: %w", f.Action, f.Role, err)
			}
			fmt.Fprintf(r.progress, "%s: fault: %s, on %d of role %s\n", r.Target, f.Action, victims, f.Role)
		}
		<-edges
	}
	r.Edges = append(r.Edges, r.edge(ctx))
	r.runner.Finish() // before its context ends
	return ctx.Err()
}

func (r *recorder) tick(ctx context.Context) report.Snapshot {
	snapshot := report.Snapshot{Lab: r.site.stats(ctx), At: time.Since(r.began).Seconds()}
	snapshot.Read, snapshot.Written = r.runner.Moved()
	if r.Target == subjectName {
		snapshot.Gateways = r.site.gateways(ctx)
	}
	if nginx, ok := r.store.(*target.Nginx); ok {
		snapshot.Cached = nginx.CacheBytes()
	}
	return snapshot
}

// edge is a tick with the figures that cost too much to take every second.
func (r *recorder) edge(ctx context.Context) report.Snapshot {
	snapshot := r.tick(ctx)
	r.site.addUsage(ctx, &snapshot)
	return snapshot
}

func (r *recorder) watch(ctx context.Context) {
	for ticks := time.Tick(time.Second); ; {
		now := r.tick(ctx)
		r.Ticks = append(r.Ticks, now)
		if n := len(r.Ticks) - 1; n > 0 && n%progressEvery == 0 {
			r.show(r.Ticks[n-progressEvery], now)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (r *recorder) show(then, now report.Snapshot) {
	rate := func(bytes int64) float64 { return float64(bytes) / gb / (now.At - then.At) }
	line := fmt.Sprintf("%s: %4.0f s  read %.2f GB/s  written %.2f GB/s", r.Target, now.At, rate(now.Read-then.Read), rate(now.Written-then.Written))
	if lab := now.Lab; lab != nil {
		line += fmt.Sprintf("  %d instances, %d awake  bucket %.1f GB", lab.Instances.Alive, lab.Instances.Running, float64(lab.Backing.StoredBytes)/gb)
	}
	fmt.Fprintln(r.progress, line)
}

// clean empties the store, also after Ctrl-C, unless its cluster is about to be removed.
func (r *recorder) clean(ctx context.Context) {
	if r.site.own != nil && (r.Target == subjectName || ctx.Err() != nil) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanTimeout)
	defer cancel()
	if err := r.runner.Clean(ctx); err != nil {
		fmt.Fprintf(r.progress, "%s: some objects were left behind: %v\n", r.Target, err)
	}
}
