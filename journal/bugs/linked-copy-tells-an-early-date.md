# A slow linked copy told a date that its object did not have

**State:** fixed. [One rule for dates](../one-rule-for-dates.md) has since replaced the fix below. **Found by:** a tester who did not write the code; [the earlier fix](linked-copy-tells-an-open-date.md) had admitted it.

**How it showed.** A copy that took 1 to 3 s told a date a second or two early. `If-Unmodified-Since` with that got 412.

**Cause.** To answer within 3 s, `DateOfWritten` made a date up rather than wait for the end of its second.

**Fix.** It always waits. If the bucket does not tell the date, the result has no `LastModified`. A first fix answered 503 then, though the copy had been made.
To tell the true date without the wait would bring back the earlier bug, and holding the lock meanwhile would not stop direct writers.
Only a version that is replaced before its date is sealed is still told an earlier one, since its own may now be another version's.

**Cost.** Such a copy takes up to 1.2 s longer, so one that a fault has delayed can pass 3 s.

**Test.** `TestASlowLinkedCopyTellsItsObjectsDate` in `internal/s3api` fails without the fix, and `TestACopyThatHasLandedSucceedsThoughItsDateIsNotKnown` with the first one.
