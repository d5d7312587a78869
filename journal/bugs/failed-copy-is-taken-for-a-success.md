# A client took a copy that failed after 10 s for a success, and deleted its source

**State:** fixed. **Found by:** a tester.

**How it showed.** `mc mv`, on minio-go 7.0.88, moved an object to a linked bucket that failed 12 s into the copy. It exited with 0, and the object
was in neither bucket.

**Cause.** As on S3, a long copy is answered 200, and its error follows in the body. That client reads any document there as the result, and an
error's has no field that it minds.

**Fix.** Such an error has a `LastModified` in [a form](late-copy-error-is-not-retried.md) that this client cannot read. Clients that know S3's rule still get the
error's code, which breaking the connection would have cost them. A script that looks only at the status is deceived, as on S3.

**Test.** `TestALongCopyShowsLifeAndEndsWithItsOutcome` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, and none was measured.
