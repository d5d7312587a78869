# A change of immutable prefixes that was interrupted skipped its wait, and a gateway served a stale object

**State:** fixed. **Found by:** review of [an earlier fix](linked-prefixes-differ-in-a-rollout.md). No release had it.

**How it showed.** A restarted gateway removed the old declaration, and the commit of its own failed. At its next try it remembered objects at once. A PUT that an old gateway had admitted landed afterwards,
and the version before it was served until a restart. A crash, or a second gateway that started between the two commits, would do the same.

**Cause.** Only the call that had removed a declaration knew that the next one replaced it.

**Fix.** A lasting note is set before any removal. Each gateway reads it after it has first seen a declaration, so that a declarer which paused cannot get it wrong either (`linked/prefixes.go`).

**Test.** `TestADeclarationThatIsInterruptedStillWaitsForChangesOnTheirWay` in `internal/s3api`, which fails without the fix.

**Cost.** One more note in format 5 for each link whose prefixes have changed. One more commit for each such change, and one more read for each declaration that a gateway sees.
