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
	// loadStartup is how long the load generators get to start and to create the bucket.
	loadStartup = 1500 * time.Millisecond
	loadPort    = 9900
)

// stage is the network of one command, on which clusters are started and measured one at a time.
type stage struct {
	*Command
	cores    corePlan
	machines cluster.Machines
}

// record starts a cluster, plays the traffic against it, and saves the result in file.
func (s stage) record(ctx context.Context, setup Setup, file string) (r result, err error) {
	dir, err := os.MkdirTemp(s.Scratch, "mayfly-peak-")
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, s.keepLogs(dir, setup), os.RemoveAll(dir)) }()
	flags, err := s.upFlags(setup, dir)
	if err != nil {
		return r, err
	}
	fmt.Fprintf(os.Stderr, "%s: starting\n", setup.WayIn)
	up, err := harness.Start(ctx, dir, flags...)
	if err != nil {
		return r, err
	}
	defer func() { err = errors.Join(err, up.Stop()) }()
	if r, err = s.play(ctx, setup, up); err != nil {
		return r, err
	}
	fmt.Fprintf(os.Stderr, "%s: the records are in %s\n", setup.WayIn, file)
	return r, r.save(file)
}

func (s stage) keepLogs(dir string, setup Setup) error {
	if s.Logs == "" {
		return nil
	}
	to := filepath.Join(s.Logs, fmt.Sprintf("%s-%s", setup.WayIn, filepath.Base(dir)))
	fmt.Fprintf(os.Stderr, "%s: the logs are in %s\n", setup.WayIn, to)
	return os.CopyFS(to, os.DirFS(filepath.Join(dir, "logs")))
}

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
	if setup.WayIn == bareBucket {
		return append(flags, "--gateways=1", "--max-instances=0"), nil // the least that a cluster can have; it stays idle
	}
	flags = append(flags,
		fmt.Sprint("--gateways=", setup.Gateways), "--gateway-cache="+setup.Cache,
		fmt.Sprint("--min-instances=", s.scaled(peakInstances)), fmt.Sprint("--max-instances=", s.scaled(peakInstances)),
		fmt.Sprint("--tls=", setup.TLS), fmt.Sprint("--https=", setup.TLS),
		fmt.Sprint("--scheduler-flag=--account-concurrency=", s.scaled(peakConcurrency)),
		fmt.Sprint("--gateway-flag=--recovery-reads=", s.scaled(peakRecoveryReads)),
		fmt.Sprint("--gateway-flag=--network-gbit=", setup.Gbit),
		fmt.Sprintf("--gateway-flag=--memory-limit=%.0fGB", setup.Gbit*gatewayGBPerGbit),
		"--gateway-flag=--scratch-dir="+dir)
	if setup.WayIn == throughAgents {
		flags = append(flags, fmt.Sprint("--agents=", s.Machines))
	}
	if setup.Product != "" {
		flags = append(flags, "--product="+setup.Product)
	}
	for _, flag := range setup.GatewayFlag {
		flags = append(flags, "--gateway-flag="+flag)
	}
	for _, flag := range setup.AgentFlag {
		flags = append(flags, "--agent-flag="+flag)
	}
	return flags, nil
}

// play runs the load generators, the faults and the watcher side by side.
func (s stage) play(ctx context.Context, setup Setup, up *harness.Cluster) (result, error) {
	realStart := slowmotion.RealNow().Add(loadStartup*slowmotion.Factor + time.Second).Truncate(time.Second)
	start := slowmotion.FromReal(realStart)
	tasks, ctx := errgroup.WithContext(ctx)
	files := make([]string, s.Machines)
	for i := range files {
		files[i] = filepath.Join(up.Dir, fmt.Sprintf("records-%d.json", i))
		tasks.Go(func() error { return s.runLoad(ctx, setup, up.Cluster, i, realStart, files[i]) })
	}
	if victims := s.scaled(peakInstances * setup.Storm / 100); victims > 0 {
		storm := labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: victims, OverS: s.Duration.Seconds()}
		tasks.Go(func() error { return injectAt(ctx, start.Add(s.Warmup), up.API, storm) })
	}
	if setup.KillGateway {
		death := labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill}
		tasks.Go(func() error { return injectAt(ctx, start.Add(s.Warmup+s.Duration/2), up.API, death) })
	}
	var used usage
	tasks.Go(func() (err error) {
		used, err = s.watch(ctx, setup, up, start)
		return err
	})
	if err := tasks.Wait(); err != nil {
		return result{}, err
	}
	r, err := merge(files...)
	r.Setup = &setup
	r.Usage = &used
	return r, err
}

func (s stage) runLoad(ctx context.Context, setup Setup, up labapi.Cluster, machine int, realStart time.Time, file string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	peers := make([]string, s.Machines)
	for i := range peers {
		peers[i] = fmt.Sprintf("%v:%d", s.machines[machineName(i)].Address, loadPort)
	}
	service := labapi.Backing{Endpoint: strings.Join(up.S3, ","), AccessKey: up.AccessKey, SecretKey: up.SecretKey}
	switch setup.WayIn {
	case throughAgents:
		service.Endpoint = up.Agents[machine]
	case bareBucket:
		service = up.Backing
	}
	argv := slices.Concat(s.machines[machineName(machine)].Enter, []string{
		self, "peak-load", fmt.Sprint("--share=", s.Share), fmt.Sprint("--machines=", s.Machines), fmt.Sprint("--seed=", s.Seed),
		fmt.Sprint("--warmup=", s.Warmup), fmt.Sprint("--duration=", s.Duration), fmt.Sprint("--machine=", machine),
		"--peers=" + strings.Join(peers, ","), fmt.Sprint("--start=", realStart.Unix()), "--out=" + file,
		"--endpoint=" + service.Endpoint, "--region=" + up.Region, "--ca=" + up.CA,
	})
	load := exec.CommandContext(ctx, argv[0], argv[1:]...)
	load.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+service.AccessKey, "AWS_SECRET_ACCESS_KEY="+service.SecretKey)
	load.Stderr = os.Stderr
	load.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := load.Run(); err != nil {
		return fmt.Errorf("the load of machine %d: %w", machine, err)
	}
	return nil
}

func injectAt(ctx context.Context, when time.Time, api labapi.Client, fault labapi.Fault) error {
	if err := sleepUntil(ctx, when); err != nil {
		return err
	}
	_, err := api.Inject(ctx, fault)
	return err
}

func sleepUntil(ctx context.Context, when time.Time) error {
	select {
	case <-time.After(time.Until(when)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
