package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"sync"
	"time"

	"mayfly/internal/agent"
	"mayfly/internal/base/sleep"
	"mayfly/lab/bench/load"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/bench/target"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/zones"
)

const (
	// objectSize is just enough to need a segment, a place in instances and a ticket.
	objectSize = 20 << 10
	// readLag is after an object has left its gateway, so that each read asks the directory and wakes instances.
	readLag = 3 * time.Second
)

// The kinds of wait.
const (
	agentStart = "An agent's start and first request"
	write      = "PUT"
	read       = "GET"
)

// Plan is what the agents do.
type Plan struct {
	Agents int           `default:"5000" help:"How many agents."`
	Ramp   time.Duration `default:"30s" help:"The time over which they start."`
	Idle   time.Duration `default:"10s" help:"How long they then stay idle."`
	Load   time.Duration `default:"10s" help:"How long they then write and read."`
	Writes float64       `default:"2900" help:"PUTs a second. Four times the peak has so many parts."`
	Reads  int           `default:"4" help:"How often each object is read."`
}

// job is what one process of agents is told. It runs every agent whose number is Part, modulo Parts.
type job struct {
	Plan
	Cluster            labapi.Cluster
	Zones, Part, Parts int
	Start              time.Time // on the real clock
}

// outcome is what it answers.
type outcome struct {
	Waits    map[string][]time.Duration
	Failures int
	Failure  string
}

func (o *outcome) add(more outcome) {
	if o.Waits == nil {
		o.Waits = map[string][]time.Duration{}
	}
	for kind, waits := range more.Waits {
		o.Waits[kind] = append(o.Waits[kind], waits...)
	}
	o.Failures += more.Failures
	o.Failure = cmp.Or(o.Failure, more.Failure)
}

// AgentsCommand reads a job, runs its agents and their clients, and writes the outcome.
type AgentsCommand struct{}

// player is one run of a job.
type player struct {
	job
	store      *target.S3 // with an endpoint for each agent, after one for a gateway
	reader     *load.Reader
	operations sync.WaitGroup

	mu sync.Mutex
	outcome
}

// Run implements the command.
func (AgentsCommand) Run(ctx context.Context) (err error) {
	var p player
	if err := json.NewDecoder(os.Stdin).Decode(&p.job); err != nil {
		return err
	}
	service := target.Service{Endpoints: []string{p.Cluster.S3[0]}, Region: p.Cluster.Region, AccessKey: p.Cluster.AccessKey, SecretKey: p.Cluster.SecretKey}
	var listeners []net.Listener
	for number := p.Part; number < p.Agents; number += p.Parts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		listeners = append(listeners, l)
		service.Endpoints = append(service.Endpoints, "http://"+l.Addr().String())
	}
	if p.store, err = target.OpenS3(ctx, service, "control"); err != nil {
		return err
	}
	p.reader = load.NewReader(p.store)

	start := slowmotion.FromReal(p.Start)
	for i, l := range listeners {
		number := p.Part + i*p.Parts
		p.at(ctx, start.Add(p.Ramp*time.Duration(number)/time.Duration(p.Agents)), agentStart, func() error { return p.startAgent(ctx, number, l, 1+i) })
	}
	gap := time.Duration(float64(time.Second) / p.Writes)
	for n := p.Part; time.Duration(n)*gap < readLag+p.Load; n += p.Parts {
		due := start.Add(p.Ramp + p.Idle + time.Duration(n)*gap)
		sleep.For(ctx, time.Until(due))
		p.at(ctx, due, write, func() error { return p.writeAndHaveRead(ctx, n) })
	}
	p.operations.Wait()
	return json.NewEncoder(os.Stdout).Encode(p.outcome)
}

// at runs an operation when it is due, and notes how long after that it ended.
func (p *player) at(ctx context.Context, due time.Time, kind string, operation func() error) {
	p.operations.Go(func() {
		sleep.For(ctx, time.Until(due))
		err := operation()
		result := outcome{Waits: map[string][]time.Duration{kind: {time.Since(due)}}}
		if err != nil {
			result = outcome{Failures: 1, Failure: fmt.Sprint(kind, ": ", err)}
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.add(result)
	})
}

// startAgent returns once a request through the agent has been answered.
func (p *player) startAgent(ctx context.Context, number int, l net.Listener, endpoint int) error {
	seed, err := url.Parse(p.Cluster.S3[rand.IntN(len(p.Cluster.S3))])
	if err != nil {
		return err
	}
	a, err := agent.New(agent.Config{
		Gateway: []*url.URL{seed}, AccessKey: p.Cluster.AccessKey, SecretKey: p.Cluster.SecretKey, Region: p.Cluster.Region,
		Zone: zones.Zone(number % p.Zones).String(), Listen: l.Addr().String(), RelayListen: "off", MemoryLimit: 256e6, BlockMemory: 16 << 20,
	}, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	go a.Serve(ctx, l) // if it fails, so do its requests
	if _, err := p.store.Head(ctx, endpoint, "absent"); !errors.Is(err, load.ErrNoSuchKey) {
		return fmt.Errorf("looking for an absent key: %v", err)
	}
	return nil
}

func (p *player) writeAndHaveRead(ctx context.Context, n int) error {
	anyAgent := func() int { return 1 + rand.IntN(p.store.Endpoints()-1) }
	object := load.NewObject(uint64(n), objectSize)
	if err := p.store.Put(ctx, anyAgent(), object.Key, object.Content.Section(0, object.Size), 0); err != nil {
		return err
	}
	for range p.Reads {
		p.at(ctx, time.Now().Add(readLag-rand.N(time.Second)), read, func() error {
			_, err := p.reader.Read(ctx, anyAgent(), object, load.Shape{Streams: 1})
			return err
		})
	}
	return nil
}
