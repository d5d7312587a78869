# A key that may only read pinned 3 GB with refused deletes

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** 500 clients each sent a DeleteObjects with a key of 6 MB, and did not read the answer.

**Cause.** The keys were kept for the access log until the answer had been sent, outside any budget, and the answer quoted them whole.

**Fix.** A batch is logged before its answer is sent, while it still holds its share of the budget for documents. Text that is far too long is cut in
the answer.

**Test.** `TestABatchHoldsNoKeysWhileItsAnswerWaits` in `internal/s3api` fails without the fix.

**Cost.** A batch's line gives the size of its answer, and not what its client took, and its time ends before the sending.
