# If the object server's clock is fast, Last-Modified is in the future

**State:** open. **Found by:** a tester. It came with [the second clock](bug-one-wrong-clock.md).

**How it showed.** With only the server's clock 120 s fast, `aws s3 sync` skipped a file that had been edited just after its upload and had kept its size. `If-Unmodified-Since` with the present time got 412. A gateway whose clock is fast does the same, as it did before.

**Cause.** A write is dated by the later of its gateway's clock and the bucket's. Two clocks cannot tell which is wrong.

**Fix.** None was built. The second clock stays, because a date that is too early lets a lifecycle rule delete a fresh object, which is worse. A third clock was considered. But the leader may share the gateway's machine, and so may the client, and then the two would outvote a bucket that is right.

**What a user can do.** Keep the object server's clock right, as its own dates need too. Compare by checksum where the client can.

**Test.** `TestAFastClockOfTheBucketDatesNothingInTheFuture` in `internal/backing`, which is expected to fail.

**Cost.** None.
