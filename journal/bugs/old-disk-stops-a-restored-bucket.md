# After a restore, a member with its old disk stops the right bucket

**State:** open. **Found by:** a tester of [the fix that causes it](old-restore-admits-another-store.md), who did not write it.

**How it shows.** Two members with new disks serve a backup after `mayfly restore`. One dies, and the third starts with its disk from before the restore. It exits or blocks the rebuild, so the store does not serve, although two members are up. Nothing is lost. 505ead59 serves.

**Cause.** The restore's one use has named no note, and an unnamed note is void only beside two that list the restore.

**Way out.** Empty that member's directory, or stop the nodes and run `mayfly restore` again.

**Options, none of them built.**

- The use could void all notes of the store that the backup is of. Then a drill's restore would again admit the original's members to the backup, which serves old versions. That is the worse bug, so the fix stays.
- One note that lists the restore could outvote one that lacks it. But two disks look just the same if one of them was in a drill, and the other has the real history.

**Test.** `TestAnOldDiskBesideOneNewMemberDoesNotStopTheRestoredBucket` in `internal/metadata/lineage`, an expected failure.
