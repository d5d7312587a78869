package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/provision"
	"mayfly/internal/gateway"
)

type provisionCommand struct {
	gateway.FunctionFlags
	Zip            string   `required:"" help:"The function's zip, from make dist." placeholder:"FILE"`
	Role           string   `required:"" help:"Execution role of the functions. It needs no access to the bucket." placeholder:"ARN"`
	Subnets        []string `and:"vpc" help:"Subnets from which instances can reach the gateways and the bucket." placeholder:"ID"`
	SecurityGroups []string `and:"vpc" help:"Security groups of the instances." placeholder:"ID"`
	Region         string   `default:"us-east-1" help:"AWS region."`
	Rate           float64  `default:"12" help:"Calls a second. Lambda allows 15 for the whole account."`
	outputFlags
}

func (*provisionCommand) Help() string {
	return `Makes one function for each instance, with a reserved concurrency of 1. It changes only what differs, so it is safe to interrupt and repeat. It never deletes.

Example:

  mayfly provision --max-instances 5000 --zip dist/linux-amd64/mayfly-function.zip \
    --role arn:aws:iam::123456789012:role/mayfly-function --subnets subnet-1 --security-groups sg-1`
}

func (c *provisionCommand) Run(ctx context.Context, out io.Writer) error {
	if c.MaxInstances < 1 || c.Rate <= 0 {
		return errors.New("--max-instances and --rate must be above zero")
	}
	spec, err := c.spec()
	if err != nil {
		return err
	}
	clients, err := c.LambdaClients(ctx, c.Region, nil)
	if err != nil {
		return err
	}
	names := make([][]string, len(clients)) // dealt as link.Lambda deals its invocations
	for _, slot := range (pool.Fleet{MaxInstances: c.MaxInstances}).Slots() {
		i := int(slot) % len(clients)
		names[i] = append(names[i], slot.Function(c.FunctionPrefix))
	}
	t := provisionTally{total: c.MaxInstances, outcomes: map[provision.Outcome]int{}, line: newProgressLine()}
	for i := 0; i < len(clients) && err == nil; i++ {
		err = provision.New(clients[i], spec, c.Rate).Apply(ctx, names[i], t.count)
	}
	t.line.end()
	if err != nil {
		return fmt.Errorf("stopped after %d of %d functions: %w", t.done, t.total, err)
	}
	return c.print(out, t.outcomes, func(w io.Writer) {
		fmt.Fprintf(w, "%d functions created, %d updated, %d unchanged\n", t.outcomes[provision.Created], t.outcomes[provision.Updated], t.outcomes[provision.Unchanged])
	})
}

func (c *provisionCommand) spec() (spec provision.Spec, err error) {
	spec = provision.Spec{Role: c.Role, MemoryMiB: int32(c.InstanceMemory >> 20), Subnets: c.Subnets, SecurityGroups: c.SecurityGroups}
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
