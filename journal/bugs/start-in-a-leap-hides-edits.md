# If a gateway started while the bucket's clock was minutes ahead, `aws s3 sync` could skip an edit

**State:** fixed, but for a start of all nodes. **Found by:** a tester, by reading the code.

**How it showed.** Objects were dated ahead then, so an edit of the same size looked older than its object.

**Cause.** A gateway that has just started has no earlier reading, and could not tell a leap of the bucket's clock from an error of its own. It followed the bucket, [as S3's own dates would](short-leap-of-the-buckets-clock.md).

**Fix.** Before it dates anything, a gateway asks a member for that member's steady reading of the bucket's clock, and for how long a leap has lasted. It then judges the bucket's answers as if it had been running.
The member's own machine has no say. That was the first idea, but it is [the vote that was removed](../last-modified.md#whose-clock), in which two slow machines outvote a bucket that is right.

**What cannot be fixed.** If the member has started in the leap too, no node has seen the bucket's clock before it. A bucket that is 14 minutes fast and machines that are all 14 minutes slow then give the same readings, and need opposite choices.
A member of 62376a93, or one that does not answer within 2 s, leaves the gateway as it was.

**Cost.** One call at a gateway's start.

**Tests.** `TestAGatewayThatStartsDuringALeapDatesNoWriteAhead` in `internal/base/clock`, and `TestAGatewayThatStartsInALeapOfTheBucketsClockLearnsOfIt` in `test`, which fails without the call.
