# After both objects of an entry are lost, writes are refused for a whole scan

**State:** open. Nothing is lost, and no answer is wrong. **Found by:** the project's own journal.

**Cause.** No write is acknowledged beyond a gap until a checkpoint covers it. Before it writes one, the upkeep looks for the bytes of every recent version, to tell a lost entry from a bucket that was put back.

**What was weighed.** Nothing was built. A checkpoint before the look would hide the log of a bucket that was put back. The leader could keep its entries since the checkpoint, and name the recent versions from them, but their bytes would still have to be looked for.

**What a user can do.** Leave retries on.

**Test.** `TestTheWaitAfterALostEntryDoesNotGrowWithTheRecentWrites` in `internal/metadata/commitlog`, which is expected to fail.
