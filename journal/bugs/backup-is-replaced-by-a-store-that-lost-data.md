# A store that had lost data replaced the backup that still had it

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** A bucket was put back to an earlier state, and the store went on. Backups were refused only until its log passed the old number. The next one then replaced the last, and deleted the only bytes of the lost objects. After a salvage that happened at once. A checkpoint that lacked a record was copied too, although the sweep stops at one.

**Cause.** Only numbers were compared, and the count of records was thrown away.

**Fix.** Each run leaves a trace in the store's bucket, which names the restores so far, and the next requires it (`backup/source.go`). Comparing the catalog's opening was rejected, since a second rebuild hides the first. So was comparing `epoch-starts/`, since a cold copy that is put back starts at the same number again. The records are now counted against the head, and a catalog that is short goes only to a new target.

**Test.** `TestABucketThatHasGoneBackAndOnDoesNotReplaceItsBackup`, `TestASalvagedStoreDoesNotReplaceTheBackupOfWhatItLost` and `TestACatalogThatLacksARecordDoesNotReplaceItsBackup` in `internal/backup`. All failed before.

**Cost.** One tiny object for each backup, which stays. After a restore or a salvage, the next backup needs an empty bucket.
