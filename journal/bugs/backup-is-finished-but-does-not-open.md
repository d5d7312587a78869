# A finished backup could be of no use

**State:** fixed. **Found by:** [a model's reading](../runs/reading-for-losses.md) of 38f739c0.

**How it showed.** In three ways. A table that was damaged in the target was named by every later backup: those failed for ever if they read it, and otherwise passed. A backup that had lost one empty object, its mark, counted as unfinished. And a store could be backed up into one of its own buckets, through a gateway. Also, a server that answered a copy with 400 or 405 got no backup at all.

**Fix.** A run reads the tables that it keeps, and copies a damaged one again. The mark has a copy. A run that finds its own record among the store's objects is refused. Those two statuses make the bytes pass through the machine.

**Test.** `TestABackupMendsATableThatIsDamagedInTheTarget`, `TestABackupOpensWithoutAnyOneObjectButASegment` and `TestAStoreIsNotBackedUpIntoItself` in `internal/backup`, and `TestAServerMayRefuseToCopyInAnyWords` in `internal/backing`. All failed before.

**Cost.** One more reading of the catalog from the target in each run. It was not timed.
