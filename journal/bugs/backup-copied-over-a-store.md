# A backup that was copied over a store opened in its place

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A copy of a backup was opened as a store, and took writes. The job that had made the copy ran again, and brought a later backup. The next rebuild opened that, without a word: the writes were gone, and a deleted key was back.

**Cause.** The newest manifest counts, and a member's note passes if the checkpoint is beyond it. Every rebuild must accept a backup's manifest although no log leads to it.

**Fix.** A backup's manifest says that it is one, and counts as damaged if the bucket's log began at or before its number (`history.CheckOwn`). So a rebuild refuses, nothing is truncated behind it, and salvage passes it over. A running store reports its history at risk, until its own checkpoints have passed that number.

**Test.** `TestABackupThatIsCopiedOverAStoreDoesNotOpenInItsPlace` in `internal/backup`, which failed before.
