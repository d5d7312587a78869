package catalog_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// chain builds a log.
type chain struct {
	entries []catalog.Entry
	judge   *catalog.Judge
	nonce   int
}

func (c *chain) command(op catalog.Op) catalog.Command {
	c.nonce++
	id := catalog.CommandID{Seen: uint64(len(c.entries))}
	copy(id.Nonce[:], fmt.Sprint(c.nonce))
	return catalog.Command{ID: id, Op: op}
}

// add makes as many entries as the commands need.
func (c *chain) add(commands ...catalog.Command) {
	for more := true; more; more = len(commands) > 0 {
		_, data, err := c.judge.Decide(context.Background(), commands)
		e, damage := catalog.DecodeEntry(data)
		if err := errors.Join(err, damage); err != nil {
			panic(err)
		}
		c.entries = append(c.entries, e)
		commands = commands[len(e.Verdicts):]
	}
}

var bucket = object.BucketRef{Name: "b", Incarnation: 1}

func newChain(t *testing.T) *chain { return newChainOn(readyCatalog(t, memkv.New())) }

func newChainOn(judged *catalog.Catalog, head catalog.Head) *chain {
	c := &chain{judge: judged.NewJudge(head)}
	c.add(c.command(catalog.CreateBucket{Bucket: object.Bucket{BucketRef: bucket}}))
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readyCatalog(t testing.TB, kv catalog.KV) (*catalog.Catalog, catalog.Head) {
	c, head := catalog.New(kv), catalog.Head{Epoch: 1, Ready: true}
	if err := c.Move(t.Context(), catalog.Head{}, head); err != nil {
		t.Fatal(err)
	}
	return c, head
}

func everything(kv catalog.KV) []catalog.Pair {
	pairs, _, _ := kv.Scan(context.Background(), catalog.Query{Range: catalog.Range{To: "\xff"}, Limit: 1 << 30})
	return pairs
}

func randomOp(r *rand.Rand, uploads int) catalog.Op {
	key, other := fmt.Sprint(r.IntN(4)), fmt.Sprint(r.IntN(4))
	upload := stripe.ContentID{byte(uploads), byte(uploads >> 8)}
	id := "000000000000" + upload.String()
	blob := stripe.Blob{Content: upload, Attempt: r.Uint64N(3), Size: 1}
	switch r.IntN(10) {
	case 0:
		blob.Content[15] = byte(r.Uint32())
		return catalog.Put{Bucket: bucket, Version: object.Version{Key: key, Content: blob.Content, Blobs: []stripe.Blob{blob}}, Began: 1 << 20}
	case 1:
		return catalog.Put{Bucket: bucket, Version: object.Version{Key: key + other, Inline: make([]byte, object.MaxInline)}}
	case 2:
		return catalog.Copy{Bucket: bucket, Key: key, Source: object.Copy{From: bucket, FromKey: other}}
	case 3:
		return catalog.Delete{Bucket: bucket, Key: key}
	case 4, 5:
		return catalog.PutPart{Bucket: bucket, Key: "0", ID: id, Part: object.Part{Number: 1 + r.IntN(3), Blob: blob}, Began: 1 << 20}
	case 6:
		return catalog.Complete{Bucket: bucket, ID: id, Version: object.Version{Key: "0", Content: upload, Blobs: []stripe.Blob{blob}, Parts: []object.Part{{Number: 2}}}}
	case 7:
		return catalog.Condemn{Attempts: []catalog.Attempt{{Content: upload, Attempt: blob.Attempt}}}
	case 8:
		return catalog.Horizon{Number: r.Uint64N(50), Tombstones: []catalog.Attempt{{Content: upload, Attempt: blob.Attempt}}}
	}
	return catalog.Abort{Bucket: bucket, Key: "0", ID: id}
}

// flakyKV fails some writes, before or after making them.
type flakyKV struct {
	catalog.KV
	r *rand.Rand
}

func (kv flakyKV) Write(ctx context.Context, b catalog.Batch) error {
	switch kv.r.IntN(4) {
	case 0:
		return object.ErrUnavailable
	case 1:
		return errors.Join(kv.KV.Write(ctx, b), object.ErrUnavailable)
	}
	return kv.KV.Write(ctx, b)
}

// randomLog adds 50 groups of commands that keep to a few keys, and calls added after each. The last has extra commands.
func randomLog(log *chain, r *rand.Rand, extra int, added func()) *chain {
	uploads := 0
	for i := range 50 {
		var commands []catalog.Command
		for range 1 + r.IntN(5) + extra*(i/49) {
			if r.IntN(12) == 0 {
				uploads++
				id := "000000000000" + stripe.ContentID{byte(uploads), byte(uploads >> 8)}.String()
				commands = append(commands, log.command(catalog.CreateUpload{Bucket: bucket, Upload: object.Upload{Key: "0", ID: id}}))
			}
			commands = append(commands, log.command(randomOp(r, uploads)))
		}
		log.add(commands...)
		added()
	}
	return log
}

func TestTheStateDependsOnlyOnTheLog(t *testing.T) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		log := randomLog(newChain(t), r, 9000, func() {}) // enough for several entries and batches
		steady, broken := memkv.New(), memkv.New()
		c, head := readyCatalog(t, steady)
		if _, err := c.Apply(t.Context(), head, log.entries); err != nil {
			t.Fatal(err)
		}
		_, head = readyCatalog(t, broken)
		for c := catalog.New(flakyKV{broken, r}); int(head.Number) < len(log.entries); head, _ = c.Head(t.Context()) {
			rest := log.entries[head.Number:]
			if _, err := c.Apply(t.Context(), head, rest[:min(len(rest), 1+r.IntN(3))]); err != nil && !errors.Is(err, object.ErrUnavailable) {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(everything(steady), everything(broken)) {
			t.Fatalf("seed %d: the same log gave two catalogs", seed)
		}
	}
}

func TestVerdictsDoNotDependOnHowManyOfTheJudgesEntriesHaveBeenApplied(t *testing.T) {
	for seed := range uint64(50) {
		cryptotest.SetGlobalRandom(t, seed)
		want := randomLog(newChain(t), rand.New(rand.NewPCG(seed, 0)), 0, func() {})

		cryptotest.SetGlobalRandom(t, seed) // so that both judges draw the same name
		c, head := readyCatalog(t, memkv.New())
		got, lag := newChainOn(c, head), rand.New(rand.NewPCG(seed, 1))
		randomLog(got, rand.New(rand.NewPCG(seed, 0)), 0, func() {
			waiting := got.entries[head.Number:]
			applied, err := c.Apply(t.Context(), head, waiting[:lag.IntN(len(waiting)+1)])
			must(t, err)
			head = applied.Head
		})
		for i, e := range got.entries {
			w := want.entries[i]
			e.Applied, e.Previous, e.Hash = w.Applied, w.Previous, w.Hash
			if !reflect.DeepEqual(e, w) {
				t.Fatalf("seed %d: got  %+v\nwant %+v", seed, e, w)
			}
		}
	}
}

func TestTwoJudgesNeverMakeTheSameEntry(t *testing.T) {
	first, second := newChain(t), newChain(t)
	if first.entries[0].Hash == second.entries[0].Hash {
		t.Error("the same command on the same state gives both the same hash, so the next entry of either counts after the other's")
	}
}

// Its entry would follow the right hash, and so count, although its verdicts rest on the wrong records.
func TestAJudgeReadsNoStateThatItsEntriesDoNotLeadTo(t *testing.T) {
	for name, change := range map[string]func(*catalog.Catalog, catalog.Head) error{
		"the catalog is emptied": func(c *catalog.Catalog, head catalog.Head) error {
			return c.Reset(t.Context(), head, catalog.Head{Epoch: 2})
		},
		"a rival's entry is applied": func(c *catalog.Catalog, head catalog.Head) error {
			_, err := c.Apply(t.Context(), head, []catalog.Entry{{Number: head.Number + 1, Previous: head.Hash}})
			return err
		},
	} {
		c, head := readyCatalog(t, memkv.New())
		log := newChainOn(c, head)
		applied, err := c.Apply(t.Context(), head, log.entries)
		must(t, err)
		log.add(log.command(catalog.Collected{}))
		must(t, change(c, applied.Head))
		if _, _, err := log.judge.Decide(t.Context(), []catalog.Command{log.command(catalog.Put{Bucket: bucket})}); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

type writeOnly struct {
	catalog.KV // nil
	to         catalog.KV
}

func (kv writeOnly) Write(ctx context.Context, b catalog.Batch) error { return kv.to.Write(ctx, b) }

func TestApplyingReadsNothing(t *testing.T) {
	kv := memkv.New()
	_, head := readyCatalog(t, kv)
	log := randomLog(newChain(t), rand.New(rand.NewPCG(1, 0)), 0, func() {})
	if applied, err := catalog.New(writeOnly{to: kv}).Apply(t.Context(), head, log.entries); err != nil || applied.Head != log.judge.Head() {
		t.Errorf("got %+v, want %+v: %v", applied.Head, log.judge.Head(), err)
	}
}

func TestARepeatedCommandNeverRevivesAKey(t *testing.T) {
	log, kv := newChain(t), memkv.New()
	put := log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: "k"}})
	log.add(put)
	log.add(log.command(catalog.Delete{Bucket: bucket, Key: "k"}))
	for range catalog.CommandLife + 200 {
		log.add(put)
	}
	c, head := readyCatalog(t, kv)
	applied, err := c.Apply(t.Context(), head, log.entries)
	if err != nil || applied.Head.Objects != 0 || !applied.Results[put.ID].Expired {
		t.Fatalf("%d objects, and the last repeat gave %+v: %v", applied.Head.Objects, applied.Results[put.ID], err)
	}
	if left := everything(kv); len(left) != 3 || left[2].Key[0] != 't' {
		t.Fatalf("more than the head, the bucket and the key's slot of deletions are left: %q", left)
	}
}

