# A write that Mayfly refused left a truncated object in a linked bucket

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Over HTTPS, a PUT whose client stalled, or a copy whose source failed, got an error. On versitygw it had replaced the acknowledged object with the bytes sent so far.

**Cause.** Closing a TLS connection sends a farewell first, and the server took that for the body's end. Many bodies had no checksum by which it could have told.

**Fix.** A connection writes nothing once its request has ended, so the server sees only a reset. A body with no checksum, MD5 or signed hash gets a CRC32 as a trailer, or for a part its upload's algorithm. That also holds behind a proxy that closes politely.

**Test.** `TestABodyThatFailsIsBrokenOffWithoutTLSsFarewell` in `internal/linked` and `TestEveryBodyReachesALinkedBucketWithAChecksum` in `internal/s3api`. Each fails without its half of the fix.

**Cost.** The bucket must accept checksums in trailers, as current SDKs send them. A part without a checksum costs one more request, to learn its upload's algorithm. Not measured.
