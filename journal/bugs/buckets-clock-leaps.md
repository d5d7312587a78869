# A leap of the bucket's clock expires new objects

**State:** fixed. **Found by:** a tester of the core, who did not write the code.

**How it showed.** For 2 s the bucket's clock was 400 days behind, and it refused every request for that. Tiny PUTs waited for the log, and got 200 afterwards. Under a rule of 30 days, 21 of 71 were gone 25 s later.
A clock that was ahead dated every later version of the key in the future.

**Cause.** A gateway took the time from the `Date` of any answer, however far off, and of refusals too.

**Fix.** A `Date` that is over 15 minutes from both the machine's clock and the bucket's earlier answers dates nothing, and lengthens no ticket. Nor does a 5xx's, which may be a proxy's.
Whether a span has ended is still judged by the earlier of the machine's clock and whatever the bucket says. It costs nothing.

The tester proposed to ignore every `Date` that is far from the machine's. But then a gateway whose own clock is wrong from its start would date objects by that. So the first success is believed, wherever it lies.
A server that checks a signature's date, as S3 does, gives no such success beyond 15 minutes. One that does not, and is wrong just as a gateway starts, is believed until it is set right.

**Test.** `TestABucketsClockThatLeapsDatesNothing`. `TestTheClockFollowsTheBucketsBothWays` demanded that a leap of an hour lengthen tickets, and now demands that it does not.
