# A key that might write somewhere could add to the log with requests that were denied

**State:** fixed. **Found by:** [an earlier fix](stranger-adds-to-the-log.md) admitted it.

**How it showed.** With `Mayfly-Repeat` and a made-up id, a PUT to another's bucket got its 403 only after a commit. So did one with a key whose policy allowed only reads.

**Cause.** Only the key's own limits were judged before the recall.

**Fix.** `checkMayRecall` first judges the policies, and the bucket's or the object's ACL. If the bucket is gone, the policies alone decide: the first try may have deleted it, and its name is anybody's.
To sign the ids would have been exact, but the last release's gateways would refuse them.

**Test.** `TestOnlyWhoMayWriteHasAnEarlierTryRecalled` in `internal/s3api`, which fails without the fix.

**Cost.** One more read of the catalog for each repeat. A guest who loses the right between two tries gets 503 in place of 403.
