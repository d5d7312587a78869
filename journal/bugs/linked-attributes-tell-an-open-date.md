# GetObjectAttributes told a linked date that a later version could get

**State:** fixed. **Found by:** review, and a tester.

**How it showed.** With that date, `If-Unmodified-Since` passed a later version of the same second, in 6 of 871 reads of busy keys.

**Cause.** It was left out of [the fix for reads and listings](linked-unmodified-since.md).

**Fix.** It waits as a HEAD does.

**Test.** `TestTheAttributesOfALinkedObjectTellNoDateThatALaterVersionHas` in `internal/s3api`, which fails without the fix.

**Cost.** Up to 1.2 s and one more request, for an object that has just been written.
