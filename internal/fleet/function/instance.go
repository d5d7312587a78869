// Package function is the program that runs in each function instance. It holds
// chunks, dials out to gateways, and answers them while it is awake.
//
// It guarantees that it stays within its memory size, that it sleeps as soon as
// no gateway holds it (demand.go has the one exception, and bounds it), and that a copy
// which is not the one a caller means serves nothing. It vouches for no byte: gateways
// check all that it sends.
package function

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/aws/aws-lambda-go/lambda"

	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/fleet/wire"
)

// See journal/platform-as-documented.md for quietTimeout and longSilence. See journal/waking-instances.md for
// longestShift.
const (
	// quietTimeout is how long an instance stays awake for a gateway that has gone
	// quiet. One that still needs it invokes it again.
	quietTimeout = 250 * time.Millisecond
	// longSilence is how long a gateway may say nothing during one invocation before its
	// socket is replaced. See replaceSilent.
	longSilence = 3 * time.Second
	// longestShift ends even a busy invocation, so that a new owner or a new
	// gateway gets its turn to invoke.
	longestShift = 10 * time.Second
	// heapLimit keeps the Go heap inside what wire.Capacity leaves for it.
	heapLimit = 18 << 20
)

// ErrDismissed is returned by Invoke when this process must exit.
var ErrDismissed = errors.New("this copy is dismissed")

