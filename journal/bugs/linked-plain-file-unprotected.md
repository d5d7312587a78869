# Over a linked file without an ETag, a copy onto itself or a late PUT undid an acknowledged write

**State:** fixed. **Found by:** a tester.

**How it showed.** A program had put the file in versitygw's folder. A PUT was acknowledged during a copy of the key onto itself, whole or in parts, and the old bytes came back. A PUT that was held
for longer than its lock replaced a later write too.

**Cause.** All three relied on `If-Match`, and without an ETag they had no condition.

**Fix.** Such a PUT or Complete is sent with `If-None-Match: *`, which on versitygw holds until the key is written through it. Under the lock, a single copy also requires the same size, date and ETag.
A copy in parts notes that its source had no ETag, and its Complete requires that the key exists and still has none. A program that rewrites the file in the folder during a copy in parts is not noticed.

**Test.** The three tests with `WithoutAnETag` in their names in `internal/s3api/linked_plain_test.go`, which fail without the fix.

**Cost.** One more HEAD for that Complete. The note of an upload's source may hold `(none)`.
