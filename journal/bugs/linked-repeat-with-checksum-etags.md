# With versitygw's `--data-integrity-etag`, the repeat of a successful Complete got NoSuchUpload

**State:** fixed. **Found by:** review.

**How it showed.** On real processes, every such repeat got 404, though the object had been made.

**Cause.** A repeat succeeds [only if the key has the upload's parts](linked-complete-that-made-nothing.md), which was judged by an MD5 of their ETags. With that flag the object's ETag is its checksum.

**Fix.** The gateway asks for the size of each of the object's parts, and computes that checksum from the client's list. With one part and three, and with no algorithm, CRC32 and SHA-256, repeats then got 200, and aborted uploads of the same bytes 404.

**Test.** `TestACompleteCanBeRepeatedWhereETagsAreChecksums` in `internal/s3api`, which fails without the fix.

**Cost.** On such a server a repeat costs a HEAD for each part, and a Complete over an object of the last 15 minutes waits up to 1.2 s.
