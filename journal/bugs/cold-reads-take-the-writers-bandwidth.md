# Beside cold reads, writers get under 70 % of a slow bucket

**State:** open, but only if uploads and downloads share one limit. **Found by:** a review of the promises, by somebody who did not write the code.

**How it shows.** In a test, 40 cold reads and four writers share a bucket of 4 MB/s. In 20 s, 79 % of its bandwidth was read, and no write was acknowledged. Nothing is lost, and no answer is wrong.

**Cause.** The bucket shares its bandwidth by connection. Reads and writes each follow its speed by themselves, and the reads have far more connections.

**What was weighed.** No fix was built. Rations could be held to 30 % of the bucket while uploads queue there. But a gateway cannot tell a shared limit from one for each direction, where that would slow reads for nothing.
It would also triple the rate at which [reads begin to fail](reads-beyond-a-very-slow-bucket.md).

Turns could also start together and then rest, which leaves the bucket to uploads and keeps the length of a round. But uploads also queue on full cores or a full link. So a loss of instances at the peak would slow cold reads about sevenfold. That was not built either.

[A trial](../trials/reads-yield-to-a-backlog.patch) gives reads one connection, and a cell at a time, while uploads queue. The test's writers then get 66 % in three runs, where they get nothing, since the reads' first 2 s are lost to them.
That still misses the promise. And at 55 ms a request, a gateway's held-up reads would together get 300 kB/s for as long as uploads queue, also if they share no limit with them. It was not taken.

**Test.** `TestWritersGetMostOfASlowBucketBesideColdReads` in `internal/datapath`, which is expected to fail.

**What a user can do.** Leave the SDK's retries on.

**Cost.** None. Nothing was changed.
