# A backup that mends a rotted segment can take it from the finished backup

**State:** fixed. **Found by:** a tester of [the fix for rot](backup-misses-rot-in-its-target.md), who did not write it.

**How it showed.** One bit of a backup's segment was changed, which left 11 of 12 ranges readable. The next run was killed as it mended that, or had its PUT refused, and none was left.
If its DELETE arrived late, a backup that had exited with 0 lacked the object.

**Cause.** A segment is only ever written if it is absent, so the mend deleted it first.

**Fix.** One PUT without a condition replaces it, as it does a segment of the wrong size. A late one writes the same bytes. It saves a request.

**The same mistake** was made for a segment that a server had just copied wrongly. It is now mended alike.

**Test.** `TestAMendThatFailsLeavesWhatIsSoundOfARottedSegment`, and `TestACopyThatItsServerDoesNotVouchForIsReadBack`, which forbids any DELETE.
