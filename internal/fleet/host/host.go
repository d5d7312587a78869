// Package host is `mayfly host`, which lends a machine's spare memory to the store in place of Lambda. It runs the
// function as a process for each instance, and passes the gateways' invocations on. Chunks never pass through it.
//
// It guarantees that its instances' sizes and its own stay within its limit, that no instance outlives it, and that
// it obeys only those who know the host secret. Nothing rests on a host: gateways trust it as little as an instance.
//
//	gateways.go   finding the gateways, and staying connected to each
//	instances.go  starting, invoking and ending the instances
//	limit.go      how much memory there is to lend
//	process.go    the instance's own process
//	proof.go      how a host shows that its id is its own
//	protocol.go   the calls
//
// Package platform is the gateway's side.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"mayfly/internal/base/bytesize"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/version"
	"mayfly/internal/protocol"
)

// patrolPeriod is how often the limit and the idle instances are looked at.
const patrolPeriod = 500 * time.Millisecond

// Config is the flags of `mayfly host`.
type Config struct {
	Gateway    []string      `required:"" env:"MAYFLY_HOST_GATEWAY" placeholder:"HOST:PORT" help:"The --host-listen of one gateway or more. The host learns of the others from it."`
	HostSecret string        `required:"" placeholder:"SECRET" help:"Random secret that the gateways ask of hosts. Prefer the environment to this flag."`
	Memory     bytesize.Size `required:"" placeholder:"SIZE" help:"Most memory for the host and its instances together."`
	MemoryFile string        `placeholder:"FILE" help:"While this file exists, the size in it lowers the limit, and the host gives back the rest within a second."`
	KeepFree   bytesize.Size `default:"512MiB" help:"While the machine has less memory available than this, the host ends one instance after another. With 0 it does not look."`
	Name       string        `help:"This host's name in the gateways' logs. The default is the machine's."`
	Zone       string        `help:"Which of the gateways' --zones this machine is in. Without --zones it has no effect."`

	SourceAddress string `help:"Local IP address for all outgoing connections." placeholder:"IP"`
	// InstanceCommand lets the lab put its network card, with its counters and faults, under each instance.
	InstanceCommand []string `hidden:"" sep:"none"`
}

// check finds what is wrong with the flags, and fills in the defaults that must be looked up.
func (c *Config) check() error {
	for _, address := range c.Gateway {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--gateway %q is not HOST:PORT", address)
		}
	}
	if c.Memory <= ownMemory {
		return errors.New("--memory must be more than the 64MiB that the host needs for itself")
	}
	if c.Zone != "" && !protocol.IsZone(c.Zone) {
		return fmt.Errorf("--zone %q is not a name of up to 32 letters, digits and dashes", c.Zone)
	}
	if c.Name == "" {
		c.Name, _ = os.Hostname() // it only labels lines in logs
	}
	if len(c.InstanceCommand) == 0 {
		c.InstanceCommand = []string{os.Args[0], "instance"}
	}
	return nil
}

// Run lends memory until ctx ends, and then gives it all back.
func Run(ctx context.Context, c Config, logger *slog.Logger) error {
	if err := c.check(); err != nil {
		return err
	}
	network, err := Network(c.HostSecret, c.SourceAddress)
	if err != nil {
		return err
	}
	logger = logger.With("host", c.Name)
	logger.Info("starting", "version", version.String(), "memory", c.Memory.String())
	limit := &limit{config: c, available: availableMemory, logger: logger}
	own := newInstances(c, logger)
	defer own.keepWithin(0)
	own.keepWithin(limit.at(time.Now(), 0))
	go newGateways(c.Gateway, network, own, logger).follow(ctx)
	for sleep.For(ctx, patrolPeriod) {
		own.endIdle()
		own.keepWithin(limit.at(time.Now(), own.lent()))
	}
	return nil
}
