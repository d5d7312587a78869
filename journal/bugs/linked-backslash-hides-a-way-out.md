# On versitygw, a key with a backslash changed an immutable object

**State:** fixed. **Found by:** a tester.

**How it showed.** A user of a link replaced and deleted an object under an immutable prefix, as `a\b/../GRCh38/ref.fa`, and read the parts of an open upload. A key that led out of the bucket was passed on too, and only the server refused it.

**Cause.** The gateway judged a key as a server on Windows would, to which `a\b` is two folders. On Linux it is one, so the same `..` climbs further.

**Fix.** A key or a prefix with both a backslash and a `..` between slashes of either kind gets 403. Without `..`, the two readings lead to the same folders.

**Test.** `TestABackslashHidesNoWayOutOfALinkedFolder` in `internal/s3api`, which fails without the fix.

**Cost.** Such a key cannot be used through a link, even on S3.
