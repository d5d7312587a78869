# Salvage gave a bucket to a user whose CreateBucket had been refused

**State:** fixed. **Found by:** a tester.

**How it showed.** The entry that created a bucket was lost. Another user's refused CreateBucket of that name survived, and after salvage that user owned the bucket and its objects.
Review found the same for the last owner of a name, if the deletion of that bucket was lost.

**Cause.** Salvage applied the refused command, and took the first owner's later requests for that bucket's.

**Fix.** A CreateBucket [logs whether its name was free](salvage-leaves-out-a-right-copy.md). After a loss it gives the bucket an owner only if that shows it to have succeeded. If it raced with a lost entry,
the bucket is ownerless, the report says who asked for it, and the operator says who gets it. So it is with a bucket whose requests name a second incarnation.

An earlier release's log does not say. The incarnation in later requests shows a refusal, unless the lost entries held other commands first. Then the surviving entries are those of a creation that succeeded,
so no salvage can be right in both cases, and it [asks the operator](salvage-guesses-in-an-older-log.md). Such a log ends with the first checkpoint after the upgrade.

**Test.** `TestSalvageGivesNoBucketToAStrangerWhateverElseIsLost`, `TestSalvageGivesNoBucketToTheLastOwnerOfItsName` and `TestSalvageGivesNoBucketToOneWhoseCreationWasRefused` in `internal/metadata/commitlog`, which fail without the fix.

**Cost.** Format 4.
