# A refused backup from a copy of the store shut the original out of its target

**State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** A copy of the bucket went further than the original, and was refused the original's target. The original's next backup was then refused too, as having gone back.

**Cause.** A run records how far its store has got, and did so before it had looked for the last backup's trace.

**Fix.** A run that would raise that number first looks for the trace.

**Cost.** A few more listings and reads for each backup.

**Test.** `TestABucketThatHasGoneBackAndOnDoesNotReplaceItsBackup` in `internal/backup`.
