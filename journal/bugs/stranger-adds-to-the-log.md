# A caller with no key could add entries to the log

**State:** fixed. **Found by:** reading the order of the steps in `s3api/call.go`.

**How it showed.** An unsigned PUT with the header `Mayfly-Repeat` and a made-up id got its 403, but only after a commit. So did one with a read-only key.
Anybody who reached the port could thus make the store pay for PUTs, and keep its log busy. No object could be read or changed.
While a lifecycle rule stopped writes, such a caller was also told which rule that was.

**Cause.** A repeat must be recalled before its bucket is looked up, since the first try may have deleted that. The checks that need no lookup stood behind the recall too.

**Fix.** `mayAttempt` judges the key first. Under `--allow-public-acls`, an unsigned repeat is recalled only if the bucket's ACL lets everybody write.

**Test.** `TestOnlyWhoMayWriteHasAnEarlierTryRecalled` and `TestAStrangerIsNotToldWhyWritesAreRefused` in `internal/s3api`, which fail without the fix.

**Cost.** If a key loses its right to write between two tries, the agent answers 503 where it could have passed on a 403.
A key that may write somewhere, or that only a policy limits, could still cause a recall, until [a later fix](denied-repeat-adds-to-the-log.md).
