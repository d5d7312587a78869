// Package traffic is the clients of a check. They use the AWS SDK, never retry
// out of sight, check every byte and header that they get, and record each
// request. Whether an answer was allowed at that moment is for others to judge.
package traffic

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/time/rate"

	"mayfly/lab/check/history"
)

const (
	// backoff keeps an outage from filling the history with instant failures.
	backoff = 200 * time.Millisecond

	auditors = 32
)

// Config shapes the load.
type Config struct {
	Seed    uint64
	Clients int
	// Rate caps the racing clients' turns a second, all together.
	Rate float64
	// Small keeps what the racing clients PUT under 320 KiB.
	Small bool
	// Dawdle is how long a slow reader holds on to an overwritten object.
	Dawdle time.Duration
	// Settings adds clients that race for a bucket, tags and ACLs.
	Settings bool
	// Chores adds clients that delete in batches, copy parts, list uploads and parts, and have objects expire.
	Chores bool
	// Transfers adds clients that finish each other's uploads, and one that downloads in ranges.
	Transfers bool
	// Stream adds a client that reads one long object without a break.
	Stream bool
	// Relays adds clients that read one key through every agent at the same moment, while it is overwritten.
	Relays bool
	// Spills adds clients that read large objects through agents, more than the gateways' links carry, while those are overwritten.
	Spills bool
	// Retries adds clients that repeat a write until it succeeds, as SDKs do, and others
	// that send a different write instead.
	Retries bool
	// Quitters is how many clients give up every kind of write, and then send one that it must not undo.
	Quitters int
	// Late adds clients behind a proxy that delivers their writes late.
	Late bool
	// Parts adds clients that send the parts of an upload at the same time.
	Parts bool
	// EarlyParts adds clients that upload through agents which answer parts early. Without it, every 200 counts as an acknowledgement.
	EarlyParts bool
	// Linked adds clients of a linked bucket, some of which bypass Mayfly.
	Linked bool
	// ExpiringKeys adds clients that sign with expiring keys, and others that misuse such keys.
	ExpiringKeys bool
	// WorkingSet is the bytes of objects that further clients read round and round.
	WorkingSet int64
	// Dates adds clients that ask by date whether their copy is current.
	Dates bool
	// Aging adds a rule that counts days, and a client whose objects it expires.
	Aging bool
}

// Traffic is all the clients of one run, in a bucket of their own.
type Traffic struct {
	config     Config
	recorder   *history.Recorder
	target     Target
	gateways   []*s3.Client // the agents, if any, come first
	agents     int
	linked     *s3.Client // the linked bucket's own server
	bucket     string
	contents   contents
	keys       *keyspace
	linkedKeys *keyspace
	clients    atomic.Int64
	hot        []history.Content // what each hot key holds
	// handovers are the uploads of Config.Transfers that wait for a finisher, and forAudit
	// those that stay open until the end.
	handovers, forAudit handovers

	running context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	// writing is shared by all writes under way.
	writing sync.RWMutex
	// quietUntil is the history.Time at which a lull ends.
	quietUntil atomic.Int64
}

// Start makes the bucket and the hot objects, then runs clients until Stop.
func Start(ctx context.Context, target Target, config Config, recorder *history.Recorder) (*Traffic, error) {
	t := &Traffic{
		config: config, recorder: recorder, bucket: "check-" + strings.ToLower(rand.Text()),
		keys: newKeyspace("race/", max(2, config.Clients/6)),
	}
	t.running, t.stop = context.WithCancel(ctx)
	t.connect(target)
	if err := t.prepare(ctx); err != nil {
		return nil, err
	}
	pace := rate.NewLimiter(rate.Limit(config.Rate), config.Clients)
	for i := range config.Clients {
		c := t.newClient(i)
		t.repeat(func() history.Op {
			_ = pace.Wait(t.running) // fails only at the end
			return c.race(ctx, t.keys)
		})
	}
	for i := range t.gateways {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.keepHot(ctx) })
	}
	for i, size := range slowSizes() {
		c, rival := t.newClient(i), t.newClient(i+1)
		t.repeat(func() history.Op { return c.readSlowly(ctx, rival, size, 0) })
	}
	// Even a gateway with no cache serves new bytes itself for a while. If those readers finish
	// within that time, they never meet an instance, so one more lets it pass first.
	if youngFor := 2 * time.Second; config.Dawdle < youngFor {
		c, rival := t.newClient(0), t.newClient(1)
		t.repeat(func() history.Op { return c.readSlowly(ctx, rival, slices.Max(slowSizes()), youngFor) })
	}
	if err := t.startOthers(ctx); err != nil {
		t.Stop()
		return nil, err
	}
	return t, nil
}

// startOthers starts the clients that the Config asks for.
func (t *Traffic) startOthers(ctx context.Context) error {
	config := t.config
	for i := 0; config.Settings && i < len(t.gateways); i++ {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.raceSettings(ctx) })
	}
	if config.Chores {
		t.startChores(ctx)
	}
	if config.Transfers {
		t.startTransfers(ctx)
	}
	if config.Stream {
		t.startStream(ctx)
	}
	if config.Spills {
		if err := t.startSpilled(ctx); err != nil {
			return err
		}
	}
	if config.Relays {
		if err := t.startRelayed(ctx); err != nil {
			return err
		}
	}
	if config.Retries {
		t.startRetriers(ctx)
	}
	t.startQuitters(ctx)
	if config.Late {
		t.startLate(ctx)
	}
	for i := 0; config.Dates && i < 2*len(t.gateways); i++ {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.revalidate(ctx) })
	}
	if config.EarlyParts {
		t.startEarly(ctx)
	}
	if config.Parts {
		t.startParts(ctx)
	}
	if config.Linked {
		t.startLinked(ctx)
	}
	if config.ExpiringKeys {
		t.startExpiringKeys(ctx)
	}
	for i := 0; config.Dates && i < len(t.gateways); i++ {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.actUnlessModified(ctx) })
	}
	if config.WorkingSet >= scannedSize {
		if err := t.startScan(ctx); err != nil {
			return err
		}
	}
	if config.Aging {
		return t.startAging(ctx)
	}
	return nil
}

