# Reads get SlowDown if the bucket cannot send each of them one cell within 28 s

**State:** fixed down to about 600 bytes a second for each reader. The rest is [a limit](../../docs/limits.md#an-extremely-slow-bucket). **Found by:** the fix of [reads at the rate limit](reads-fail-at-the-rate-limit.md).

**How it showed.** In a test, 40 cold reads of 1,000 bytes met a bucket of 50 kB/s, and some got SlowDown after 28 s. By arithmetic, with the usual stripes it took
about 1,700 cold reads at once at 10 MB/s, or 1,500 at 550 GETs a second. No answer is wrong.

**Cause.** The least that a read fetched was a row: ten GETs, and 160 kB. And turns took 2 s each however many waited, so a round of over 3,500 readers was too long at any speed.

**What was fixed.** A piece may now have only some of its columns. [Rations](cold-reads-fail-hot-ones.md) start at one cell, which is one GET of 16 kB, and turns get shorter as the line grows beyond 1,024.
That alone did not mend the first case: each reader had asked for its whole row before the bucket was known to be slow. So a short range asks only for its own cells from the start.

**What is left.** Two promises meet: losing instances fails no read, and no request hangs for 30 s. A cell is the least that can be verified, so a bucket that cannot send each reader one in that time
breaks one of them, and the store keeps the second. A crowd of long reads that is the first to meet a slow bucket asks for whole stripes for 2 s, and whatever the bucket has queued by then delays the first round.

**Why no fix can be whole.** If N readers want different bytes from a bucket that sends B a second, one of them waits at least N × u / B for its first, where u is the least that can be verified.
Stored checksums fix u at a cell, and in any design it is at least a byte. Once that wait passes 30 s, the read must fail or hang. A linked bucket's rations start at one cell too, though its u could be lower still. Nobody else has checked this argument.

**Tests.** In `internal/datapath`, `TestNoReadFailsWhileTheBucketCanSendEachACellInTime` has the first case, and fails without the fix, as does `TestThousandsOfRangesShareASlowBucket`.
`TestReadsThatTheBucketCannotServeInTimeGetSlowDownAndNoneHangs` has a bucket of 10 kB/s.

**At the floor.** For the test's 40 readers, the floor is 40 × 16,384 / 28 = 23.4 kB/s. All 40 succeed at each of six rates from 24 to 50 kB/s, and all get SlowDown at 23, 20 and 10.

**What a user can do.** Leave the SDK's retries on, which repeat a SlowDown.

**Cost.** After a slow spell, rations need one or two more turns to grow. Not measured.
