# DeleteObjects was answered while some of its deletes were still on their way to a linked bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The bucket throttled one key and was slow over another. The client got 503, repeated the batch, and wrote the second key again. The first delete then removed it.

**Cause.** The first error cancelled the wait for the other deletes, which the bucket already had.

**Fix.** A batch waits for every delete that it has sent.

**Test.** `TestABatchOfDeletesIsAnsweredOnlyWhenNoneIsUnderWay` in `internal/s3api`, which fails without the fix.

**Cost.** A batch that fails is answered as late as its slowest delete. Not measured.
