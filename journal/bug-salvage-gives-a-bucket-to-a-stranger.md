# Salvage gave a bucket to a user whose CreateBucket had been refused

**State:** fixed. **Found by:** a tester.

**How it showed.** The entry that created a bucket was lost. Another user's refused CreateBucket of that name survived, and after salvage that user owned the bucket and its objects.

**Cause.** Salvage applied the refused command, and took the first owner's later requests for that bucket's.

**Fix.** Those requests name the bucket's incarnation. If that is too low to be the surviving creation's, the bucket is ownerless, and the operator says who gets it. That evidence fails if the lost entries held other commands first, so each CreateBucket that is applied after a loss is also reported with its owner. And a gateway now refuses another's name before the log, so only older logs and races hold such a command.

**Test.** `TestSalvageGivesNoBucketToOneWhoseCreationWasRefused` in `internal/metadata/commitlog`, which fails without the fix.

**Cost.** None.
