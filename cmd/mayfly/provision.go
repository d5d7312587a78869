package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/lambda"

	"mayfly/internal/fleet/provision"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/gateway"
)

type provisionCommand struct {
	gateway.FunctionFlags
	Zip            string            `help:"The function's zip, from make dist." placeholder:"FILE"`
	Role           string            `help:"Execution role of the functions. It needs no access to the bucket." placeholder:"ARN"`
	Subnets        []string          `and:"vpc" help:"Subnets from which instances can reach the gateways and the bucket. With --zones, one for each zone, in the same order." placeholder:"ID"`
	SecurityGroups []string          `and:"vpc" help:"Security groups of the instances." placeholder:"ID"`
	Tags           map[string]string `mapsep:"," help:"Further tags for every function, such as a cost centre." placeholder:"KEY=VALUE,..."`
	// Delete removes the functions that a smaller fleet no longer needs. It is off so that a slip in --max-instances deletes nothing. Turn it on
	// after shrinking the fleet, or to remove a deployment. Nothing was measured. See journal/their-account.md.
	Delete bool    `env:"-" help:"Create nothing, and delete this fleet's functions that --max-instances and --zones do not call for. With 0 instances, that is all of them."`
	Region string  `default:"us-east-1" help:"AWS region."`
	Rate   float64 `default:"12" help:"Calls a second. Lambda allows 15 for the whole account."`
	outputFlags
}

func (*provisionCommand) Help() string {
	return `Makes one function for each instance, with a reserved concurrency of 1. It changes only what differs, so it is safe to interrupt and repeat. It succeeds once Lambda says that all can run, and makes anew those that Lambda has failed.

It tags each function mayfly:fleet=PREFIX. With --delete it deletes only functions that have that tag, and needs neither --zip nor --role.

Example:

  mayfly provision --max-instances 5000 --zip dist/linux-amd64/mayfly-function.zip \
    --role arn:aws:iam::123456789012:role/mayfly-function --security-groups sg-1 \
    --zones us-east-1a,us-east-1b,us-east-1c --subnets subnet-a,subnet-b,subnet-c`
}

func (c *provisionCommand) Run(ctx context.Context, out io.Writer) error {
	if c.Rate <= 0 {
		return errors.New("--rate must be above zero")
	}
	if err := c.CheckZones(); err != nil {
		return err
	}
	clients, err := c.LambdaClients(ctx, c.Region, nil)
	if err != nil {
		return err
	}
	if c.Delete {
		return c.delete(ctx, clients, out)
	}
	return c.apply(ctx, clients, out)
}

func (c *provisionCommand) apply(ctx context.Context, clients []*lambda.Client, out io.Writer) error {
	if c.MaxInstances < 1 || c.Zip == "" || c.Role == "" {
		return errors.New("give --zip, --role, and a --max-instances above zero")
	}
	if len(c.Zones) > 0 && len(c.Subnets) > 0 && len(c.Subnets) != len(c.Zones) {
		return fmt.Errorf("give one of --subnets for each of --zones, in the same order: there are %d and %d", len(c.Subnets), len(c.Zones))
	}
	spec, err := c.spec()
	if err != nil {
		return err
	}
	t := provisionTally{total: c.MaxInstances, outcomes: map[provision.Outcome]int{}, line: newProgressLine()}
	fleet := c.Fleet()
	for zone := range fleet.ZoneCount() {
		if len(c.Zones) > 0 && len(c.Subnets) > 0 {
			spec.Subnets = []string{c.Subnets[slices.Index(c.Zones, fleet.ZoneName(zone))]}
		}
		for i, names := range c.names(fleet.SlotsOf(zone), len(clients)) {
			if err := provision.New(clients[i], spec, c.Rate).Apply(ctx, names, t.count); err != nil {
				return t.stopped(err)
			}
		}
	}
	t.line.end()
	return c.print(out, t.outcomes, func(w io.Writer) {
		fmt.Fprintf(w, "%d functions created, %d updated, %d unchanged\n", t.outcomes[provision.Created], t.outcomes[provision.Updated], t.outcomes[provision.Unchanged])
	})
}

func (c *provisionCommand) delete(ctx context.Context, clients []*lambda.Client, out io.Writer) error {
	if c.MaxInstances < 0 {
		return errors.New("--max-instances must not be negative")
	}
	t := provisionTally{outcomes: map[provision.Outcome]int{}, line: newProgressLine()}
	surplus := map[*provision.Provisioner][]string{}
	for i, keep := range c.names(c.Fleet().Slots(), len(clients)) {
		p := provision.New(clients[i], provision.Spec{Prefix: c.FunctionPrefix}, c.Rate)
		names, err := p.Surplus(ctx, keep)
		if err != nil {
			return fmt.Errorf("nothing was deleted: %w", err)
		}
		surplus[p] = names
		t.total += len(names)
	}
	for p, names := range surplus {
		if err := p.Delete(ctx, names, t.count); err != nil {
			return t.stopped(err)
		}
	}
	t.line.end()
	return c.print(out, t.outcomes, func(w io.Writer) {
		fmt.Fprintf(w, "%d functions deleted; %d more have the prefix but not this fleet's tag, and were left\n", t.outcomes[provision.Deleted], t.outcomes[provision.Foreign])
	})
}

// names deals the slots' functions over the endpoints, as link.Lambda deals its invocations.
func (c *provisionCommand) names(slots []wire.Slot, endpoints int) [][]string {
	names := make([][]string, endpoints)
	for _, slot := range slots {
		i := int(slot) % endpoints
		names[i] = append(names[i], c.Fleet().Function(c.FunctionPrefix, slot))
	}
	return names
}

func (c *provisionCommand) spec() (spec provision.Spec, err error) {
	spec = provision.Spec{
		Prefix: c.FunctionPrefix, Tags: c.Tags,
		Role: c.Role, MemoryMiB: int32(c.InstanceMemory >> 20), Subnets: c.Subnets, SecurityGroups: c.SecurityGroups,
	}
	spec.Zip, err = os.ReadFile(c.Zip)
	if err != nil {
		return spec, err
	}
	spec.Architecture, err = provision.ArchitectureOf(spec.Zip)
	if err != nil {
		return spec, fmt.Errorf("%s: %w", c.Zip, err)
	}
	return spec, nil
}

type provisionTally struct {
	mu          sync.Mutex
	done, total int
	outcomes    map[provision.Outcome]int
	line        *progressLine
}

func (t *provisionTally) count(outcome provision.Outcome) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.done++
	t.outcomes[outcome]++
	t.line.show("%d of %d functions", t.done, t.total)
}

// stopped ends the line of progress, and adds to err how far the work got.
func (t *provisionTally) stopped(err error) error {
	t.line.end()
	return fmt.Errorf("stopped after %d of %d functions: %w", t.done, t.total, err)
}
