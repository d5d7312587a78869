# A paused backup deleted another store's backup

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A first backup was paused. Its target was emptied, and given to another store. The first run went on, exited with 0, and deleted every segment there, since its own store had none of them.

**Cause.** A run knew its target by the number of the last run alone, and both had the number 1.

**Fix.** Each look also compares the run's record, which has a nonce.

**Test.** `TestAPausedBackupLeavesAloneATargetThatWasEmptiedForAnotherStore` in `internal/backup`, which failed before.

A run that is paused after its last look is [a bug of its own](late-manifest-hides-a-backup.md).
