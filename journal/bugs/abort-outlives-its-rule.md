# The abort of an old upload outlived its lifecycle rule

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** The collector judged an upload old. Its rule was removed, and a part was acknowledged. The collector's Abort then took the upload and that part.

**Cause.** Unlike an expiry, the abort was not conditional on the bucket's stamp.

**Fix.** The collector sends `ExpireUpload`, which is.

**Test.** `TestAnAbortDoesNotOutliveItsRule` in `internal/metadata/gc`, which fails without the fix.

**Cost.** A new kind of op, in format 3.
