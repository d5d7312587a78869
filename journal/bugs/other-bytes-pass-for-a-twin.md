# A linked Complete made an object of a part that it had not chosen, under KMS

**State:** fixed. **Found by:** a tester of [the fix that caused it](linked-part-changes-its-etag.md), who did not write that.

**How it showed.** A part got 503, and its repeat 200. Within a minute, other bytes of that size replaced it, directly or through a gateway of 505ead59. A Complete with the repeat's ETag got 200, and the object held the other bytes. S3 answers InvalidPart.

**Cause.** The failed try was known by its size and date alone.

**Fix.** The bucket must list the part with the checksum that it gave the repeat. For an upload without checksums, that undoes the earlier fix: a needless InvalidPart is better than wrong bytes. A shorter time would not stop a direct writer, and a part cannot be read back.

**Test.** `TestOtherBytesOfTheSameSizeDoNotPassForTheFailedTryOfAPart` in `internal/s3api` fails without the fix.
