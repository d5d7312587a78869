# Members believed a bucket that was put back by a moment

**State:** fixed for sound disks. Open if a member's disk gives errors. **Found by:** the project's own page of limits, which called it impossible to fix. A tester of the members, who did not write the code, showed it.

**How it showed.** All nodes were stopped just after a delete, and the object server came back without its entry. The key was back, and nothing was reported. The loss of both objects of the last entry was as silent, if all nodes died before its mark.

**Cause.** A member wrote its note every 500 ms, and not when it stopped.

**Fix.** A member overwrites a second file, `history.latest`, before it acknowledges a batch or shows it to a reader. So the note outlasts any end of the process. The first file is still synced in the background, and now also at the end.

That still left the last half second to a power failure on all members. So the leader now asks all three to sync that file, and acknowledges an entry once two have ([`secure.go`](../../internal/metadata/etcdnode/secure.go)).
Every rebuild takes two members, so one of them remembers. Syncs go to two slots in turn, and a torn one costs nothing.

**Options.** A last note at the end would not cover a kill. A sync on the leader alone would put one slow disk in the way of every write, and the other two could rebuild without it.
A sync beside the entry's trip would note what the bucket may never get, which is a false alarm.

**Two gaps in that,** found by a tester. A member that had joined without reaching the bucket had no note, and yet counted as having synced. It now takes the leader's, and any other counts only if its note has the entry.
And a leader whose wait had failed answered from the receipts, which now wait too. `secure_test.go` in `internal/metadata/etcdnode` shows both.

**What it does not cover.** A member of 505ead59, or one whose disk gives errors, counts as having synced, or else it could stop all writes.

**Cost.** For each batch, a call to both peers and the second quickest of three `fdatasync`s. One took 1.1 to 2.0 ms at the median, and 7 to 15 ms at the 99th percentile, on a virtual disk that other tests were using.
A member whose note is of an earlier catalog needs the bucket before it counts. So if it has joined without reaching that, and another member is down, all writes stop, though the leader has a majority. A tester saw that twice. To take the leader's note unchecked would discard what may be the only memory of lost entries.

**Tests.** `TestMembersThatAreKilledRightAfterAWriteRememberIt` and `TestNoWriteIsAcknowledgedBeforeMostMembersHaveSyncedTheirNotes` in `test`.
`TestANoteOutlastsItsProcessAtAnyMoment` and `TestANoteOutlastsAPowerFailureAtAnyMoment` in `internal/metadata/lineage`.
The second of the tests in `test` reads the page cache, and would pass without a sync. So `TestAnEntryIsAcknowledgedWhileOneMembersSyncHangsButNotTwo` in `internal/metadata/etcdnode` holds the syncs themselves, and `TestANotebooksSyncReachesTheKernel` shows that they are real. No power was cut.

**Checked** by a tester of the members' fixes, who wrote none of this. That a disk with errors counts as synced is a choice for availability, and its quick failure even beats a sound member's sync. It could count only when two sound members cannot answer. That is not built. `TestAMemberWhoseDiskGivesErrorsDoesNotCountAsSynced` is expected to fail, as is `TestWritesGoOnBesideAMemberWithAnEarlierNoteAndNoBucket`.
