# Members believed a bucket that was put back by a moment

**State:** fixed. **Found by:** the project's own page of limits, which called it impossible to fix. A tester of the members, who did not write the code, showed it.

**How it showed.** All nodes were stopped just after a delete, and the object server came back without its entry. The key was back, and nothing was reported. The loss of both objects of the last entry was as silent, if all nodes died before its mark.

**Cause.** A member wrote its note every 500 ms, and not when it stopped.

**Fix.** A member overwrites a second file, `history.latest`, before it acknowledges a batch or shows it to a reader. So the note outlasts any end of the process. The first file is still synced in the background, and now also at the end.

That still left the last half second to a power failure on all members. So the leader now asks all three to sync that file, and acknowledges an entry once two have ([`secure.go`](../../internal/metadata/member/secure.go)).
Every rebuild takes two members, so one of them remembers. Syncs go to two slots in turn, and a torn one costs nothing.

**Options.** A last note at the end would not cover a kill. A sync on the leader alone would put one slow disk in the way of every write, and the other two could rebuild without it.
A sync beside the entry's trip would note what the bucket may never get, which is a false alarm.

**Two gaps in that,** found by a tester. A member that had joined without reaching the bucket had no note, and yet counted as having synced. It now takes the leader's, and any other counts only if its note has the entry.
And a leader whose wait had failed answered from the receipts, which now wait too. `secure_test.go` in `internal/metadata/etcdnode` shows both.

**A disk that gave errors** counted as synced, so that it could not stop writes, and its quick failure even beat a sound member's sync. A tester of the members' fixes objected.
It now counts only once a write and a sync have succeeded. A failed sync is made again in the same slot, since the last answer rests on the other. To count it when two sound members cannot answer would have kept the loss for just that case.
The file's room is reserved at the start, so that deletes go on when the disks are full.

**A member with an earlier catalog's note** needed the bucket before it counted. If it had joined without reaching that, and another was down, all writes stopped, where 505ead59 went on. A tester saw that twice.
To take the leader's note in its place would discard what may be the only memory of lost entries. So it keeps both, and a rebuild must satisfy each.
It takes the second only after the leader has needed it for half a second. Or else a member that is about to object to a wrong bucket would note that bucket too, and later refuse the right one.

**What it does not cover.** A member of 505ead59 counts as having synced, or else no write would pass a rolling upgrade.

**Cost.** For each batch, a call to both peers and the second quickest of three `fdatasync`s. One took 1.1 to 2.0 ms at the median, and 7 to 15 ms at the 99th percentile, on a virtual disk that other tests were using.
Writes stop while two members are down or have failing disks.

**Tests.** `TestMembersThatAreKilledRightAfterAWriteRememberIt` and `TestNoWriteIsAcknowledgedBeforeMostMembersHaveSyncedTheirNotes` in `test`.
`TestANoteOutlastsItsProcessAtAnyMoment` and `TestANoteOutlastsAPowerFailureAtAnyMoment` in `internal/metadata/lineage`.
The second of the tests in `test` reads the page cache, and would pass without a sync. So `TestAnEntryIsAcknowledgedWhileOneMembersSyncHangsButNotTwo` in `internal/metadata/etcdnode` holds the syncs themselves, and `TestANotebooksSyncReachesTheKernel` shows that they are real. No power was cut.
`TestAMemberWhoseDiskGivesErrorsDoesNotCountAsSynced` and `TestWritesGoOnBesideAMemberWithAnEarlierNoteAndNoBucket` there were expected failures, and pass unchanged.
`TestASyncThatFailsIsReportedAndMadeAgain` and `TestALaterNoteIsKeptBesideTheEarlierUntilThatPassesOn` are in `internal/metadata/lineage`.
