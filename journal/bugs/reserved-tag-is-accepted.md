# A tag named `aws:x` was accepted

**State:** fixed. **Found by:** a tester of the S3 protocol, who did not write the code.

**How it showed.** It got 200, where S3 reserves that prefix.

**Cause.** Nothing checked it.

**Fix.** Setting one on an object or a bucket gets InvalidTag. Stored tags stay, and lifecycle rules may still select by them.

**Test.** `TestNoTagCanHaveAReservedName` in `internal/s3api`, which fails without the fix.

**Cost.** None.
