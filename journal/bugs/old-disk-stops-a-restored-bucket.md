# After a restore, a member with its old disk stops the right bucket

**State:** fixed. **Found by:** a tester of [the fix that causes it](old-restore-admits-another-store.md), who did not write it.

**How it showed.** Two members with new disks serve a backup after `mayfly restore`. One dies, and the third starts with its disk from before the restore. It exits or blocks the rebuild, so the store does not serve, although two members are up. Nothing is lost. 505ead59 serves.

**Cause.** The restore's one use has named no note, and an unnamed note is void only beside two that list the restore.

**Fix.** A note says when it last moved, and the record of a use says when it was made, and by which catalog. A note from before the use is now also void beside one that lists the restore, and in the catalog that has used it.
The second covers a member that starts while the others still rebuild.

**Options.**

- The use could void all notes of the store that the backup is of. Then a drill's restore would again admit the original's members to the backup, which serves old versions.
- One note that lists the restore could outvote any that lacks it. But two disks look like that too if one was in a drill, and the other has gone on with the real history. The times tell these apart.
  They never void a note by themselves. A clock that is ahead gives the old refusal, and a note of 505ead59, which has no time, is treated as that release does.

**Cost.** A rebuild waits for one more request in a row.

**Tests.** `TestAnOldDiskBesideOneNewMemberDoesNotStopTheRestoredBucket` and `TestAnOldDiskDoesNotStopTheRebuildThatUsesARestore` in `internal/metadata/lineage`.
