# If the object server's clock was fast, Last-Modified was in the future

**State:** the vote among clocks that is described here has been [removed](../last-modified.md#whose-clock). **Found by:** a tester. It came with [the second clock](one-wrong-clock.md).

**How it showed.** With only the server's clock 120 s fast, `aws s3 sync` skipped a file that had been edited just after its upload and had kept its size. `If-Unmodified-Since` with the present time got 412. A gateway whose clock is fast did the same.

**Cause.** A write is dated by the later of its gateway's clock and the bucket's. Two clocks cannot tell which is wrong.

**Fix.** A gateway asks the catalog's leader for the time with each [proof](copy-of-the-bucket.md). If the leader agrees with the earlier of the two clocks, writes are dated by that one (`Clock.Date`), and no answer's `Date` is later.
The leader may share the gateway's machine, and the two must not outvote a bucket that is right. So the later clock stands if a client has signed by it in the last 15 minutes. [Every client counts](two-slow-clocks-outvote-the-bucket.md).
It also stands if it is over 15 minutes ahead, where S3 refuses signatures anyway. That bounds what two slow clocks can take from a lifecycle rule. Expiry, tickets and the judging of late writes use the clocks as before.

**Test.** `TestAFastClockOfTheBucketDatesNothingInTheFuture` in `internal/backing`, and `TestNeitherAWriteNorAnAnswerIsDatedByAFastBucket` in `internal/s3api`, which fail without the fix.

**Cost.** One call to the leader for each gateway every 10 s. If a gateway and the leader are both slow, and no client shows it, dates are as slow, by 15 minutes at most. That cannot be told from a fast bucket.
