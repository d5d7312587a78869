package store_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/anishathalye/porcupine"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

type lateWorld struct {
	storetest.Gateway
	mu      sync.Mutex
	random  *rand.Rand
	clock   atomic.Int64
	history []porcupine.Operation
	running sync.WaitGroup
	host    *commitlog.Host
	uploads []*lateUpload
	outcome map[string]int
}

type lateUpload struct {
	bucket   object.Bucket
	id, part string
}

func (w *lateWorld) n(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.random.IntN(n)
}

func (w *lateWorld) dawdle() {
	time.Sleep(time.Duration(w.n([]int{2, 2, 2, 2, 30, 30, 200, 200, 1000, 3000}[w.n(10)])) * time.Millisecond)
}

// Submit delays commands, repeats some, and goes on with them after their sender has left.
func (w *lateWorld) Submit(ctx context.Context, offer commitlog.Offer) (catalog.Outcome, error) {
	answers := make(chan catalog.Outcome, 2)
	for range 1 + w.n(8)/7 {
		w.running.Go(func() {
			w.dawdle()
			if outcome, err := w.host.Submit(context.WithoutCancel(ctx), offer); err == nil {
				answers <- outcome
			}
		})
	}
	select {
	case outcome := <-answers:
		return outcome, nil
	case <-ctx.Done():
		return catalog.Outcome{}, ctx.Err()
	}
}

// call makes one request as through an agent, which may give it up.
func (w *lateWorld) call(do func(*store.Write) []error, ops ...*lateOp) {
	var mu sync.Mutex
	gone := false
	sent, done := w.clock.Add(1), make(chan []error, 1)
	w.running.Go(func() {
		if !ops[0].reads() && w.n(4) == 0 {
			w.dawdle()
		}
		done <- do(w.WriteWhile(func() error {
			defer w.dawdle()
			mu.Lock()
			defer mu.Unlock()
			if gone {
				return errors.New("gone")
			}
			return nil
		}))
	})
	patience := time.Minute
	if !ops[0].reads() && w.n(3) == 0 {
		patience = time.Duration(w.n(300)) * time.Millisecond
	}
	var errs []error
	select {
	case errs = <-done:
	case <-time.After(patience):
		mu.Lock()
		gone = true
		mu.Unlock()
	}
	end := w.clock.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, o := range ops {
		o.sent, o.err = sent, error(object.ErrUnavailable)
		if errs != nil {
			o.err = errs[min(i, len(errs)-1)]
		}
		record := porcupine.Operation{Input: o, Call: sent, Return: end}
		refusal, refused := errors.AsType[object.Refusal](o.err)
		if o.err != nil && !refused {
			o.gaveUp, record.Return = end, math.MaxInt64
		}
		w.outcome[fmt.Sprint(o.kind, " ", o.gaveUp != 0, " ", refused)]++
		if refusal != object.ErrOvertaken && refusal != object.ErrUploadsRemain {
			w.history = append(w.history, record)
		}
	}
}

func lateRecords(t *testing.T, kv *memkv.KV) []catalog.Pair {
	pairs, _, err := kv.Scan(t.Context(), catalog.Query{Range: catalog.Range{From: "a", To: "{"}, Limit: 1 << 20})
	must(t, err)
	return pairs
}

