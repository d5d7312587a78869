# A linked Complete that failed after the bucket's 200 was logged as a success

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The bucket sent 200 and then an error, as S3 may. The access log had status 200 and no code.

**Cause.** The answer was relayed without being read.

**Fix.** The gateway reads the whole answer, and treats an error in it as any other. Meanwhile it keeps its client waiting with spaces, as for a copy.

**Test.** `TestACompleteThatFailsAfterTheBucketsStatusIsAFailure` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
