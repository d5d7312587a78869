package peak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/bytesize"
	"mayfly/lab/bench/host"
	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/cluster"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
)

// Larkspur's deployment at the full peak, as docs/guide/deploy.md and docs/guide/scaling.md advise.
const (
	peakInstances     = 5000
	peakConcurrency   = 7500
	peakRecoveryReads = 3000
	gatewayGBPerGbit  = 16.0 / 25
)

const (
	// The load generators get so much real time to start, and so much slowed time to create the bucket.
	loadStartup, bucketCreation = 4 * time.Second, 750 * time.Millisecond
	loadPort                    = 9900
	gatewayScratch              = "gateway-scratch"
)

// stage is the network of one command, on which clusters are started and measured one at a time.
type stage struct {
	*Command
	cores    corePlan
	machines cluster.Machines
}

// trial is one cluster on the stage, and the traffic that is played against it.
type trial struct {
	stage   stage
	traffic traffic.Settings
	setup   Setup
	up      *harness.Cluster
}

// record starts a cluster, plays the traffic against it, and saves the result in file.
func (s stage) record(ctx context.Context, settings traffic.Settings, setup Setup, file string) (r result, err error) {
	dir, err := os.MkdirTemp(s.Scratch, "mayfly-peak-")
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, s.keepLogs(dir, setup), os.RemoveAll(dir)) }()
	flags, err := s.upFlags(setup, dir)
	if err != nil {
		return r, err
	}
	t := trial{stage: s, traffic: settings, setup: setup}
	t.say("starting")
	if err := host.TouchMemory(t.memoryGB()); err != nil {
		return r, err
	}
	if err := os.Mkdir(filepath.Join(dir, gatewayScratch), 0o700); err != nil {
		return r, err
	}
	if t.up, err = harness.Start(ctx, dir, flags...); err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, t.up.Stop()) }()
	if settings.NeedsStock() {
		if err := t.stockOldFiles(ctx); err != nil {
			return r, fmt.Errorf("making the old files: %w", err)
		}
	}
	t.say("playing")
	if r, err = t.play(ctx); err != nil {
		return r, err
	}
	t.say("the records are in %s", file)
	return r, r.save(file)
}

// memoryGB is about how much of the host's memory the trial will use. Each byte that is written
// ends up in the bucket or the page cache, and for a while in gateways and instances too.
func (t trial) memoryGB() float64 {
	written := t.traffic.Share * traffic.WriteRate / 1e9 * t.traffic.End().Seconds() * (1 + t.traffic.Old/100)
	if t.traffic.Crowd {
		written = 1
	}
	if t.setup.WayIn == bareBucket {
		return written
	}
	const copies, gatewayGB, agentGB = 2.3, 1, 0.1
	var cache bytesize.Size
	_ = cache.UnmarshalText([]byte(t.setup.Cache)) // the gateways will say what is wrong with it
	inOtherZones := 1.4 * float64(t.setup.Zones-1)
	return (copies+inOtherZones)*written + float64(t.setup.Gateways)*(gatewayGB+float64(cache)/1e9) + agentGB*float64(t.traffic.Machines)
}

// say shows progress, with the real time.
func (t trial) say(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, "%s %s, seed %d: %s\n", slowmotion.RealNow().Format(time.TimeOnly), t.setup.WayIn, t.traffic.Seed, fmt.Sprintf(format, arguments...))
}

func (s stage) keepLogs(dir string, setup Setup) error {
	if s.Logs == "" {
		return nil
	}
	to := filepath.Join(s.Logs, fmt.Sprintf("%s-%s", setup.WayIn, filepath.Base(dir)))
	fmt.Fprintf(os.Stderr, "%s: the logs are in %s\n", setup.WayIn, to)
	return os.CopyFS(to, os.DirFS(filepath.Join(dir, "logs")))
}

func (s stage) explains(setup Setup) bool { return s.Slowest > 0 && setup.WayIn != bareBucket }

// scaled returns this run's share of something that the full peak has so many of.
func (s stage) scaled(atPeak float64) int { return int(math.Round(atPeak * s.Share)) }

func (s stage) upFlags(setup Setup, dir string) ([]string, error) {
	machines, err := json.Marshal(s.machines)
	if err != nil {
		return nil, err
	}
	flags := []string{
		"--machines=" + string(machines), "--cut-by=none", fmt.Sprint("--seed=", s.Seed),
		// The network is private to this run.
		"--catalog-flag=--allow-plain-links", "--gateway-flag=--allow-plain-links", "--gateway-flag=--admin-password=mayfly-lab-peak",
	}
	if s.Crowd {
		flags = append(flags, "--linked-bucket="+linkedBucket)
	}
	if setup.WayIn == bareBucket {
		return append(flags, "--gateways=1", "--max-instances=0"), nil // the least that a cluster can have; it stays idle
	}
	flags = append(flags,
		fmt.Sprint("--gateways=", setup.Gateways), "--gateway-cache="+setup.Cache,
		fmt.Sprint("--min-instances=", s.scaled(peakInstances)), fmt.Sprint("--max-instances=", s.scaled(peakInstances)),
		fmt.Sprint("--tls=", setup.TLS), fmt.Sprint("--https=", setup.TLS),
		fmt.Sprint("--scheduler-flag=--account-concurrency=", s.scaled(peakConcurrency)),
		fmt.Sprint("--scheduler-flag=--peak-share=", s.Share),
		fmt.Sprint("--gateway-flag=--recovery-reads=", s.scaled(peakRecoveryReads)),
		fmt.Sprint("--gateway-flag=--network-gbit=", setup.Gbit),
		fmt.Sprintf("--gateway-flag=--memory-limit=%.0fGB", setup.Gbit*gatewayGBPerGbit),
		"--gateway-flag=--scratch-dir="+filepath.Join(dir, gatewayScratch))
	if setup.WayIn == throughAgents {
		flags = append(flags, fmt.Sprint("--agents=", s.Machines))
	}
	if s.explains(setup) {
		for _, flag := range explainingFlags() {
			flags = append(flags, "--gateway-flag="+flag, "--agent-flag="+flag)
		}
	}
	flags = append(flags, fmt.Sprint("--zones=", setup.Zones))
	if setup.Product != "" {
		flags = append(flags, "--product="+setup.Product)
	}
	for _, flag := range setup.GatewayFlag {
		flags = append(flags, "--gateway-flag="+flag)
	}
	for _, flag := range setup.AgentFlag {
		flags = append(flags, "--agent-flag="+flag)
	}
	return append(flags, setup.UpFlag...), nil
}

