package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func TestAFullCatalogLetsABucketsSettingsOnlyShrink(t *testing.T) {
	run(t, func(f fixture) {
		f.KV.SetQuota(1)
		time.Sleep(time.Second)
		for _, more := range []object.Settings{
			{Lifecycle: &[]object.Rule{{ExpireAfterDays: 1}}}, {Tags: &map[string]string{"a": "b"}}, {ACL: new("grants")},
		} {
			_, err := f.CommitLog.Commit(f.t.Context(), catalog.SetBucket{Bucket: f.b, Settings: more})
			f.want(err, object.ErrCatalogFull)
		}
		none := object.Settings{Lifecycle: new([]object.Rule), Tags: new(map[string]string), ACL: new("")}
		f.KV.SetQuota(1 << 20) // there is room, but the last measurement stands for a second
		_, err := f.CommitLog.Commit(f.t.Context(), catalog.SetBucket{Bucket: f.b, Settings: none})
		f.want(err, nil)
	})
}

func (f fixture) deleteBatches(batches int) {
	for batch := range batches {
		deletions := make([]object.Deletion, 1000)
		for i := range deletions {
			deletions[i].Key = fmt.Sprint(batch, "/", i)
		}
		_, err := f.DeleteMany(f.t.Context(), f.b, deletions)
		f.want(err, nil)
	}
}

// Each checkpoint would hold them, and each rebuild load them.
func TestAnIdleCatalogDoesNotKeepTheRecordsOfManyDeletes(t *testing.T) {
	run(t, func(f fixture) {
		f.deleteBatches(60)
		time.Sleep(5 * time.Minute)
		snapshot, err := f.Catalog.Snapshot(f.t.Context())
		f.want(err, nil)
		records := 0
		f.want(snapshot.Records(f.t.Context(), func(catalog.Pair) error { records++; return nil }), nil)
		if records > 10_000 {
			t.Errorf("an empty store has %d records", records)
		}
	})
}

// rebuildBehindDeletes counts what the rebuild has stored, since that is what takes the time.
func (f fixture) rebuildBehindDeletes(wait time.Duration) error {
	f.deleteBatches(20)
	time.Sleep(wait)
	kv, err := tables.NewScratch(f.t.Context(), f.Backing, checkpoint.Manifest{})
	f.want(err, nil)
	defer kv.Close()
	rebuilt := &countingWrites{Scratch: kv}
	f.want(rebuild.Recover(f.t.Context(), quiet, catalog.New(rebuilt), f.Backing, 2), nil)
	if rebuilt.records > 10_000 {
		return fmt.Errorf("the rebuild of an empty store has stored %d records", rebuilt.records)
	}
	return nil
}

func TestARebuildSoonAfterManyDeletesDoesNotLoadTheirRecords(t *testing.T) {
	const checkpointWait = 3 * time.Second // the longest that a due checkpoint waits, however many batches there were
	run(t, func(f fixture) { f.want(f.rebuildBehindDeletes(checkpointWait), nil) })
}

func TestARebuildRightBehindManyDeletesDoesNotLoadTheirRecords(t *testing.T) {
	var failure error
	run(t, func(f fixture) { failure = f.rebuildBehindDeletes(0) })
	knownissue.Expect(t, "bugs/rebuild-right-behind-batch-deletes.md", failure)
}

type countingWrites struct {
	*tables.Scratch
	records int
}

func (c *countingWrites) Write(ctx context.Context, b catalog.Batch) error {
	c.records += len(b.Writes)
	return c.Scratch.Write(ctx, b)
}

func TestACatalogThatBatchDeletesHaveFilledGetsRoomAgain(t *testing.T) {
	run(t, func(f fixture) {
		f.KV.SetQuota(1_000_000)
		f.deleteBatches(20)
		time.Sleep(time.Second)
		_, err := f.put("k", object.Condition{}, storetest.Body(nil))
		f.want(err, object.ErrCatalogFull)

		time.Sleep(5 * time.Minute)
		f.write("k", nil)
	})
}

func TestTheLogOfACatalogThatStaysFullComesToRest(t *testing.T) {
	run(t, func(f fixture) {
		f.KV.SetQuota(1)
		f.deleteBatches(20)
		position := func() uint64 {
			time.Sleep(5 * time.Minute)
			head, err := f.Catalog.Head(f.t.Context())
			f.want(err, nil)
			return head.Number
		}
		if before, after := position(), position(); after != before {
			t.Errorf("it has gone on from entry %d to %d", before, after)
		}
	})
}

func TestRequestsDoNotEachHoldABucketsRules(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		f.write("k", nil)
		rulesSeen := func() []object.Rule {
			reading, err := f.Get(ctx, f.b, "k")
			f.want(err, nil)
			defer reading.Close()
			return reading.Bucket.Lifecycle
		}
		for _, days := range []int{1, 2} {
			rules := slices.Repeat([]object.Rule{{ID: "an id", ExpireAfterDays: days}}, 1000)
			f.want(f.SetBucket(ctx, f.b, object.Settings{Lifecycle: &rules}), nil)
			if first, second := rulesSeen(), rulesSeen(); &first[0] != &second[0] || first[0].ExpireAfterDays != days {
				t.Errorf("two readers do not share the rule for %d days", days)
			}
		}
		buckets, err := f.Buckets(ctx)
		f.want(err, nil)
		if buckets[0].Owner != "me" || len(buckets[0].Lifecycle) > 0 {
			t.Errorf("a listing has the owner %q, and %d rules", buckets[0].Owner, len(buckets[0].Lifecycle))
		}
	})
}

func TestAFullCatalogLetsGrantsTagsAndRulesBeTakenAway(t *testing.T) {
	run(t, func(f fixture) {
		set := func(count int, want error) {
			tags := map[string]string{}
			for i := range count {
				tags[fmt.Sprint("tag", i)] = "value"
			}
			for _, s := range []object.Settings{{ACL: new(strings.Repeat("a grant,", count))}, {Tags: &tags}} {
				f.want(f.SetObject(f.t.Context(), f.b, "k", object.Condition{}, s), want)
				f.want(f.SetBucket(f.t.Context(), f.b, s), want)
			}
			f.want(f.SetBucket(f.t.Context(), f.b, object.Settings{Lifecycle: new(make([]object.Rule, count))}), want)
		}
		f.write("k", []byte("x"))
		set(2, nil)
		f.KV.SetQuota(1)
		time.Sleep(time.Second)
		set(3, object.ErrCatalogFull)
		f.KV.SetQuota(1 << 20) // there is room, but the last measurement stands for a second
		set(1, nil)
		set(0, nil)
		set(1, object.ErrCatalogFull)
	})
}
