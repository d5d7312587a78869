# Salvage gave a bucket to a user whose CreateBucket had been refused

**State:** open. **Found by:** a tester.

**How it showed.** The entry that created a bucket was lost. Another user's refused CreateBucket of that name survived, and after salvage that user owned the bucket and its objects.

**Cause.** Salvage applied the refused command, and took the first owner's later requests for that bucket's.

**Fix, in part.** Those requests name the bucket's incarnation. If that is too low to be the surviving creation's, the bucket is ownerless, and the operator says who gets it. That evidence fails if the lost entries held other commands first, so each CreateBucket that is applied after a loss is also reported with its owner. And a gateway now refuses another's name before the log, so only older logs and races hold such a command.

**What is left.** If such a command survives, and the lost entries held other commands before the creation, nothing tells it from a creation that succeeded. Calling every bucket that was created after a loss ownerless would cure that, but would take each from its real owner and give them all to one account.

**What a user can do.** Before `--accept-loss`, read each `Doubt` of a CreateBucket. If it names the wrong owner, take that user out of the users file first. That keeps the objects private, and they can then be copied out with a key for that account.

**Test.** `TestSalvageGivesNoBucketToOneWhoseCreationWasRefused` in `internal/metadata/commitlog`, which fails without the fix. `TestSalvageGivesNoBucketToAStrangerWhateverElseIsLost` shows what is left, and is expected to fail.

**Cost.** None.
