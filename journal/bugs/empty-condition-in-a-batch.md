# DeleteObjects took an empty condition for none

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** An `Object` with an empty `ETag`, `Size` or `LastModifiedTime` was deleted, where a single DELETE gets 400.

**Cause.** Absent and empty were one value.

**Fix.** They are told apart, and that key gets `InvalidArgument`.

**Test.** `TestAnEmptyConditionInABatchDeletesNothing` in `internal/s3api` fails without the fix.

**Cost.** None expected, and none was measured.
