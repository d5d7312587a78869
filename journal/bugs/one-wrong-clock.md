# One gateway's wrong clock expired fresh objects, and hid a new version from If-Modified-Since

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** With one gateway 40 days fast or slow, a rule of 30 days deleted objects that were a minute old. With the writer's gateway two minutes behind, a client that quoted the time of its download got 304 for a replaced object.

**Cause.** A write's date rested on its gateway's clock, and the time of an expiry on the collector's.

**Fix.** `backing.Clock` follows the `Date` of the bucket's answers on the monotonic clock. Versions, parts and uploads are dated by the later of the two clocks. Expiry and the sweep judge by the earlier. An answer's `Date` is the bucket's if the two differ.

A date is still taken before its commit, and HTTP's have whole seconds. So a client that quotes its own time can miss a write that was under way at that time, or came in the same second. `Last-Modified` has no such gap.

**Test.** `TestAFastCollectorExpiresNothingEarly` and `TestASlowWriterDoesNotMakeItsWritesOld` in `internal/metadata/gc`, which fail without the fix, and `TestTheClockFollowsTheBucketsBothWays` in `internal/backing`.

**Cost.** No request. On a server whose clock is ahead, dates were in the future, until [a third clock was asked](fast-clock-of-the-bucket.md). On one whose clock is behind, expiry is late by as much. On one that sends no `Date`, nothing expires and nothing is swept.
