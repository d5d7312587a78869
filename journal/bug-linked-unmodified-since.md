# `If-Unmodified-Since` lets a later linked version of the same second pass

**State:** open. **Found by:** review of ced245f.

**How it showed.** A client reads a linked object's date, and the key is written again within that second. A read with that date in `If-Unmodified-Since` gets the new bytes, and not 412.

**Cause.** Dates come in whole seconds, and a linked bucket does not say whether a second saw two versions. Anybody may write to it directly, so Mayfly cannot keep count as it does in its own buckets.

**Fix.** None. The request is the same whichever version the client saw. Refusing every object's own date would close it, but would answer 412 for every object that has not changed, which is wrong far more often.

**What a user can do.** Send `If-Match` with the ETag.

**Test.** `TestIfUnmodifiedSinceTellsTwoLinkedVersionsOfOneSecondApart` in `internal/s3api` is expected to fail.

**Cost.** None.
