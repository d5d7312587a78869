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
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/slowmotion"
)

// The ways in.
const (
	throughAgents = "agents"
	throughDNS    = "dns"
	bareBucket    = "bucket"
)

// mostMachines is how many agents a lab cluster can have.
const mostMachines = 400

// A pool leaves out up to mostLeftOut seeds in which a hypervisor withheld more than this share of the cores.
const mostWithheld, mostLeftOut = 0.03, 2

const linkedBucket = "linked"

// sentAtThePeak is about how many bytes a second leave the gateways at the whole peak. A written byte goes to the bucket,
// with four tenths of parity to instances, and to its home if that is another gateway.
// Agents get half of what they read from each other. See journal/overload.md.
func (s Setup) sentAtThePeak() float64 {
	read := float64(traffic.ReadRate)
	if s.WayIn != throughDNS {
		read /= 2
	}
	toHomes := 1 - 1/float64(s.Gateways)
	return read + (2.4+toHomes)*traffic.WriteRate
}

// Setup is what the traffic is played against.
type Setup struct {
	WayIn    string  `default:"agents" enum:"agents,dns,bucket" help:"agents: one on each machine. dns: each task takes a gateway at random. bucket: play only the bare bucket, afresh."`
	Gateways int     `default:"5" help:"How many gateways."`
	Gbit     float64 `default:"25" help:"Each gateway's link, in Gbit/s each way. It has 8 cores and 16 GB for each 25."`
	Cache    string  `default:"0" help:"Each gateway's cache."`
	// TLS gains a peak with the cost of encryption in it. It is off because that cost would blur the comparison with the stand-in for S3, which
	// has none. Turn it on to size real gateways. journal/encryption-cost.md has the cost; there is no gain to measure.
	TLS         bool     `name:"tls" help:"Encrypt every link, but those to the stand-ins for S3 and Lambda, which cannot."`
	Storm       float64  `default:"8" placeholder:"PERCENT" help:"Percentage of the instances to kill, evenly over the duration."`
	Zones       int      `default:"1" help:"Deal gateways, members, machines and functions over so many zones. Bytes that cross are on the bill."`
	Fault       string   `default:"none" enum:"none,gateway-death,gateway-drain,gateway-pause,leader-pause,zone-kill,zone-cut,slow-gateway,slow-leader,slow-invocations" help:"gateway-death: one dies for good, half way through the duration. gateway-drain: one drains then, as on a spot notice. gateway-pause, leader-pause: it is paused for 3 s from then on. zone-kill, zone-cut: the leader's zone is lost then, and a tenth of the other agents. slow-gateway, slow-leader: it runs for a tenth of the time. slow-invocations: each takes 800 ms more. The slow faults begin with the load, and make the warm-up 10 s at least."`
	Overload    float64  `placeholder:"TIMES" help:"Set --share so that the traffic needs so many times the gateways' links. SlowDown is then counted, and is no failure. Try it with --gateways 2."`
	UpFlag      []string `sep:"none" placeholder:"FLAG" help:"A further flag for mayfly up, such as --witnessed. Repeatable."`
	GatewayFlag []string `sep:"none" placeholder:"FLAG" help:"A further flag for every gateway. Repeatable."`
	AgentFlag   []string `sep:"none" placeholder:"FLAG" help:"The same for agents."`
	Product     string   `type:"existingdir" placeholder:"DIR" help:"Take gateways, members, agents and the function from another build's folder. It must have the same SLOW."`
}

// Command is `mayfly-lab peak`.
type Command struct {
	traffic.Settings
	Setup
	Reads    int    `default:"1000" help:"Play one seed after another, from --seed on, until each p99 of small reads rests on so many. With 0, play one seed."`
	Cores    string `placeholder:"LIST" help:"The cores to use, such as 0-15 (default: all). The gateways take the last ones."`
	Out      string `default:"results" type:"path" help:"Folder for the records. The bare bucket is played only if its records for this traffic are not there yet."`
	Scratch  string `placeholder:"DIR" help:"Where the bucket's bytes are kept during the run (default: the system's folder for temporary files)."`
	Logs     string `type:"path" placeholder:"DIR" help:"Keep the nodes' logs and the gateways' last metrics in this folder."`
	Slowest  int    `placeholder:"N" help:"List the N slowest reads of each size class. Also have the nodes log what they waited for."`
	NoBucket bool   `help:"Do not play the bare bucket. Gains are then known only if its records are there."`
	Inside   bool   `hidden:"" help:"The command has already entered namespaces of its own."`
}

