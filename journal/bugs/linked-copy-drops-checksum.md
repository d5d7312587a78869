# A copy to or from a linked bucket lost its source's checksum

**State:** fixed. **Found by:** a tester.

**How it showed.** A copy that named no algorithm had no SHA-256, though its source had one.

**Cause.** Only the request's header was looked at.

**Fix.** The source's algorithm is the default.

**Test.** `TestACopyToOrFromALinkedBucketKeepsItsChecksum` in `internal/s3api`, which fails without the fix.

**Cost.** None expected, not measured.
