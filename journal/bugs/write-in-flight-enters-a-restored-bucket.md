# A write that was under way entered the log of a restored bucket, and its key had neither version

**State:** fixed. **Found by:** a tester.

**How it showed.** The members and the object server died during a PUT, and came back at once on a snapshot. The PUT got 503. Afterwards its key gave 503 for good, and the restored version's bytes were collected.

**Cause.** The gateway sent its commit again, to the new catalog. Only the answer showed it that [the bucket had gone back](bucket-put-back.md), and by then the commit was applied. Its segments had gone with the restore.

**Fix.** A commit says how far its gateway had seen the log, and an appender whose catalog was rebuilt without that entry refuses it before it is logged (`commitlog/appender.go`).
If no entry was written since the snapshot, the log shows nothing: that case has [its own fix](first-write-after-a-snapshot.md).

**Test.** `TestACommitThatIsUnderWayDoesNotEnterTheLogOfAnEarlierState` in `internal/metadata/commitlog`, which fails without the fix. In the tester's case the key keeps its restored version.

**Cost.** 24 more bytes in each commit's call, which is part of format 5.
