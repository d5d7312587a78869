# A batch of deletes in a slow linked bucket was silent for over 30 s

**State:** fixed. **Found by:** a tester.

**How it showed.** With 1.1 s for each DELETE, a batch of 1,000 sent nothing for 36 s.

**Cause.** Nothing bounded the batch's time.

**Fix.** After 15 s the keys that have not been begun are reported as SlowDown, each by itself. The whole batch [now gets it](linked-batch-hides-a-slowdown.md).

**Test.** `TestASlowBatchOfDeletesIsAnsweredWithinTheStallLimit` in `internal/s3api`, which fails without the fix.

**Cost.** The client must send those keys again.