func lateRun(t *testing.T, seed uint64, outcome map[string]int) []porcupine.Operation {
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	w := &lateWorld{random: rand.New(rand.NewPCG(seed, 1)), outcome: outcome}
	kv, bucket := memkv.New(), backingtest.New()
	c := catalog.New(kv)
	must(t, rebuild.Recover(ctx, quiet, c, bucket, 1))
	w.host = commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Others: commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}})
	w.host.Admit(c.Store())
	log := storetest.NewLog(commitlog.Config{Catalog: c, Bucket: bucket, Members: w}, upkeep.Config{CheckpointEvery: 20})
	filler := commitlog.New(commitlog.Config{Catalog: c, Bucket: bucket, Members: w.host})
	running.Go(func() { w.host.Lead(ctx, c) })
	running.Go(func() { log.Run(ctx) })
	w.Gateway = storetest.NewGateway(store.Config{Catalog: c, CommitLog: log.Log, Tier: storetest.Tier{Bucket: bucket}})
	fill := func(entries int) {
		for range entries {
			_, err := filler.Commit(ctx, catalog.Collected{})
			must(t, err)
		}
	}
	var clients sync.WaitGroup
	if seed%8 == 0 { // begin near the end of a span, and leap over others
		fill(1000 + w.n(24))
		clients.Go(func() {
			for range 4 {
				w.dawdle()
				time.Sleep(300 * time.Millisecond)
				fill([]int{300, 1015, 1022, 1030}[w.n(4)])
			}
		})
	} else if seed%2 == 0 {
		bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			time.Sleep(time.Duration(w.n(80)) * time.Millisecond)
			return backingtest.None
		})
	}
	kinds := [][]string{
		{"put", "put", "put", "delete", "delete", "get", "get", "list", "many"},
		{"put", "put", "delete", "copy", "tag", "get", "get", "list", "many"},
		{"open", "part", "part", "part", "parts", "complete", "complete", "abort", "put", "delete", "get"},
		{"put", "delete", "many", "rb", "rb", "mb", "bucket tag", "open", "part", "get", "list"},
		{"put", "put", "delete", "copy", "tag", "get", "list", "many", "rb", "open", "part", "complete"},
	}[seed%5]
	for _, name := range []string{"p", "q", "r"} {
		clients.Go(func() { w.client(ctx, name, 12, kinds) })
	}
	clients.Go(func() {
		for range 10 {
			w.client(ctx, "s", 1, []string{"get", "list"})
			time.Sleep(time.Duration(w.n(1500)) * time.Millisecond)
		}
	})
	clients.Wait()
	time.Sleep(time.Minute)
	w.running.Wait()
	w.client(ctx, "end", 6, []string{"get", "list", "parts"})
	time.Sleep(time.Minute)
	stop()
	running.Wait()

	again := memkv.New()
	must(t, rebuild.Recover(t.Context(), quiet, catalog.New(again), bucket, 2))
	if !reflect.DeepEqual(lateRecords(t, kv), lateRecords(t, again)) {
		t.Error("a rebuild gives other records")
	}
	named := map[stripe.Blob]int{} // by versions, parts and releases
	snapshot, err := c.Snapshot(t.Context())
	must(t, err)
	must(t, snapshot.Blobs(t.Context(), func(b stripe.Blob) error { named[b]++; return nil }))
	releases, err := c.Released(t.Context(), 0, 1000)
	must(t, err)
	for _, r := range releases {
		for _, b := range r.Blobs {
			if named[b] != 1 {
				t.Error("a blob is released twice, or while it is in use")
			}
		}
	}
	return w.history
}

var lateSeeds = flag.Uint64("late-seeds", 40, "runs of TestLateWritesAgainstAModel")

func TestLateWritesAgainstAModel(t *testing.T) {
	model := (&porcupine.NondeterministicModel{Init: func() []any { return []any{lateState{}} }, Step: lateStep}).ToModel()
	outcome, verdicts := map[string]int{}, map[porcupine.CheckResult]int{}
	for seed := range *lateSeeds {
		var history []porcupine.Operation
		synctest.Test(t, func(t *testing.T) { history = lateRun(t, seed, outcome) })
		verdict := porcupine.CheckOperationsTimeout(model, history, time.Second)
		verdicts[verdict]++
		if verdict == porcupine.Illegal {
			t.Errorf("seed %d is not linearizable", seed)
		}
	}
	if verdicts[porcupine.Ok] < int(*lateSeeds)/2 || outcome["put true false"] == 0 {
		t.Errorf("too few histories were judged, or no PUT was given up: %v, %v", verdicts, outcome)
	}
}