func TestEntriesSentAfterALostOneAreVoid(t *testing.T) {
	loser, winner := newChain(t), newChain(t)
	for range 3 {
		loser.add(loser.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: "k"}}))
	}
	winner.add()
	c, head := readyCatalog(t, memkv.New())
	applied, err := c.Apply(t.Context(), head, append(winner.entries, loser.entries[2:]...))
	if h := applied.Head; err != nil || h.Number != 4 || h.Objects != 0 || h.Hash != winner.entries[1].Hash {
		t.Fatalf("got %+v: %v", h, err)
	}
}

// A read for each command would make a slow catalog slower: the longer one batch
// takes, the larger is the next.
func TestABatchOfOverwritesIsReadForInTwoRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := newRounds()
		c, head := readyCatalog(t, kv)
		log := newChainOn(c, head)
		var puts []catalog.Command
		for i := range 100 {
			blob := stripe.Blob{Content: stripe.ContentID{1, byte(i)}, Size: 1}
			puts = append(puts, log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: fmt.Sprint(i % 8), Content: blob.Content, Blobs: []stripe.Blob{blob}}}))
		}
		clear(kv.bytes)
		log.add(puts...)
		applied, err := c.Apply(t.Context(), head, log.entries)
		if err != nil || len(applied.Released) != 92 || len(kv.bytes) > 2 {
			t.Errorf("%d blobs released, in %d rounds: %v", len(applied.Released), len(kv.bytes), err)
		}
	})
}

