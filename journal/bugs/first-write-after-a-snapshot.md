# The first write after a snapshot was acknowledged by the restored store, without its bytes

**State:** fixed. **Found by:** a tester, in what [an earlier fix](write-in-flight-enters-a-restored-bucket.md) left.

**How it showed.** The members and the object server died during a PUT's commit, and came back at once on a snapshot that had every entry. The PUT got 200. Its key gave 503 for good, and the restored version's bytes were collected.

**Cause.** The restore took only that write's segments, after the look for them. The rebuilt catalog lacked no entry, so it took the commit when that was sent again.

**Fix.** A PUT, a copy and a Complete note which catalog stands before their bytes are stored or looked for. The appender of any other takes nothing, and says so. The gateway then lists the segments,
and sends the commit again only if they are there (`RestingOn` in `commitlog/deliver.go`). So does a part, which a tester showed to get 200 too. An announced one looks before its answer, if the catalog has changed.
A gateway that knows of no catalog yet looks again in any case; at first it never did (`TestACommitThatMeetsARebuiltCatalogNeedsItsBytesStill` in `internal/store`).
It takes a rebuild to show a restore: [one under running members](restore-under-running-members.md) is another matter.

**Test.** `TestTheFirstWriteAfterASnapshotEntersARebuiltCatalogOnlyWithItsBytes` and `TestAPartThatSpansARebuildIsAcknowledgedOnlyWithItsBytes` in `internal/metadata/commitlog`, which fail without the fix. In the tester's case the key keeps its restored version.

**Cost.** 16 more bytes in each commit's call and one in its answer, which are part of format 5. A write that spans a rebuild lists its segments within its commit's time limit, and gets 503 if that is too short.
