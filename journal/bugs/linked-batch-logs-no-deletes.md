# A linked batch delete that failed halfway was logged as deleting nothing

**State:** fixed. **Found by:** a tester who did not write the code.

**How it showed.** The bucket answered one of 80 deletes with 500. Most keys were gone, and the access log named none.

**Cause.** `deleteMany` dropped the outcomes if there was an error.

**Fix.** The outcomes come with the error. A delete of unknown fate is logged as attempted.

**Cost.** None.

**Test.** `TestALinkedBatchThatFailsHalfwayLogsWhatItDeleted` in `internal/s3api` fails without the fix.
