# A backup does not notice bytes that have rotted in its target

**State:** open. **Found by:** the author of [the fix that it is left over from](resumed-backup-takes-spoilt-bytes.md).

**How it shows.** A segment of a finished backup changes on the target's disks, and keeps its size and date. Later backups exit with 0, and leave it. An export of the backup names it, and once it is deleted, the next backup replaces it.

**Cause.** Only a read shows such damage, and a backup reads nothing that the last one has checked.

**Options, neither built.** To read everything makes each backup a download of the whole store. To read a share in each run only shortens the time for which the damage stays.

**Test.** `TestABackupMendsASegmentThatHasRottedInPlace` in `internal/backup`, an expected failure.
