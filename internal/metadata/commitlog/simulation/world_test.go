package simulation

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

var quiet = slog.New(slog.DiscardHandler)

const gateways = 3

// fault is what happens to one call between processes.
type fault int

const (
	none        fault = iota
	loseRequest       // the caller gets an error, and nothing happens
	loseReply         // it happens, and the caller gets an error
	landLate          // the caller gets an error, and it happens seconds later
	stall             // it happens, and is answered, seconds later
	pauseBefore       // the calling process stops for seconds
	pauseAfter
	crashBefore // the calling process dies, and is started again
	crashAfter
	loseCatalog // every catalog disk is lost just after the call
	newLeader   // another member is elected just after the call, and the old one appends for seconds more
	faultKinds
)

// These faults matter only at a certain moment, so they are aimed (late_test.go), and not drawn for any call.
const (
	refuse     = faultKinds + iota // the bucket answers 403, and nothing happens
	landAnyway                     // it happens at once, even if the caller has died, and the caller gets an error
)

var errLost = errors.New("lost in the network")

// settings are those of commitlog.Config and commitlog.HostConfig that tests vary.
type settings struct {
	Depth           int
	CheckpointEvery uint64
	OnRelease       func([]stripe.Blob)
	Way             way
	// NoPanel has each gateway look for its own segments, and no member for anything. Fewer writes then fail under faults.
	NoPanel bool
	// HangUps lets a member notice at once that a gateway has died. Otherwise it waits, as after a loss of power.
	HangUps bool
}

// way says which nodes take the bucket for S3 itself.
type way int

const (
	witnessed way = iota
	direct
	mixed // all but one gateway and one member
	// unclaimed is direct, with gateways that log no claim. So every PUT takes one trip, as that of a new key does.
	unclaimed
)

func (w way) String() string { return [...]string{"witnessed", "direct", "mixed", "unclaimed"}[w] }

func (w way) isDirect(node int) bool { return w == direct || w == unclaimed || w == mixed && node != 1 }

// inTurn gives the cases of a test the two ways in turn, so that it covers both and takes no longer.
func inTurn(i int) way { return way(i % 2) }

// wayOf draws on no dice, so a seed has the same faults in any way.
func wayOf(seed uint64) way { return [...]way{witnessed, direct, witnessed, unclaimed, mixed}[seed%5] }

// world is a bucket, a catalog and the processes that use them.
type world struct {
	seed    uint64
	tuning  settings
	bucket  *backingtest.Fake
	council council
	// judge picks the fault of a call. dice is for it to draw from.
	judge atomic.Pointer[func(p *process, call string, dice *rand.Rand) fault]

	ctx     context.Context
	end     context.CancelFunc
	ending  sync.Mutex // keeps start from adding to running while close waits for it
	running sync.WaitGroup

	mu       sync.Mutex
	kv       *memkv.KV
	epoch    uint64
	gateways [gateways]*process
	bitten   [faultKinds]int
	claims   claims
	calls    hash.Hash64 // of all calls so far, in their order
}

const traceLabel = "trace "

// trace is the same for two runs only if they made the same calls, at the same times and in the same order.
func (w *world) trace() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return fmt.Sprintf("%s%016x", traceLabel, w.calls.Sum64())
}

func newWorld(seed uint64, tuning settings) *world {
	w := &world{seed: seed, tuning: tuning, bucket: backingtest.New(), kv: memkv.New(), epoch: 1, calls: fnv.New64a()}
	w.ctx, w.end = context.WithCancel(context.Background())
	w.heal()
	if err := rebuild.Recover(w.ctx, quiet, catalog.New(w.kv), w.bucket, w.epoch); err != nil {
		panic(err)
	}
	w.startCouncil()
	for i := range gateways {
		w.startGateway(i)
	}
	return w
}

// start runs do until the world ends. Afterwards it does nothing, though a call that nobody waits for may still ask.
func (w *world) start(do func()) {
	w.ending.Lock()
	defer w.ending.Unlock()
	if w.ctx.Err() == nil {
		w.running.Go(do)
	}
}

func (w *world) close() {
	w.ending.Lock()
	w.end()
	w.ending.Unlock()
	w.running.Wait()
	time.Sleep(time.Minute) // for calls that nobody waits for any more
}

func (w *world) inject(judge func(p *process, call string, dice *rand.Rand) fault) {
	w.judge.Store(&judge)
}

func (w *world) heal() { w.inject(func(*process, string, *rand.Rand) fault { return none }) }

// dice depends only on the seed, the time and who asks, never on the order in
// which goroutines happen to run within one instant.
func (w *world) dice(who, what string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(who + what))
	return rand.New(rand.NewPCG(w.seed^h.Sum64(), uint64(time.Now().UnixNano())))
}

func between(dice *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(dice.Int64N(int64(most-least)))
}

func (w *world) later(d time.Duration, do func()) {
	w.start(func() {
		select {
		case <-time.After(d):
			do()
		case <-w.ctx.Done():
		}
	})
}

func (w *world) catalogNow() (*memkv.KV, uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.kv, w.epoch
}

func (w *world) gateway(i int) *process {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.gateways[i]
}

