# An object was stored in a linked bucket with `Content-Encoding: aws-chunked`

**State:** fixed. **Found by:** a tester.

**How it showed.** On versitygw, first for a copy with a checksum, and then, once [every body had one](linked-truncated-object.md), for every copy and presigned PUT.

**Cause.** A body with a trailer was labelled so. S3 strips the label, and versitygw stores it.

**Fix.** Only AWS is sent the label. Other servers go by `x-amz-content-sha256`.

**Test.** `TestEveryBodyReachesALinkedBucketWithAChecksum` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