// Run plays the traffic and prints the report. It fails if an operation did.
func (c *Command) Run(ctx context.Context) error {
	if err := c.settle(); err != nil {
		return err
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
	return stage{Command: c, cores: cores, machines: machines}.playSeeds(ctx)
}

// playSeeds plays one seed after another until there are enough reads, and prints the report.
func (s stage) playSeeds(ctx context.Context) error {
	var runs, buckets pool
	var leftOut []string
	for ; ; s.Seed++ {
		run, bucket, err := s.playSeed(ctx)
		if err != nil {
			return err
		}
		if s.Reads > 0 && len(leftOut) < mostLeftOut && isSpoiled(run, bucket) {
			leftOut = append(leftOut, fmt.Sprintf("Left out: seed %d, with %.0f%% withheld.\n", s.Seed, 100*max(run.withheld(), bucket.withheld())))
			continue
		}
		runs = append(runs, run)
		buckets = append(buckets, bucket)
		if s.Crowd || runs.fewestSmallReads() >= s.Reads || (pool{run}).fewestSmallReads() == 0 {
			err := printReport(os.Stdout, runs, buckets, s.Slowest)
			fmt.Print(strings.Join(leftOut, ""))
			return err
		}
	}
}

// isSpoiled reports whether a seed measured the hypervisor and not the store. One such seed would set
// every p99 of a pool. The waits have no say in this, and a seed in which something failed is always kept.
func isSpoiled(run, bucket result) bool {
	return max(run.withheld(), bucket.withheld()) > mostWithheld && (pool{run, bucket}).failures(true) == 0
}

// settle checks the flags, and applies those that set others.
func (c *Command) settle() error {
	switch {
	case c.Gateways < 1 || max(c.Gateways, c.Machines) > mostMachines:
		return fmt.Errorf("--gateways and --machines must be from 1 to %d", mostMachines)
	case !(c.Gbit > 0) || !(c.Overload >= 0):
		return errors.New("--gbit must be above 0, and --overload must not be negative")
	case c.NoBucket && c.WayIn == bareBucket:
		return errors.New("--no-bucket and --way-in bucket leave nothing to play")
	case c.Crowd && (c.Fault != noFault || c.Overload > 0):
		return errors.New("--crowd goes with no --fault and no --overload")
	case (c.Fault == slowLeader || c.losesZone()) && c.TLS:
		return fmt.Errorf("--fault %s cannot find the leader under --tls", c.Fault)
	case c.losesZone() && (c.Zones < 3 || c.WayIn != throughAgents):
		return fmt.Errorf("--fault %s needs agents, and --zones 3 or more", c.Fault)
	}
	if c.Crowd {
		c.Storm = 0
	}
	if c.isSlowed() {
		c.Warmup = max(c.Warmup, timeToAdapt)
	}
	if c.Overload > 0 {
		share := c.Overload * float64(c.Gateways) * c.Gbit * 1e9 / 8 / c.sentAtThePeak()
		c.Share = math.Round(share*1e4) / 1e4
	}
	return nil
}

// playSeed plays the current seed. It plays the bare bucket too, unless an earlier run has left good records of it.
func (s stage) playSeed(ctx context.Context) (run, bucket result, err error) {
	name := fmt.Sprintf("peak-share%v-machines%d-seed%d-%v+%v-slow%d", s.Share, s.Machines, s.Seed, s.Warmup, s.Duration, slowmotion.Factor)
	if s.Crowd {
		name = fmt.Sprintf("crowd-machines%d-slow%d", s.Machines, slowmotion.Factor)
	}
	bucketFile := filepath.Join(s.Out, name+"-bucket.json")
	bucket, err = readResult(bucketFile)
	switch absent := errors.Is(err, os.ErrNotExist); {
	case s.NoBucket && absent:
		err = nil
	case !s.NoBucket && (absent || s.WayIn == bareBucket || bucket.withheld() > mostWithheld):
		bucket, err = s.record(ctx, forTheBucket(s.Settings), Setup{WayIn: bareBucket, Fault: noFault}, bucketFile)
	}
	if err != nil || s.WayIn == bareBucket {
		return bucket, bucket, err
	}
	run, err = s.record(ctx, s.Settings, s.Setup, filepath.Join(s.Out, fmt.Sprintf("%s-%s-%d.json", name, s.WayIn, slowmotion.RealNow().UnixMilli())))
	return run, bucket, err
}

// forTheBucket leaves out the ages, which mean nothing to the bare bucket. So one run of it serves for any --old and --cases.
func forTheBucket(settings traffic.Settings) traffic.Settings {
	settings.Old = 0
	settings.Cases = ""
	return settings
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
