# An export of a backup went on in the next backup

**State:** fixed. **Found by:** a tester of backups, who did not write the code, at 505ead59.

**How it showed.** The next backup finished while the last was being exported. The export exited with 0, with keys of both, and without one that had been renamed in between.

**Cause.** A scan that misses a table follows the bucket to its next checkpoint. That suits a running store, but a backup is promised to be of one moment.

**Fix.** The scan of a backup fails there, and says why. To start again by itself would not do: an export deletes nothing, so the first backup's keys would stay.

**Test.** `TestAScanOfABackupDoesNotGoOnInTheNext` in `internal/export`, which fails without the fix.

**Cost.** Such an export must be run again.
