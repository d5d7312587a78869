# A copy that a linked bucket answered with 304 got 200

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** A server refused a PUT's `If-None-Match` with 304. The copy was acknowledged, and nothing was stored.

**Cause.** 304 counted as success for every method.

**Fix.** It does so for GET and HEAD only. For a change it is PreconditionFailed.

**Test.** `TestAChangeThatTheBucketAnswersWith304HasFailed` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
