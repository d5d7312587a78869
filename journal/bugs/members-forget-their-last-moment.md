# Members believed a bucket that was put back by a moment

**State:** fixed. **Found by:** the project's own page of limits, which called it impossible to fix. A tester of the members, who did not write the code, showed it.

**How it showed.** All nodes were stopped just after a delete, and the object server came back without its entry. The key was back, and nothing was reported. The loss of both objects of the last entry was as silent, if all nodes died before its mark.

**Cause.** A member wrote its note every 500 ms, and not when it stopped.

**Fix.** A member overwrites a second file, `history.latest`, before it acknowledges a batch or shows it to a reader. So the note outlasts any end of the process. The first file is still synced in the background, and now also at the end.

**Options.** A last note at the end would not cover a kill. One file that is overwritten in place could be torn by a power failure, which loses the whole note.
A sync for each batch would also cover the case below, but puts a slow disk in the way of every write.

**What is left.** The last half second is not noted if the power fails on all members. That matters only if the bucket also loses what it had acknowledged in that time.

**Cost.** One write of about 300 bytes to the page cache for each batch, on each member.

**Tests.** `TestMembersThatAreKilledRightAfterAWriteRememberIt` in `test`, and `TestANoteOutlastsItsProcessAtAnyMoment` in `internal/metadata/lineage`.
`TestANoteOutlastsAPowerFailureAtAnyMoment` in `internal/metadata/lineage` shows what a power failure takes, and is expected to fail.
