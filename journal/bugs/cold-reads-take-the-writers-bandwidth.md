# Beside cold reads, writers get under 70 % of a slow bucket

**State:** open, but only if uploads and downloads share one limit. **Found by:** a review of the promises, by somebody who did not write the code.

**How it shows.** In a test, 40 cold reads and four writers share a bucket of 4 MB/s. In 20 s, 79 % of its bandwidth was read, and no write was acknowledged. Nothing is lost, and no answer is wrong.

**Cause.** The bucket shares its bandwidth by connection. Reads and writes each follow its speed by themselves, and the reads have far more connections.

**What was weighed.** No fix was built. Rations could be held to 30 % of the bucket while uploads queue there. But a gateway cannot tell a shared limit from one for each direction, where that would slow reads for nothing.
It would also triple the rate at which [reads begin to fail](reads-beyond-a-very-slow-bucket.md).

Turns could also start together and then rest, which leaves the bucket to uploads and keeps the length of a round. But uploads also queue on full cores or a full link. So a loss of instances at the peak would slow cold reads about sevenfold. That was not built either.

[A trial](../trials/reads-yield-to-a-backlog.patch) gives reads one connection, and a cell at a time, while uploads queue. The test's writers then get 66 % in three runs, where they get nothing, since the reads' first 2 s are lost to them.
That still misses the promise. And at 55 ms a request, a gateway's held-up reads would together get 300 kB/s for as long as uploads queue, also if they share no limit with them. It was not taken.

**Why no share for reads meets both goals.** By arithmetic, the test's four writers finish in rounds of 10.5 MB, so 70 % of 80 MB takes six rounds, or 63 MB. A backlog shows only after 2 s, which leaves reads 9 of the other 72 MB, or an eighth.
Where each direction has a limit of its own, as on S3 and on any network card, the same rule would make cold reads seven times as slow as uploads for no gain. A gateway could tell the two cases apart only by holding reads back for a while, and watching its uploads.
That is possible, so this is no limit. But it is one more controller, for a bucket that the promise already excepts, and it was not built.

**Test.** `TestWritersGetMostOfASlowBucketBesideColdReads` in `internal/datapath`, which is expected to fail.

**What a user can do.** Leave the SDK's retries on.

**Cost.** None. Nothing was changed.
