// Package control measures a store's control traffic at four times Larkspur's peak: the polls of
// thousands of agents, the upkeep of the instances, and requests for objects too small to matter.
//
// Gateways and catalog members are real processes. One machine has too few process ids for the rest,
// so instances (fleet.go) and agents (agents.go) run their real code, on real sockets, many to a process.
package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/internal/admin"
	"mayfly/internal/base/sleep"
	"mayfly/lab/bench/report"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
)

const (
	// So many fit the 20,000 descriptors of one process.
	instancesPerProcess = 4000
	agentsPerProcess    = 400
	// coresPerGateway is what docs/guide/cost.md pays for.
	coresPerGateway = 8
	warmLimit       = 3 * time.Minute
)

// Command is `mayfly-lab control`.
type Command struct {
	Gateways  int `default:"72" help:"How many gateways."`
	Zones     int `default:"3" help:"How many zones."`
	Instances int `default:"20000" help:"How many instances."`
	Plan
	Product string `type:"existingdir" placeholder:"DIR" help:"Take gateways and members from another build's folder."`
	Scratch string `placeholder:"DIR" help:"Where the cluster keeps its state (default: the system's folder for temporary files)."`
}

// Run prints what each phase cost. It fails if an agent or a request did.
func (c *Command) Run(ctx context.Context) (err error) {
	if c.Agents < 1 || c.Instances < 1 || !(c.Writes > 0) || c.Reads < 0 || min(c.Ramp, c.Idle, c.Load) <= 0 {
		return errors.New("the numbers and times must be above zero")
	}
	dir, err := os.MkdirTemp(c.Scratch, "mayfly-control-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	platforms, err := c.startFleet(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	flags := []string{
		fmt.Sprint("--gateways=", c.Gateways), fmt.Sprint("--zones=", c.Zones), "--cut-by=none", "--gateway-cache=0", "--instance-memory=64MiB",
		fmt.Sprint("--min-instances=", c.Instances), fmt.Sprint("--max-instances=", c.Instances), "--functions-at=" + strings.Join(platforms, ","),
		"--gateway-flag=--memory-limit=16GB",
	}
	if c.Product != "" {
		flags = append(flags, "--product="+c.Product)
	}
	up, err := harness.Start(ctx, dir, flags...)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, up.Stop()) }()
	started := time.Since(began)
	if err := c.awaitFleet(ctx, up); err != nil {
		return err
	}
	fmt.Printf("Slowed %d times. %d gateways in %d zones served after %.0f s, and had %d instances after %.0f.\n",
		slowmotion.Factor, c.Gateways, c.Zones, started.Seconds(), c.Instances, time.Since(began).Seconds())
	if err := c.watch(ctx, up, "No agents", time.Now().Add(c.Idle)); err != nil {
		return err
	}
	return c.playAgents(ctx, up)
}

// child prepares this program to run one of its own commands.
func child(ctx context.Context, name string) *exec.Cmd {
	command := exec.CommandContext(ctx, "/proc/self/exe", name)
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (c *Command) startFleet(ctx context.Context) (urls []string, err error) {
	for left := c.Instances; left > 0; left -= instancesPerProcess {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, err
		}
		urls = append(urls, "http://"+listener.Addr().String())
		socket, err := listener.File()
		if err != nil {
			return nil, err
		}
		command := child(ctx, "control-fleet")
		command.ExtraFiles = []*os.File{socket}
		if err := errors.Join(command.Start(), socket.Close(), listener.Close()); err != nil {
			return nil, err
		}
	}
	return urls, nil
}

func (c *Command) awaitFleet(ctx context.Context, up *harness.Cluster) error {
	for deadline := time.Now().Add(warmLimit); ; {
		status, err := admin.Client{AdminURL: up.Dashboard}.Status(ctx)
		if err == nil && len(status.Fleet.Instances) == c.Instances {
			return nil
		}
		if time.Now().After(deadline) || !sleep.For(ctx, time.Second) {
			return errors.Join(fmt.Errorf("only %d instances came up", len(status.Fleet.Instances)), err)
		}
	}
}

