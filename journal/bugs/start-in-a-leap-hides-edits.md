# If a gateway starts while the bucket's clock is minutes ahead, `aws s3 sync` can skip an edit

**State:** open. **Found by:** a tester, by reading the code.

**How it shows.** Objects are dated ahead then, so an edit of the same size looks older than its object.

**Cause.** A gateway that has just started has no earlier reading, and cannot tell a leap of the bucket's clock from an error of its own. It follows the bucket, [as S3's own dates would](short-leap-of-the-buckets-clock.md).

**A way to a fix.** Ask the members for their time when the two clocks disagree at the start. It has not been tried.

**Expected to fail:** `TestAGatewayThatStartsDuringALeapDatesNoWriteAhead`.