// Dial opens an outgoing connection.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Run serves Lambda invocations and never returns.
func Run(dial Dial) {
	megabytes, err := strconv.ParseInt(os.Getenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE"), 10, 64)
	if err != nil {
		log.Fatal("AWS_LAMBDA_FUNCTION_MEMORY_SIZE is not set: this program runs as a Lambda function")
	}
	LimitHeap(megabytes << 20)
	in, err := New(wire.Capacity(megabytes<<20), dial)
	if err != nil {
		log.Fatal(err)
	}
	// aws-lambda-go talks to the platform through a copy of the default transport.
	platform := http.DefaultTransport.(*http.Transport)
	platform.DialContext = nonblock.Dialer(platform.DialContext)
	lambda.StartHandlerFunc(func(_ context.Context, w wire.Wake) (wire.Woke, error) {
		woke, err := in.Invoke(w)
		if errors.Is(err, ErrDismissed) {
			os.Exit(0) // the platform resets the copy: a new process takes its place
		}
		return woke, err
	})
}

// LimitHeap keeps this process's heap inside what an instance of a memory size leaves for it.
func LimitHeap(memory int64) { debug.SetMemoryLimit(heapLimit + memory/64) }

// Instance is one copy of the function.
type Instance struct {
	resident bool // see NewResident

	boot   wire.Boot
	dial   Dial
	memory *memory
	filler *filler
	out    *outbox
	// changed prompts the running invocation to consider sleeping.
	changed chan struct{}

	mu         sync.Mutex
	woken      *sync.Cond
	awake      bool
	missed     bool // it has taken a call that was meant for another copy
	generation wire.Generation
	links      map[string]*link // by gateway address
	hello      wire.Hello       // with ca, what the latest caller to say so gave for dialling
	ca         string
	fills      int
	demand     Demand
}

// New returns an empty instance that holds up to capacity bytes of chunks.
func New(capacity int64, dial Dial) (*Instance, error) {
	m, err := newMemory(capacity)
	if err != nil {
		return nil, fmt.Errorf("reserving %d bytes for chunks: %w", capacity, err)
	}
	dial = newResolver(dial, net.DefaultResolver.LookupHost).dial
	in := &Instance{
		boot: wire.Boot(rand.Uint64() | 1), dial: dial, memory: m, filler: newFiller(dial), out: newOutbox(),
		changed: make(chan struct{}, 1), links: map[string]*link{},
		demand: NewDemand(),
	}
	in.woken = sync.NewCond(&in.mu)
	return in, nil
}

// Invoke handles one invocation, and returns when the instance may be frozen.
func (in *Instance) Invoke(w wire.Wake) (wire.Woke, error) {
	if w.Version != wire.Version {
		return wire.Woke{}, fmt.Errorf("payload has version %d, this function speaks %d", w.Version, wire.Version)
	}
	start := time.Now()
	in.mu.Lock()
	defer in.mu.Unlock()
	firstMiss := false
	switch {
	case w.Mode == wire.Serve && w.Instance.Boot == in.boot:
		in.raise(w.Instance.Generation)
		in.connect(w)
		in.serve(w)
	case in.generation.Compare(w.Instance.Generation) > 0:
		// The caller is stale, and learns so from the answer.
	case w.Mode == wire.Adopt:
		in.raise(w.Instance.Generation)
	case w.Mode == wire.Dismiss:
		return wire.Woke{}, ErrDismissed
	default:
		// The caller means another copy, and learns from the answer that it missed.
		firstMiss = !in.missed
		in.missed = true
	}
	return wire.Woke{Boot: in.boot, Generation: in.generation, Capacity: int64(len(in.memory.arena)), FirstMiss: firstMiss, Ran: time.Since(start)}, nil
}

func (in *Instance) raise(g wire.Generation) {
	if g.Compare(in.generation) > 0 {
		in.generation = g
	}
}

// connect brings the sockets in line with what the caller knows.
func (in *Instance) connect(w wire.Wake) {
	for address, l := range in.links {
		left := w.Gateways != nil && address != w.Caller && !slices.Contains(w.Gateways, address)
		// A young socket may just have crossed with the invocation.
		lost := w.Redial && address == w.Caller && time.Since(l.dialled) > time.Second
		if left || lost {
			in.forget(l)
		}
	}
	if w.Secret != nil {
		in.hello = wire.Hello{Instance: w.Instance, Secret: w.Secret}
		in.ca = w.CA
	}
	for _, address := range append(w.Gateways, w.Caller) {
		if in.links[address] == nil {
			in.open(address)
		}
	}
}

func (in *Instance) open(address string) {
	l := newLink(in, address)
	in.links[address] = l
	go l.run(in.hello, in.ca)
}

// replaceSilent dials again where a socket may have vanished without a reset, as all do
// when the platform recreates a network interface. Only an instance can dial, and only
// while it runs, so it cannot leave the diagnosis to the gateway.
//
// The caller sent its hold before it invoked, so its socket is broken if nothing arrives
// soon. Another gateway may simply need nothing. But while a long invocation lasts that
// gateway cannot invoke, and so cannot complain: its socket is replaced on suspicion.
func (in *Instance) replaceSilent(w wire.Wake, start time.Time) {
	for address, l := range in.links {
		limit := longSilence
		if l.owesHold(w) {
			limit = quietTimeout
		}
		silence := min(time.Since(start), time.Since(l.active))
		if silence >= limit && l.dialled.Before(start) {
			in.forget(l)
			in.open(address)
		}
	}
}

func (in *Instance) forget(l *link) {
	if in.links[l.address] == l {
		delete(in.links, l.address)
	}
	l.close()
	in.poke()
}

// serve lets the links work until nothing keeps the instance awake.
func (in *Instance) serve(w wire.Wake) {
	start := time.Now()
	in.demand.Invoked(start, w)
	in.awake = true
	in.woken.Broadcast()
	timer := time.NewTimer(longestShift)
	defer timer.Stop()
	for {
		in.replaceSilent(w, start)
		wait := min(time.Until(in.sleepTime(w, start)), longestShift-time.Since(start))
		if wait <= 0 {
			break
		}
		timer.Reset(wait)
		in.mu.Unlock()
		select {
		case <-in.changed:
		case <-timer.C:
		}
		in.mu.Lock()
	}
	// The process runs on for a moment before it is frozen. It must not confirm
	// a hold in that moment, or the gateway would not invoke it again.
	in.awake = in.resident
	in.demand.Sleep(time.Now())
	for _, l := range in.links {
		l.held = false
	}
}

// sleepTime is when the instance may sleep if nothing more happens.
func (in *Instance) sleepTime(w wire.Wake, start time.Time) time.Time {
	t := in.demand.StayUntil()
	until := func(since time.Time) {
		if end := since.Add(quietTimeout); end.After(t) {
			t = end
		}
	}
	if in.fills > 0 {
		until(time.Now())
	}
	for _, l := range in.links {
		if l.held {
			until(l.active)
		}
		if !l.greeted {
			until(l.dialled)
		}
		if l.owesHold(w) {
			until(start)
		}
	}
	return t
}

// held reports whether any gateway wants the instance awake.
func (in *Instance) held() bool {
	for _, l := range in.links {
		if l.held {
			return true
		}
	}
	return false
}

func (in *Instance) poke() {
	select {
	case in.changed <- struct{}{}:
	default:
	}
}