func (w *world) startGateway(i int) {
	p := w.newProcess(fmt.Sprint("gateway-", i), func() { w.startGateway(i) })
	cfg := commitlog.Config{OnRelease: w.tuning.OnRelease, Direct: w.tuning.Way.isDirect(i)}
	cfg.Catalog, cfg.Bucket = catalog.New(remoteKV{p, nil}), remoteBucket{w.bucket, p}
	cfg.Members = catalogMembers{p, i}
	witnesses := witness.Gateway{Leader: catalogMembers{p, i}.witness, Servers: 1, AtS3: cfg.Direct}
	cfg.Witnesses = witnesses
	var tier store.Tier = witnessedTier{storetest.Tier{Bucket: cfg.Bucket}, witnesses}
	if w.tuning.NoPanel {
		cfg.Witnesses = storetest.OneMember()
		tier = storetest.Tier{Bucket: cfg.Bucket, Direct: cfg.Direct}
	}
	leads := func() bool { return i == 0 } // no roster tells the others when it is dead or paused
	p.log = storetest.NewLog(cfg, upkeep.Config{CheckpointEvery: w.tuning.CheckpointEvery, Leads: leads})
	p.store = storetest.NewGateway(store.Config{Catalog: cfg.Catalog, CommitLog: p.log.Log, Tier: tier})
	w.mu.Lock()
	w.gateways[i] = p
	w.mu.Unlock()
	w.start(func() { p.log.Run(p.ctx) })
}

// emptyCatalog starts a new epoch, as the members do: with the old one out of everyone's reach.
func (w *world) emptyCatalog() (*memkv.KV, uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.claims.check(w.ctx, w.kv)
	w.kv, w.epoch = memkv.New(), w.epoch+1
	return w.kv, w.epoch
}

// replaceCatalog has two processes race to rebuild an empty one.
func (w *world) replaceCatalog() {
	kv, epoch := w.emptyCatalog()
	for i := range 2 {
		w.startRebuilder(fmt.Sprint("rebuilder-", epoch, "-", i), kv, epoch)
	}
}

func (w *world) startRebuilder(name string, kv *memkv.KV, epoch uint64) {
	p := w.newProcess(name, func() { w.startRebuilder(name, kv, epoch) })
	w.start(func() {
		for p.ctx.Err() == nil && rebuild.Recover(p.ctx, quiet, catalog.New(remoteKV{p, kv}), remoteBucket{w.bucket, p}, epoch) != nil {
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// process is one life of a gateway, a catalog member or a rebuilder.
type process struct {
	world   *world
	name    string
	ctx     context.Context
	crash   func()
	resumes moment // the end of its pause
	astray  atomic.Pointer[detour]

	// Of a member.
	host         *commitlog.Host
	watch        *handover.Watch
	witness      *witness.Member
	panel        *witness.Panel
	rejoins      moment // the end of its cut from the other members
	deludedUntil moment // it believes that it leads, though another does

	// Of a gateway.
	log   storetest.Log
	store storetest.Gateway
}

func (w *world) newProcess(name string, restart func()) *process {
	ctx, kill := context.WithCancel(w.ctx)
	p := &process{world: w, name: name, ctx: ctx}
	p.crash = sync.OnceFunc(func() {
		kill()
		w.miss(p, time.Hour) // a member that starts again is a new one to raft
		w.later(between(w.dice(name, "restart"), 0, 2*time.Second), restart)
	})
	return p
}

func (p *process) pause(d time.Duration) {
	p.resumes.set(d)
	p.world.miss(p, d)
}

// awake waits out a pause, and reports whether the process is alive.
func (p *process) awake() bool {
	if left := p.resumes.left(); left > 0 {
		time.Sleep(left + left/1000) // so that goroutines wake in an order that the seed decides
	}
	return p.ctx.Err() == nil
}

// call carries one request and its reply. A caller that gives up does not stop the request.
func call[T any](ctx context.Context, p *process, name string, least, most time.Duration, perform func() (T, error)) (zero T, _ error) {
	if ctx.Err() != nil || p.ctx.Err() != nil {
		return zero, errLost
	}
	var value T
	reply := make(chan error, 1)
	go func() {
		reply <- p.carry(name, least, most, func() (err error) {
			value, err = perform()
			return err
		})
	}()
	select {
	case err := <-reply:
		if errors.Is(err, errLost) {
			return zero, fmt.Errorf("%w: %w", object.ErrUnavailable, err)
		}
		return value, err
	case <-ctx.Done():
		return zero, fmt.Errorf("%w: %w", object.ErrUnavailable, ctx.Err())
	}
}

func (p *process) carry(name string, least, most time.Duration, perform func() error) error {
	w, dice := p.world, p.world.dice(p.name, name)
	trip, long := between(dice, least, most), between(dice, time.Second, 8*time.Second)
	there := between(dice, 0, trip)
	f := (*w.judge.Load())(p, name, dice)
	switch f {
	case refuse:
		return backing.ErrRejected
	case landAnyway:
		perform()
		return errLost
	}
	w.mu.Lock()
	w.bitten[f]++
	fmt.Fprintln(w.calls, time.Now().UnixNano(), p.name, name, f)
	w.mu.Unlock()

	switch f {
	case pauseBefore:
		p.pause(long)
	case crashBefore:
		p.crash()
	case stall:
		there += long
	}
	if !p.awake() {
		return errLost
	}
	time.Sleep(there)
	if strings.HasPrefix(name, "catalog") {
		time.Sleep(max(w.council.resumes.left(), p.rejoins.left()))
	}
	switch f {
	case loseRequest:
		return errLost
	case landLate:
		w.later(long, func() { perform() })
		return errLost
	}
	err := perform()
	switch f {
	case pauseAfter:
		p.pause(long)
	case crashAfter:
		p.crash()
	case loseCatalog:
		w.replaceCatalog()
	case newLeader:
		w.depose(long)
	}
	time.Sleep(trip - there)
	if !p.awake() || f == loseReply {
		return errLost
	}
	return err
}
