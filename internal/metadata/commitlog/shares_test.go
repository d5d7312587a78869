package commitlog

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// offer queues so many deletes by a signer in a bucket, together if they are a batch.
func offer(t *testing.T, q *queue, to lane, count int) (added bool) {
	c := catalog.Command{Op: catalog.Delete{Bucket: object.BucketRef{Name: to.bucket}, Key: "k"}, Fence: &catalog.Fence{Origin: catalog.Origin{Signer: to.signer}}}
	sentWith := 1
	if to.batch {
		sentWith = count
	}
	requests := make([]request, count)
	for i := range requests {
		requests[i] = newRequest(t.Context(), c, laneOf(c, sentWith), nil)
	}
	return q.add(requests)
}

func expectEntry(t *testing.T, q *queue, batchedBefore int, want map[lane]int) {
	t.Helper()
	got := map[lane]int{}
	for _, r := range q.takeShares(batchedBefore) {
		got[r.lane]++
	}
	if !maps.Equal(got, want) {
		t.Errorf("the entry has %v, want %v", got, want)
	}
}

func TestAFullEntryIsSharedBetweenUsersAndBuckets(t *testing.T) {
	q := &queue{}
	busy, otherBucket, otherUser := lane{signer: 1, bucket: "a"}, lane{signer: 1, bucket: "b"}, lane{signer: 2, bucket: "a"}
	offer(t, q, busy, 3000)
	offer(t, q, otherBucket, 2000)
	offer(t, q, otherUser, 100)
	expectEntry(t, q, 0, map[lane]int{busy: 450, otherBucket: 450, otherUser: 100})
	expectEntry(t, q, 0, map[lane]int{busy: 500, otherBucket: 500})
}

func TestBatchesYieldToSingleWritesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := &queue{}
		bulk, small, single := lane{bucket: "a", batch: true}, lane{bucket: "b", batch: true}, lane{bucket: "a"}
		offer(t, q, bulk, 8000)
		expectEntry(t, q, 5000, map[lane]int{bulk: history.MaxCommands})

		offer(t, q, single, 1)
		offer(t, q, small, 20)
		expectEntry(t, q, batchedOnTheirWay, map[lane]int{single: 1})
		if need := q.need(batchedOnTheirWay); need != noNeed {
			t.Errorf("batches that must wait have need %d", need)
		}
		expectEntry(t, q, 0, map[lane]int{small: 20, bulk: batchedPerEntry - 20})
		expectEntry(t, q, batchedOnTheirWay-7, map[lane]int{bulk: 7})

		time.Sleep(longestYield + 1)
		offer(t, q, single, 1)
		expectEntry(t, q, batchedOnTheirWay, map[lane]int{bulk: history.MaxCommands})
	})
}

func TestOneBatchByItselfGoesInOneEntry(t *testing.T) {
	q := &queue{}
	batch, single := lane{bucket: "a", batch: true}, lane{bucket: "a"}
	offer(t, q, single, 1)
	expectEntry(t, q, 0, map[lane]int{single: 1})
	offer(t, q, batch, history.MaxCommands)
	expectEntry(t, q, 0, map[lane]int{batch: history.MaxCommands})
}

func TestBatchesCannotFillTheQueue(t *testing.T) {
	q := &queue{}
	for offer(t, q, lane{bucket: "a", batch: true}, history.MaxCommands) {
	}
	if !offer(t, q, lane{bucket: "a"}, 1) {
		t.Error("a single write is refused")
	}
}

func TestABatchThatWasGivenUpLeavesRoomInAFullQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, batches := &queue{}, lane{batch: true}
		offer(t, q, batches, maxQueuedBatch-1000)
		ctx, giveUp := context.WithCancel(t.Context())
		go q.submit(ctx, commandsIn(q.requests[:1000]))
		synctest.Wait()
		if offer(t, q, batches, 1000) {
			t.Fatal("a full queue takes a batch")
		}
		giveUp()
		synctest.Wait()
		if added := offer(t, q, batches, 1000); !added || len(q.requests) != maxQueuedBatch {
			t.Errorf("the next batch is taken: %v; the queue has %d requests", added, len(q.requests))
		}
	})
}