func (c *Command) playAgents(ctx context.Context, up *harness.Cluster) error {
	realStart := slowmotion.RealNow().Add(time.Second)
	outputs := map[*exec.Cmd]*bytes.Buffer{}
	for part, parts := 0, (c.Agents-1)/agentsPerProcess+1; part < parts; part++ {
		orders, err := json.Marshal(job{Plan: c.Plan, Cluster: up.Cluster, Zones: c.Zones, Part: part, Parts: parts, Start: realStart})
		if err != nil {
			return err
		}
		command := child(ctx, "control-agents")
		outputs[command] = &bytes.Buffer{}
		command.Stdin = bytes.NewReader(orders)
		command.Stdout = outputs[command]
		if err := command.Start(); err != nil {
			return err
		}
	}
	start := slowmotion.FromReal(realStart)
	err := errors.Join(
		c.watch(ctx, up, "Agents start", start.Add(c.Ramp)),
		c.watch(ctx, up, "Idle", start.Add(c.Ramp+c.Idle)),
		c.watch(ctx, up, "Writes", start.Add(c.Ramp+c.Idle+readLag)),
		c.watch(ctx, up, "Writes and reads", start.Add(c.Ramp+c.Idle+readLag+c.Load)),
	)
	var all outcome
	for command, output := range outputs {
		var part outcome
		err = errors.Join(err, command.Wait(), json.Unmarshal(output.Bytes(), &part))
		all.add(part)
	}
	for _, kind := range []string{agentStart, write, read} {
		waits := report.WaitsOf(all.Waits[kind])
		fmt.Printf("%s: %d, with a median of %.0f ms, a p99 of %.0f and at most %.0f.\n", kind, waits.Count, waits.P50, waits.P99, waits.Max)
	}
	if all.Failures > 0 {
		err = errors.Join(err, fmt.Errorf("%d failed, such as: %s", all.Failures, all.Failure))
	}
	return err
}

// watch prints what gateways and members use from now until a time.
func (c *Command) watch(ctx context.Context, up *harness.Cluster, phase string, until time.Time) error {
	processes, err := up.API.Processes(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	before, beforeErr := measure(processes)
	sleep.For(ctx, time.Until(until))
	seconds := time.Since(began).Seconds()
	after, afterErr := measure(processes)
	cores := func(role labapi.Role) float64 { return (after[role].seconds - before[role].seconds) / seconds }
	fmt.Printf("%s: gateways use %.1f cores (%.1f %% of theirs), and at most %d descriptors and %d MB; members use %.1f cores.\n", phase,
		cores(labapi.RoleGateway), 100*cores(labapi.RoleGateway)/float64(coresPerGateway*c.Gateways),
		after[labapi.RoleGateway].descriptors, after[labapi.RoleGateway].memory/1e6, cores(labapi.RoleCatalog))
	return errors.Join(beforeErr, afterErr, ctx.Err())
}

// use is the real processor time of all of a role's processes, and the most descriptors and memory of any.
type use struct {
	seconds             float64
	descriptors, memory int
}

func measure(processes []labapi.Process) (map[labapi.Role]use, error) {
	uses := map[labapi.Role]use{}
	for _, p := range processes {
		process, err := procfs.NewProc(p.PID)
		if err != nil {
			return uses, fmt.Errorf("%s has ended: %w", p.Name, err)
		}
		stat, statErr := process.Stat()
		descriptors, countErr := process.FileDescriptorsLen()
		if err := errors.Join(statErr, countErr); err != nil {
			return uses, err
		}
		u := uses[p.Role]
		uses[p.Role] = use{u.seconds + stat.CPUTime(), max(u.descriptors, descriptors), max(u.memory, stat.ResidentMemory())}
	}
	return uses, nil
}
