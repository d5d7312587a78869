# A linked copy told a date that a later version could get

**State:** fixed. [One rule for dates](../one-rule-for-dates.md) has since replaced the fix below. **Found by:** a tester.

**How it showed.** With no fault. A key was written again in the second of a CopyObject. A read with the copy's `LastModified` in `If-Unmodified-Since` got the later bytes.
With a gateway whose clock is ahead of the bucket's, `If-Modified-Since` got a stale 304 too.

**Cause.** The copy is sent as a PUT, whose answer has no date. The gateway told the time of its own clock.

**Fix.** The copy asks the bucket for the date, and [waits out its second as a read does](linked-unmodified-since.md), without the key's lock (`DateOfWritten` in `linked/dates.go`).
It tells an earlier date, which no later version has either, if its version was replaced within that second, if the bucket does not answer, or if the wait would take a request of under 3 s beyond 2.3 s.

**Test.** `TestTheDateOfALinkedCopyIsNotThatOfALaterVersion` in `internal/s3api`, which fails without the fix, and `TestAWrittenVersionIsToldItsOwnDateOnlyIfNoLaterOneHasIt` in `internal/linked`.

**Cost.** A CopyObject into a linked bucket takes two HEADs and up to 1.2 s more. One that had taken 1 to 3 s by itself may tell a date that is a second or two early, so `If-Unmodified-Since` with that gets 412, and the client must ask for the date.
