# A resumed backup kept a spoilt segment, and deleted the last sound version

**State:** fixed. **Found by:** [this journal](backup-copies-spoilt-bytes.md), and shown at 505ead59 by a tester who did not write the code.

**How it showed.** A backup was interrupted after the server had copied a spoilt segment. The next run exited with 0, and the key could not be read from the backup any more. A segment that was overwritten in the target was never replaced.

**Cause.** A run took a listed key of the right size for a sound segment.

**Fix.** A segment counts only if this run has checked it, or the last finished backup names it and it is older than that backup's manifest. For any other, the run asks the server for its checksum, and reads it if that is absent or differs. A spoilt one is deleted and copied again. `fsck` uses the same test (`backing/segment.go`).

**Options.** The date alone would not do, since an overtaken run may finish after a later one has left a spoilt copy. To read the whole target would make each backup cost as much as the first.

**Tests.** `segments_test.go` in `internal/backup`, whose two tests fail without the fix. The lab's server tells no stored checksum, so only the way through reading has been run.

**Cost.** One more scan of a catalog, and a HEAD or GET for each segment that an unfinished run has left. Not measured.

**Since then.** [Bytes that rot on the target's disks](backup-misses-rot-in-its-target.md) keep their date, so this is now only the way of `--trust-target`.
