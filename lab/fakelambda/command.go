// Package fakelambda stands in for AWS Lambda, and means to be no kinder than it.
//
// Callers speak the Invoke API and instances the Runtime API. Each instance is a real process
// that runs one invocation at a time, is stopped between invocations, is billed for its start and from
// each delivery to its response, and is reclaimed, killed or duplicated without warning. No instance outlives its
// scheduler. docs/testing/lab.md lists what is modelled and what is not.
package fakelambda

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/base/bytesize"
	"mayfly/lab/cluster/counters"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/fakelambda/ledger"
	"mayfly/lab/fakelambda/sandbox"
)

// mostCores leaves the machine to the instances. With more, the Go runtime spends the extra
// cores on waking threads and on contending to scan 15,000 idle stacks.
const mostCores = 8

// Command runs the stand-in scheduler.
type Command struct {
	Listen        string `default:"127.0.0.1:9300" help:"Address of the Lambda API."`
	ControlListen string `default:"127.0.0.1:9301" help:"Address of the API for faults and counters."`
	Program       string `help:"The program that every function runs (default: mayfly-sandbox, beside this one)."`
	Ledger        string `help:"Shared counters that outlive this process (default: its own)."`
	Switches      string `hidden:"" help:"Shared memory through which mayfly up sets conditions (default: none are set)."`

	Profile   string  `default:"aws" enum:"aws,brief,rough,bursts" help:"How slow the platform is: brief, aws, rough or bursts."`
	PeakShare float64 `default:"1" help:"The share of the peak that the run stands for. It scales the limit on a zone's functions in the bursts profile."`
	TimeScale float64 `default:"1" help:"Speeds up idle reclaim and random kills and duplicates."`
	Seed      int64   `help:"Seeds the random draws (default: random, logged)."`

	KillRate      *float64 `placeholder:"PERCENT" help:"Percent of instances killed in a platform hour (default: 3.5, or 50 in the rough profile)."`
	DuplicateRate float64  `default:"2" help:"Percent of instances duplicated in a platform hour."`

	Prefix              string        `default:"mayfly-" help:"Functions with this prefix exist from the start; empty for none."`
	InstanceMemory      bytesize.Size `default:"1536MiB" help:"Memory of those functions."`
	ReservedConcurrency int           `default:"1" help:"Their reserved concurrency; -1 for none."`
	Timeout             time.Duration `default:"900s" help:"Their longest invocation."`

	FullSubnet string `placeholder:"ID" help:"A subnet without free addresses. Creating a function in it, or moving one there, is accepted and then fails."`

	AccountConcurrency int `default:"5100" help:"The account's concurrency quota. Invoke takes 10 calls a second per unit."`
	// LimitFunctionRate gains Lambda's limit on each function in the brief profile, which lacks it by definition. Turn it on to see whether a
	// narrow pool falls back to the bucket. With it, the median read of 10 MB took 40 to 41 ms, and without it 40 to 49. See
	// journal/waking-instances.md.
	LimitFunctionRate bool `help:"Hold each function to 10 calls a second per unit of its reserved concurrency, even in the brief profile."`
}

// Run serves until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	defaults, err := c.complete()
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), mostCores))
	book, err := c.claimLedger()
	if err != nil {
		return err
	}
	switches, err := c.openSwitches()
	if err != nil {
		return err
	}
	var listeners [3]net.Listener
	for i, address := range []string{"127.0.0.1:0", c.Listen, c.ControlListen} {
		if listeners[i], err = net.Listen("tcp", address); err != nil {
			return err
		}
		defer listeners[i].Close()
	}
	toRuntime, toLambda, toControl := listeners[0], listeners[1], listeners[2]

	logger := slog.Default().With("role", "scheduler")
	logger.Info("serving", "lambda", toLambda.Addr().String(), "control", toControl.Addr().String(), "profile", c.Profile, "seed", c.Seed)

	group, ctx := errgroup.WithContext(ctx)
	model := newPlatform(c)
	account := newAccount(c, defaults)
	card := sandbox.Settings{LedgerPath: book.Path(), Bandwidth: model.bandwidth()}
	if switches.Zones.Count() > 1 {
		card.SwitchesPath = c.Switches
	}
	if c.Profile == "bursts" {
		card.VPCBandwidth = int64(math.Ceil(vpcBandwidth * c.PeakShare))
	}
	host := newHost(ctx, c.Program, toRuntime.Addr().(*net.TCPAddr), book, card)
	fleet := newFleet(account, model, host, book, switches, logger)
	group.Go(func() error { return serve(ctx, toRuntime, runtimeAPI(host)) })
	group.Go(func() error { return serve(ctx, toLambda, lambdaAPI(account, fleet)) })
	group.Go(func() error { return serve(ctx, toControl, controlAPI(fleet, book)) })
	group.Go(func() error { fleet.patrol(ctx); return nil })
	return group.Wait()
}

// complete checks the flags and fills in those without a fixed default. It returns the
// configuration of the functions that exist from the start.
func (c *Command) complete() (configuration, error) {
	if c.KillRate == nil {
		c.KillRate = new(UsualKillRate(c.Profile))
	}
	switch {
	case c.InstanceMemory < 1<<20:
		return configuration{}, errors.New("--instance-memory must be at least 1MiB")
	case !(c.TimeScale > 0):
		return configuration{}, errors.New("--time-scale must be above 0")
	case c.Profile == "bursts" && !(c.PeakShare > 0):
		return configuration{}, errors.New("--peak-share must be above 0")
	case *c.KillRate < 0 || c.DuplicateRate < 0:
		return configuration{}, errors.New("--kill-rate and --duplicate-rate must not be negative")
	case c.Timeout <= 0 || c.Timeout > longestTimeout:
		return configuration{}, fmt.Errorf("--timeout must be above 0 and at most %v", longestTimeout)
	case c.AccountConcurrency < 1:
		return configuration{}, errors.New("--account-concurrency must be at least 1")
	}
	if c.Seed == 0 {
		c.Seed = rand.Int64()
	}
	if c.Program == "" {
		self, err := os.Executable()
		if err != nil {
			return configuration{}, err
		}
		c.Program = filepath.Join(filepath.Dir(self), "mayfly-sandbox")
	}
	if _, err := exec.LookPath(c.Program); err != nil {
		return configuration{}, fmt.Errorf("--program: %w", err)
	}
	return configuration{memoryMiB: int64(c.InstanceMemory >> 20), timeout: c.Timeout}, nil
}

func (c *Command) claimLedger() (book *ledger.Ledger, err error) {
	if c.Ledger == "" {
		book, err = ledger.New()
	} else {
		book, err = ledger.Open(c.Ledger)
	}
	if err != nil {
		return nil, err
	}
	return book, book.Claim()
}

func (c *Command) openSwitches() (*ledger.Switches, error) {
	if c.Switches == "" {
		return new(ledger.Switches), nil
	}
	return counters.Open[ledger.Switches](c.Switches)
}

func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: labapi.RefuseWebPages(handler)}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
