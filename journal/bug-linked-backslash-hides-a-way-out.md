# On versitygw, a key with a backslash led out of a linked bucket

**State:** fixed. **Found by:** a tester.

**How it showed.** A user of a link read, replaced and deleted an object of a bucket that was not linked, as `a\b/../../other/secret`. Such keys also reached an immutable prefix, the parts of uploads, and the bucket's tags.

**Cause.** The gateway judged a key as a server on Windows would, to which `a\b` is two folders. On Linux it is one, so the same `..` climbs further.

**Fix.** A key or a prefix with both a backslash and a `..` between slashes of either kind gets 403. Without `..`, the two readings lead to the same folders.

**Test.** `TestABackslashHidesNoWayOutOfALinkedFolder` in `internal/s3api`, which fails without the fix.

**Cost.** Such a key cannot be used through a link, even on S3.