// nextStart returns a time on the real clock by which the load generators will be ready.
func nextStart() time.Time {
	return slowmotion.RealNow().Add(loadStartup + bucketCreation*slowmotion.Factor).Truncate(time.Second)
}

// play runs the load generators, the faults and the watcher side by side.
func (t trial) play(ctx context.Context) (result, error) {
	earlierDrops, err := t.dropsAtPipelines()
	if err != nil {
		return result{}, err
	}
	realStart := nextStart()
	start := slowmotion.FromReal(realStart)
	tasks, ctx := errgroup.WithContext(ctx)
	recordsOf := func(machine int) string { return filepath.Join(t.up.Dir, fmt.Sprintf("records-%d.json", machine)) }
	loadEnded := make(chan struct{})
	tasks.Go(func() error {
		defer close(loadEnded)
		return t.runLoads(ctx, realStart, func(machine int) string { return "--out=" + recordsOf(machine) })
	})
	tasks.Go(func() error { return t.storm(ctx, start) })
	var lost []int
	tasks.Go(func() (err error) {
		if !t.setup.losesZone() {
			return t.injectFault(ctx, start)
		}
		lost, err = t.loseZone(ctx, start.Add(timeOfDeath(t.traffic)))
		return err
	})
	var used *usage
	var timeline []look
	tasks.Go(func() (err error) {
		if t.traffic.Crowd {
			timeline, err = t.follow(ctx, start, loadEnded)
		} else {
			used, err = t.watch(ctx, start)
		}
		return err
	})
	var full []time.Duration
	tasks.Go(func() (err error) {
		if !t.traffic.Crowd {
			full, err = t.watchFullness(ctx, start)
		}
		return err
	})
	if err := tasks.Wait(); err != nil {
		return result{}, err
	}
	files := make([]string, t.traffic.Machines)
	for i := range files {
		files[i] = recordsOf(i)
	}
	runs, err := readPool(files)
	if err != nil {
		return result{}, err
	}
	r := runs[0]
	r.forgetLost(lost)
	r.Setup = &t.setup
	r.Usage = used
	r.markFullHost(full)
	r.Timeline = t.moments(timeline)
	if t.stage.explains(t.setup) {
		r.Start = start
		if err := r.explain(func(node string) string { return filepath.Join(t.up.Dir, "logs", node+".log") }); err != nil {
			return r, err
		}
	}
	drops, err := t.dropsAtPipelines()
	r.Drops = drops - earlierDrops
	return r, err
}

// runLoads runs peak-load on every machine, with the flag that job returns for it.
func (t trial) runLoads(ctx context.Context, realStart time.Time, job func(machine int) string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	s := t.traffic
	peers := make([]string, s.Machines)
	for i := range peers {
		peers[i] = fmt.Sprintf("%v:%d", t.stage.machines[machineName(i)].Address, loadPort)
	}
	common := []string{
		self, "peak-load", fmt.Sprint("--share=", s.Share), fmt.Sprint("--machines=", s.Machines), fmt.Sprint("--seed=", s.Seed),
		fmt.Sprint("--warmup=", s.Warmup), fmt.Sprint("--duration=", s.Duration), fmt.Sprint("--old=", s.Old), fmt.Sprint("--crowd=", s.Crowd),
		fmt.Sprint("--keep=", s.Keep), "--cases=" + s.Cases, "--peers=" + strings.Join(peers, ","), fmt.Sprint("--start=", realStart.Unix()), "--region=" + t.up.Region, "--ca=" + t.up.CA,
	}
	loads, ctx := errgroup.WithContext(ctx)
	for machine := range s.Machines {
		service := t.serviceOf(machine)
		own := []string{fmt.Sprint("--machine=", machine), "--endpoint=" + service.Endpoint, job(machine)}
		argv := slices.Concat(t.stage.machines[machineName(machine)].Enter, common, own)
		load := exec.CommandContext(ctx, argv[0], argv[1:]...)
		load.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+service.AccessKey, "AWS_SECRET_ACCESS_KEY="+service.SecretKey)
		load.Stderr = os.Stderr
		load.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		loads.Go(func() error {
			if err := load.Run(); err != nil {
				return fmt.Errorf("the load of machine %d: %w", machine, err)
			}
			return nil
		})
	}
	return loads.Wait()
}

// serviceOf returns where a machine's tasks send their requests.
func (t trial) serviceOf(machine int) labapi.Backing {
	service := labapi.Backing{Endpoint: strings.Join(t.up.S3, ","), AccessKey: t.up.AccessKey, SecretKey: t.up.SecretKey}
	switch t.setup.WayIn {
	case throughAgents:
		service.Endpoint = t.up.Agents[machine]
	case bareBucket:
		service = t.up.Backing
	}
	return service
}

func sleepUntil(ctx context.Context, when time.Time) error {
	select {
	case <-time.After(time.Until(when)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