// distantKV takes a second over each scan.
type distantKV struct{ catalog.KV }

func (kv distantKV) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	time.Sleep(time.Second)
	return kv.KV.Scan(ctx, q)
}

func TestUploadsThatEndInOneBatchAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, head := readyCatalog(t, distantKV{memkv.New()})
		log := newChainOn(c, head)
		var endings []catalog.Command
		for i := range 20 {
			content := stripe.ContentID{1, byte(i)}
			id, blob := "000000000000"+content.String(), stripe.Blob{Content: content, Size: 1}
			log.add(log.command(catalog.CreateUpload{Bucket: bucket, Upload: object.Upload{Key: id, ID: id}}),
				log.command(catalog.PutPart{Bucket: bucket, Key: id, ID: id, Part: object.Part{Number: 1, Blob: blob}}))
			v := object.Version{Key: id, Content: content, Blobs: []stripe.Blob{blob}, Parts: []object.Part{{Number: 1}}}
			endings = append(endings, log.command([]catalog.Op{catalog.Complete{Bucket: bucket, ID: id, Version: v}, catalog.Abort{Bucket: bucket, Key: id, ID: id}}[i%2]))
		}
		applied, _ := c.Apply(t.Context(), head, log.entries)
		start := time.Now()
		log.add(endings...)
		applied, err := c.Apply(t.Context(), applied.Head, log.entries[applied.Head.Number:])
		if took := time.Since(start); err != nil || applied.Head.Objects != 10 || len(applied.Released) != 10 || took > time.Second {
			t.Errorf("%d objects and %d blobs released, in %v: %v", applied.Head.Objects, len(applied.Released), took, err)
		}
	})
}

func TestABucketsRulesAddNoWorkToItsCommands(t *testing.T) {
	allocations := func(rules int) float64 {
		log := newChain(t)
		lifecycle := slices.Repeat([]object.Rule{{ID: "an id", Prefix: "a prefix/", ExpireAfterDays: 1}}, rules)
		log.add(log.command(catalog.SetBucket{Bucket: bucket, Settings: object.Settings{Lifecycle: &lifecycle}}))
		for i := range 200 {
			key := fmt.Sprint(i)
			log.add(log.command(catalog.Put{Bucket: bucket, Version: object.Version{Key: key}}), log.command(catalog.Delete{Bucket: bucket, Key: key}))
		}
		return testing.AllocsPerRun(1, func() {
			c, head := readyCatalog(t, memkv.New())
			if _, err := c.Apply(t.Context(), head, log.entries); err != nil {
				t.Fatal(err)
			}
		})
	}
	if none, many := allocations(0), allocations(1000); many > 2*none {
		t.Errorf("%.0f allocations with 1,000 rules, and %.0f with none", many, none)
	}
}
