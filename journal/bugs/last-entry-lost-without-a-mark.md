# If the log's last entry was lost before it had a mark, an acknowledged delete reappeared

**State:** fixed. No fix is possible if its copy is lost too, just as all nodes die. **Found by:** review of ced245f.

**How it showed.** A key was deleted, all nodes were killed at once, and the last object under `log/` was removed. The rebuild served the key again. During an outage of the bucket the window was as long as the outage.

**Cause.** Marks are written after the answer, so for a moment nothing but the entry itself showed that it had been applied.

**Fix.** Each entry has [a whole copy](../../docs/design/format.md#the-copy-of-an-entry), which is created at the same time, and nothing is applied until both are there. The copy has one key for each number. With a key for each rival's copy, a rebuild could not tell which had won, and would have to refuse although nothing was lost. So a loser's copy is overwritten before the winner is applied. One lost or damaged object now costs nothing, and needs no salvage.

If both objects of the last entry are lost, and every node dies in the third of a second before its mark, the bucket is exactly as it was before that write, and nothing else is left.
Waiting for the mark would only make that three objects: whatever a write stores before its answer, the loss of all of it looks like no write.

**Test.** `TestLosingOrDamagingOneObjectOfAnEntryCostsNothingEvenWithoutAMark`, `TestNoCommitIsAnsweredBeforeItsCopyIsStored` and `TestARivalsCopyGivesWayToTheEntryThatWon` in `internal/metadata/commitlog`, which fail without the fix. Each run of the simulation checks that what was applied is stored twice, and has a planted bug for it.

**Cost.** Format 3. Twice the requests and the storage for the log, also in a rebuild. A commit waits for the slower of two requests; not measured on a cluster.

The simulation draws a fault for each call, so the further calls made more writes fail: `TestUploadSeeds` ended with 18,929 parts acknowledged and 19,518 of unknown fate, and demands more of the first. The test is unchanged. An appender that catches up now lists the log and reads only what is there, and a rebuild makes fewer requests, and more of them at once, and hedges its listings. A leader asks for fewer trials of the bucket: none for a failure whose repeat succeeds, and one a second at most while it passes them. The run now ends near 19,800 against 17,800. Asking for one entry before the other twelve saved more, but its further trip failed `TestAStarvedAppenderThatStopsStallsTheOthersUnderThreeSeconds`.
