# At a bucket that is 2 s late and refuses 30 % of GETs, a crowd of cold reads fails

**State:** open. **Found by:** a tester of [the fix for late buckets](late-bucket-refuses-cold-reads.md), who did not write it.

**How it shows.** A proxy made each GET 2 s late, and gave SlowDown to three in ten, whatever their rate. Of 200 cold reads of 300 kB, 193 and 194 got SlowDown or broke off, and 170 at aeda2dc2. No answer was wrong.
All passed if the bucket was not late, or refused only 15 %.

**Cause,** by reading. Each SlowDown narrows the window by one, and it is meant to settle where one GET in three is refused. A real rate limit relents as the window narrows, and this does not. So it stays near ten GETs, which at 2 s each serve too few.

**What was tried.** Nothing. The window could notice that narrowing has not lowered the share of refusals, as it does for waits.

**Test.** `TestACrowdOutlastsABucketThatIsLateAndThrottles` in `internal/datapath`, which is expected to fail.

**What a user can do.** Leave the SDK's retries on.
