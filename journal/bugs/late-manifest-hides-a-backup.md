# A paused backup's manifest hid the next backup in an emptied target

**State:** fixed, but for the last paragraph. **Found by:** the author of [an earlier fix](backup-outlasts-an-emptied-target.md), by reading.

**How it showed.** In a test that pauses a run at each request, the target was emptied and given another store's backup. The first run then stored its manifest and marks, with a higher number, and the new backup no longer opened.

**Cause.** Readers took the highest number, and nothing tied that to a run of this target. S3 cannot make a write depend on another key.

**Fix.** A run's draft is that tie, since it is stored before the run's last look. A run that finds its draft gone takes back what it has published, and fails. If it is killed first, members and the next backup delete such strays, and an export passes over them ([`strays.go`](../../internal/backup/strays.go)). Nothing new is stored.

**Options.** To pass over every manifest without a draft would open an older backup in silence when a newer one is damaged. So readers do that only in a target with one run's record.

**Test.** `TestALateManifestHidesNoBackupInATargetThatWasEmptied` in `internal/backup`, which fails without the fix.

**Cost.** Up to six listings for a backup, and five for an export.

**What is left.** If the run is also killed, and the target has by then become a store or has an unfinished run, the strays must be removed by hand. The bucket is refused until then, and nothing is lost.
Beside a second run's record, a stray mark looks like that run's own, from a backup that finished and then lost its checkpoint. A record gives only the least number that its run can have. To tell them apart, a mark would have to name its run, which was not tried.
