// Package peak measures Mayfly at a share of Larkspur's peak, against the bare bucket.
//
// On one machine, every gateway and every pipeline's machine is a network namespace behind a link
// of limited speed, and every gateway has cores of its own. Slow motion makes that fit. The same
// load can be played from real machines, and its records merged. docs/testing/benchmarks.md has the method.
package peak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/slowmotion"
)

// The ways in.
const (
	throughAgents = "agents"
	bareBucket    = "bucket"
)

// mostMachines is how many addresses a kind of machine has.
const mostMachines = 250

// Setup is what the traffic is played against.
type Setup struct {
	WayIn    string  `default:"agents" enum:"agents,dns,bucket" help:"agents: one on each machine. dns: each task takes a gateway at random. bucket: play only the bare bucket, afresh."`
	Gateways int     `default:"4" help:"How many gateways."`
	Gbit     float64 `default:"25" help:"Each gateway's link, in Gbit/s each way. It has 8 cores and 16 GB for each 25."`
	Cache    string  `default:"0" help:"Each gateway's cache."`
	// TLS gains a peak with the cost of encryption in it. It is off because that cost would blur the comparison with the stand-in for S3, which
	// has none. Turn it on to size real gateways. journal/encryption-cost.md has the cost; there is no gain to measure.
	TLS   bool    `name:"tls" help:"Encrypt every link, but those to the stand-ins for S3 and Lambda, which cannot."`
	Storm float64 `default:"8" placeholder:"PERCENT" help:"Percentage of the instances to kill, evenly over the duration."`
	// KillGateway gains the tail that a gateway's death causes. It is off so that a run shows steady traffic. Turn it on after a change to agents
	// or ownership. It is no gain in speed; see journal/the-full-peak.md for runs with a death.
	KillGateway bool     `help:"Kill one gateway for good, half way through the duration."`
	GatewayFlag []string `sep:"none" placeholder:"FLAG" help:"A further flag for every gateway. Repeatable."`
	AgentFlag   []string `sep:"none" placeholder:"FLAG" help:"The same for agents."`
	Product     string   `type:"existingdir" placeholder:"DIR" help:"Take the store's programs from another build's folder. It must have the same SLOW."`
}

// Command is `mayfly-lab peak`.
type Command struct {
	traffic.Settings
	Setup
	Cores   string `placeholder:"LIST" help:"The cores to use, such as 0-15 (default: all). The gateways take the last ones."`
	Out     string `default:"results" type:"path" help:"Folder for the records. The bare bucket is played only if its records for this traffic are not there yet."`
	Scratch string `placeholder:"DIR" help:"Where the bucket's bytes are kept during the run (default: the system's folder for temporary files)."`
	Logs    string `type:"path" placeholder:"DIR" help:"Keep the nodes' logs and the gateways' last metrics in this folder."`
	Slowest int    `placeholder:"N" help:"List the N slowest reads of each size class."`
	Inside  bool   `hidden:"" help:"The command has already entered namespaces of its own."`
}

// Run plays the traffic and prints the report. It fails if an operation did.
func (c *Command) Run(ctx context.Context) error {
	if c.Gateways < 1 || max(c.Gateways, c.Machines) > mostMachines {
		return fmt.Errorf("--gateways and --machines must be from 1 to %d", mostMachines)
	}
	cores, err := c.planCores()
	if err != nil {
		return err
	}
	if !c.Inside {
		return enterNamespaces(cores)
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	machines, err := c.buildNetwork(cores)
	if err != nil {
		return err
	}
	stage := stage{Command: c, cores: cores, machines: machines}

	name := fmt.Sprintf("peak-share%v-machines%d-seed%d-%v+%v-slow%d", c.Share, c.Machines, c.Seed, c.Warmup, c.Duration, slowmotion.Factor)
	bucketFile := filepath.Join(c.Out, name+"-bucket.json")
	bucket, err := merge(bucketFile)
	if errors.Is(err, os.ErrNotExist) || c.WayIn == bareBucket {
		bucket, err = stage.record(ctx, Setup{WayIn: bareBucket}, bucketFile)
	}
	if err != nil {
		return err
	}
	if c.WayIn == bareBucket {
		return report(os.Stdout, bucket, bucket, c.Slowest)
	}
	mayfly, err := stage.record(ctx, c.Setup, filepath.Join(c.Out, fmt.Sprintf("%s-%s-%d.json", name, c.WayIn, slowmotion.RealNow().UnixMilli())))
	if err != nil {
		return err
	}
	return report(os.Stdout, mayfly, bucket, c.Slowest)
}

// enterNamespaces starts this command again in the same process, in new network and mount
// namespaces and off the gateways' cores. It returns only if it fails.
func enterNamespaces(cores corePlan) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	enter := []string{unshare, "--net", "--mount"}
	if os.Geteuid() != 0 {
		enter = append(enter, "--map-root-user")
	}
	again := slices.Concat(enter, []string{"taskset", "-c", coreList(cores.others), self}, os.Args[1:], []string{"--inside", "--cores", coreList(cores.all)})
	return syscall.Exec(unshare, again, os.Environ())
}
