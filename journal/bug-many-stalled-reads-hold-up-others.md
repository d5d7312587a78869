# Many reads of segments on which the bucket stalls hold up other cold reads

**State:** open. **Found by:** the fix of [one stalled object](bug-stalled-object-fails-other-reads.md).

**How it showed.** In a test, beside 30 reads whose GETs get no answer, a cold read of a sound object waits for over 3 s. No answer is wrong.

**Cause.** A turn is known to be stuck only after 2 s, so the line passes about eight such reads in that time. By reading, they can also fill the window of ranged GETs
(`backing/inturn.go`), which has 32 for each core. That looks like an outage, and other cold reads may then get 503.

**What was tried.** Stuck turns give up their places, which is enough for ten. Telling a dead part of a bucket from a dead bucket would need a line and a window for each part. That was not tried.

**Test.** `TestNoNumberOfStalledSegmentsHoldsUpOtherReads` in `internal/datapath`, which is expected to fail.

**What a user can do.** Leave the SDK's retries on. Stop the downloads that hang until the bucket has been mended.
