# Members believed a copy of the bucket that had gone its own way

**State:** fixed, and later also for [notes that 505ead59 wrote](earlier-notes-believe-a-restarted-copy.md). **Found by:** the project's own page of limits, which called it impossible to fix. A tester of the members, who did not write the code, showed it.

**How it showed.** A snapshot of the bucket was opened for a drill, and took writes and a checkpoint. The original's members, with their disks, then served it: an acknowledged object was gone, and a deleted one was back.

**Cause.** A note was compared only by its entry's hash, and passed if a checkpoint had replaced that entry.

**Fix.** A copy goes its own way only under a catalog of its own, and truncation keeps the traces of catalogs. A note now names its epoch and that epoch's founders, and a rebuild notes its epoch beside the number at which it began.
A bucket is refused if it has another record of the note's epoch, or if a later epoch began there before the noted entry. A member that joins a serving catalog makes the same test.

**Options.** The numbers under `epoch-starts/` alone would do, but a deposed leader that wakes in its rebuild can leave one in the middle of its own epoch, which would be a false alarm. They are used only where an earlier release has left nothing better.
A chain of hashes in the manifest would be dropped by any member of an earlier release that saves a checkpoint.

**A wrong guess.** The first draft also put the store's tag into the trace. That depends on the bucket's name, so the trace never matched.

**Earlier releases** leave a start that names no epoch, so a copy that only they had served still passed. If an epoch after the note's has left no start of its own, two more things now count.
One is such a start before the noted entry. The other is the head that every member's checkpoint carries in its tables, which says where its catalog began.
That head also clears a deposed leader's start, if the note's own catalog saved it. A false alarm takes such a start, then a later catalog of an earlier release with a checkpoint, and then a disk from before both.

**Cost.** One more empty object for each rebuild. In that last case, a few parts of the checkpoint are read.

**Tests.** `TestMembersRefuseACopyThatHasGoneItsOwnWayBeyondACheckpoint` in `test`, and `lineage_test.go` in `internal/metadata/lineage`.
