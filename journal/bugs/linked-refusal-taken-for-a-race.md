# A linked change that the bucket rightly refused got 503 for ever

**State:** fixed. **Found by:** a tester, attacking [the lock on linked keys](linked-late-write.md), which caused it.

**How it showed.** A delete whose size or date did not match got SlowDown in place of 412, and failed its whole batch. So did a PUT of `d` beside a
folder `d/`, in place of 409.

**Cause.** Every 412 was taken for the failure of the gateway's own condition.

**Fix.** The gateway judges size and date on the HEAD that it makes anyway. If a key is twice seen absent and the bucket still refuses,
the change is [sent without the condition](linked-condition-never-holds.md).

**Test.** `TestALinkedDeleteWhoseSizeOrDateDiffersGets412` and `TestAPutOverAFolderGetsTheBucketsOwnRefusal` in `internal/s3api` fail without the fix.

**Cost.** That last send has only the lock and the short signature.
