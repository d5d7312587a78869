# A backup does not notice bytes that have rotted in its target

**State:** fixed. **Found by:** the author of [the fix that it is left over from](resumed-backup-takes-spoilt-bytes.md).

**How it showed.** A segment of a finished backup changes on the target's disks, and keeps its size and date. Later backups exit with 0, and leave it. An export of the backup names it, and once it is deleted, the next backup replaces it.

**Cause.** Only a read shows such damage, and a backup reads nothing that the last one has checked.

**Fix.** A backup reads and checks every segment that its target already has, and replaces those that fail. It copies what is lacking first, so a run that is killed has still got on. It sends no more than before.
`--trust-target` keeps the earlier way, for a target that is dear to read and checks its own disks.

**Options.** To read a share in each run only shortens the time for which the damage stays. The checksum that a server tells is the one that it once stored, so it shows no rot.

**A bug in the fix,** found by a tester: one wrong download had a sound segment deleted, even if the store had lost its own. A segment is now read twice, and deleted only with sound bytes in hand. `TestAWrongDownloadCostsNoSegmentOfAFinishedBackup` shows it.

**Cost.** Each backup but the first downloads the whole target, and holds up the store's garbage for as long. Not measured.

**Test.** `TestABackupMendsASegmentThatHasRottedInPlace` in `internal/backup`.
