# A crowd of large batch deletes in a linked bucket can fail other writes

**State:** open. No answer is wrong. **Found by:** a tester.

**How it showed.** With all nodes on four cores and no fault, 20 clients sent DeleteObjects of 1,000 linked keys. Most of their batches got 503, and so did every PUT to an own bucket beside them, in four of four runs, one of them at 20a6b0f.
With 10 clients everything succeeded. Service was back within 3 s of the load's end.

**Cause.** By reading, and not profiled: a batch takes and renews the locks of all its keys, in transactions of 1,000 operations, and nothing bounds the batches that do so at once.

**What was tried.** Nothing yet. A gateway could let only a few batches hold locks, and give the rest SlowDown.

**What a user can do.** Send fewer batches at once, or smaller ones.

**Test.** `TestFewBatchesOfLinkedDeletesHoldTheirLocksAtOnce` in `internal/s3api`, which is expected to fail. It shows that the bound is missing, and not the catalog's overload.

**Cost.** None.
