# Right behind many batch deletes, a rebuild takes longer than the promised 20 s

**State:** open for the batches of the last 3 s, which no checkpoint holds yet. **Found by:** a tester.

**How it showed.** `test/recorder/trials.py OUT SEED cleanup` loses every node right behind 500 batches of 1,000 keys. The empty store was back after 38.3 s on overloaded cores (seed 271700849),
and after 21.1 s on quiet ones (493714441), against 7 s before the batches. Only time was lost.

**Cause.** Each deleted key leaves a receipt and a fence's record, for two or three thousand entries. A rebuild must store them all again, from the checkpoint or from the log.
An idle log [is moved on](batch-deletes-fill-a-small-catalog.md) until they go, but that takes about a minute and a half.

**What was tried.** Only that fix, which ends the delay for later rebuilds. A rebuild cannot just leave the records out, since they decide how a repeated or late command is applied.
One record for a whole batch might do, and would change the stored format.

**How it ended.** A rebuild now [opens the checkpoint's tables](../checkpoints-of-tables.md), and stores only what the log's tail holds. The trial with the second seed took 10.0 s, against 6.4 before the batches, on four cores of a busy machine.

**Test.** `TestARebuildRightBehindManyDeletesDoesNotLoadTheirRecords` in `internal/store` counts the records that a rebuild stores after 20 batches: 40,056, where it allows 10,000, so it is expected to fail. `TestARebuildSoonAfterManyDeletesDoesNotLoadTheirRecords` waits 3 s first, and passes. Only the trial measures the time.
