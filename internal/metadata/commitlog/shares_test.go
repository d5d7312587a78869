package commitlog

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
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
	offer(t, q, otherUser, 3000)
	expectEntry(t, q, 0, map[lane]int{busy: 250, otherBucket: 250, otherUser: 500})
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
		expectEntry(t, q, batchedOnTheirWay, map[lane]int{single: 1, bulk: history.MaxCommands - 1})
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

func TestAFullQueueRefusesOnlyUsersWhoHoldTheirShare(t *testing.T) {
	q := &queue{}
	batches := func(signer uint64) lane { return lane{signer: signer, bucket: "a", batch: true} }
	for offer(t, q, batches(1), history.MaxCommands) {
	}
	if !offer(t, q, batches(2), 50) {
		t.Error("another user's batch is refused")
	}
	if offer(t, q, lane{signer: 1, bucket: "b", batch: true}, 50) {
		t.Error("another bucket gives a user another share")
	}
	for signer := range uint64(100) {
		for offer(t, q, batches(signer), history.MaxCommands) {
		}
	}
	if len(q.requests) > 2*maxQueuedBatch+history.MaxCommands {
		t.Errorf("many users have queued %d requests", len(q.requests))
	}
}

// offerOp queues one command of a signer's.
func offerOp(t *testing.T, q *queue, signer uint64, op catalog.Op) (added bool) {
	c := catalog.Command{Op: op, Fence: &catalog.Fence{Origin: catalog.Origin{Signer: signer}}}
	return q.add([]request{newRequest(t.Context(), c, laneOf(c, 1), nil)})
}

func TestAHeavyCommandIsChargedForWhatItCosts(t *testing.T) {
	for name, c := range map[string]struct {
		op            catalog.Op
		queued, entry int
	}{
		"borrowed parts": {catalog.BorrowParts{Parts: make([]object.Part, catalog.MaxBorrowed)}, 250, 1},
		"inline bytes":   {catalog.Put{Version: object.Version{Size: 128 << 10, Inline: make([]byte, 128<<10)}}, 512, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			q, queued := &queue{}, 0
			for queued <= c.queued && offerOp(t, q, 1, c.op) {
				queued++
			}
			modest := offerOp(t, q, 2, catalog.Delete{})
			entry := q.takeShares(0)
			hasModest := slices.ContainsFunc(entry, func(r request) bool { return r.lane.signer == 2 })
			if queued != c.queued || !modest || !hasModest || len(entry) != c.entry+1 {
				t.Errorf("%s: %d are queued, and the next entry has %d; another user's is queued: %v, and in it: %v", name, queued, len(entry), modest, hasModest)
			}
		})
	}
}

func TestEveryUserGetsATurnWhenFewCommandsFillAnEntry(t *testing.T) {
	const users = 10
	q, served := &queue{}, map[uint64]bool{}
	for signer := range uint64(users) {
		for range 5 {
			offerOp(t, q, signer, catalog.Put{Version: object.Version{Size: maxBatchBytes, Inline: make([]byte, maxBatchBytes)}})
		}
	}
	for range users {
		for _, r := range q.takeShares(0) {
			served[r.lane.signer] = true
		}
	}
	if len(served) != users {
		t.Errorf("only %v have had a turn", served)
	}
}

func TestRequestsThatTheJudgePutsBackKeepNoOtherUserWaiting(t *testing.T) {
	q := &queue{}
	offer(t, q, lane{signer: 1}, 100)
	q.putBack(q.takeShares(0)[2:])
	offer(t, q, lane{signer: 2}, 1)
	if at := slices.IndexFunc(q.takeShares(0), func(r request) bool { return r.lane.signer == 2 }); at != 0 && at != 1 {
		t.Errorf("the other user has place %d in the entry", at)
	}
}

func TestOneUsersManyKeysLeaveRoomForAnothersBatch(t *testing.T) {
	const keys = 48
	q := &queue{}
	for key := range uint64(keys) {
		offer(t, q, lane{signer: key, bucket: "a", batch: true}, history.MaxCommands)
	}
	var failure error
	if !offer(t, q, lane{signer: keys, bucket: "b", batch: true}, 50) {
		failure = object.ErrBusy
	}
	knownissue.Expect(t, "bugs/scoped-keys-fill-the-leaders-queue.md", failure)
}