func (t *Traffic) connect(target Target) {
	t.target = target
	t.gateways = nil
	t.agents = len(target.Agents)
	for _, endpoint := range slices.Concat(target.Agents, target.Endpoints) {
		t.gateways = append(t.gateways, target.dial(endpoint))
	}
	t.linked = Target{Region: target.Region, AccessKey: target.Linked.AccessKey, SecretKey: target.Linked.SecretKey}.dial(target.Linked.Endpoint)
	t.linked = s3.New(t.linked.Options(), func(o *s3.Options) { o.HTTPClient = wary{o.HTTPClient} })
}

func (t *Traffic) prepare(ctx context.Context) error {
	c := t.newClient(0)
	watched, w := startWatch(ctx)
	defer w.stop()
	if _, err := c.s3.CreateBucket(watched, &s3.CreateBucketInput{Bucket: &t.bucket}); err != nil {
		return err
	}
	// A write that fails here is judged as any other. To end the run for it would hide what else is wrong.
	deadline := time.Now().Add(hangUpAfter)
	for i, size := range hotSizes() {
		op := persist(ctx, deadline, func() history.Op { return c.put(ctx, history.Op{Key: hotKey(i)}, size) })
		if op.Outcome != history.Done {
			return fmt.Errorf("before any fault: %v", op)
		}
		t.hot = append(t.hot, op.Version.Content)
	}
	return nil
}

func (t *Traffic) repeat(turn func() history.Op) {
	t.workers.Go(func() {
		for t.running.Err() == nil {
			if !turn().Outcome.Succeeded() {
				sleep(t.running, backoff)
			}
			sleep(t.running, history.Time(t.quietUntil.Load())-t.recorder.Now())
		}
	})
}

// Stop waits for the requests under way.
func (t *Traffic) Stop() {
	t.stop()
	t.workers.Wait()
}

// Lull has clients start nothing for a while, and returns at its end.
func (t *Traffic) Lull(ctx context.Context, length time.Duration) {
	t.quietUntil.Store(int64(t.recorder.Now() + length))
	sleep(ctx, length)
}

// BetweenWrites holds new writes back, waits for those under way, and calls do.
func (t *Traffic) BetweenWrites(do func()) {
	t.writing.Lock()
	defer t.writing.Unlock()
	do()
}

// AwaitService returns once every gateway has served a write and then a read,
// or with an error after limit.
func (t *Traffic) AwaitService(ctx context.Context, limit time.Duration) error {
	deadline := time.Now().Add(limit)
	var probes sync.WaitGroup
	var failure atomic.Pointer[history.Op]
	for i := range t.gateways {
		c := t.newClient(i)
		probes.Go(func() {
			op := history.Op{Key: fmt.Sprint("probe/", i)}
			last := persist(ctx, deadline, func() history.Op {
				if put := c.put(ctx, op, 130*kiB); put.Outcome != history.Done {
					return put
				}
				return c.get(ctx, op, span{}, nil)
			})
			if !last.Outcome.Succeeded() {
				failure.Store(&last)
			}
		})
	}
	probes.Wait()
	if op := failure.Load(); op != nil {
		return fmt.Errorf("no service after %v: %v", limit, op)
	}
	return nil
}

// Audit reads every key that was ever written, after Stop, from a store that
// may have moved. A read that fails is repeated, on the record, until limit.
func (t *Traffic) Audit(ctx context.Context, target Target, limit time.Duration) {
	t.connect(target)
	from, deadline := t.recorder.Now(), time.Now().Add(limit)
	t.finishAll(ctx, deadline)
	keys := make(chan string)
	var readers sync.WaitGroup
	for i := range auditors {
		readers.Go(func() {
			for key := range keys {
				persist(ctx, deadline, func() history.Op {
					i++ // the next gateway, in case this one is gone for good
					if s, ok := settingOf(key); ok {
						return t.newClient(i).readSetting(ctx, s)
					}
					if strings.Contains(key, history.UploadMark) {
						return t.newClient(i).listParts(ctx, key)
					}
					return t.newClient(i).get(ctx, history.Op{Key: key}, span{}, nil)
				})
			}
		})
	}
	for key := range t.writtenKeys() {
		keys <- key
	}
	close(keys)
	readers.Wait()
	if t.config.Linked {
		t.auditLinked(ctx, limit)
	}
	t.recorder.EndPhase(history.Phase{Kind: history.Audit, From: from})
}

func (t *Traffic) writtenKeys() map[string]bool {
	keys := map[string]bool{}
	t.recorder.Update(func(h *history.History) {
		for i := range h.Ops {
			if !h.Ops[i].Kind.Reads() {
				keys[h.Ops[i].Key] = true
			}
			if h.Ops[i].Upload != "" {
				keys[h.Ops[i].Upload] = true
			}
		}
	})
	return keys
}

func persist(ctx context.Context, deadline time.Time, try func() history.Op) history.Op {
	for {
		op := try()
		if op.Outcome.Succeeded() || ctx.Err() != nil || time.Now().After(deadline) {
			return op
		}
		sleep(ctx, backoff)
	}
}

func sleep(ctx context.Context, length time.Duration) {
	if length <= 0 {
		return
	}
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}
