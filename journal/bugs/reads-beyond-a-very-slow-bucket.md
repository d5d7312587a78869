# Reads get SlowDown if the bucket cannot send each of them one row within 28 s

**State:** open. **Found by:** the fix of [reads at the rate limit](reads-fail-at-the-rate-limit.md).

**How it showed.** In a test, 40 cold reads of 1,000 bytes meet a bucket of 50 kB/s, and some get SlowDown after 28 s. By arithmetic, with the usual stripes it takes
about 1,700 cold reads at once at 10 MB/s, or 1,500 at 550 GETs a second. A download that has begun goes first, but can be broken off too. No answer is wrong.

**Cause.** Two promises meet: losing instances fails no read, and no request hangs for 30 s. With enough readers and a slow enough bucket no store can keep both, and this one keeps the second.
It gets there sooner than it must, because the least that it fetches is a row: ten GETs, and 160 kB.

**What was tried.** [Rations](cold-reads-fail-hot-ones.md) brought the least fetch down from a stripe to a row. Fetching only the cells of a short range would move the limit further,
and would not remove it. That was not tried, since a piece has all its data columns everywhere in the read path.

**Test.** `TestNoReadFailsHoweverSlowTheBucketIs` in `internal/datapath`, which is expected to fail.

**What a user can do.** Leave the SDK's retries on, which repeat a SlowDown. Raise the bucket's limits, or start fewer tasks at once after a loss of instances.

**Cost.** None of its own. Nothing was changed for it beyond [the rations](cold-reads-fail-hot-ones.md).
