# A full pool serves 94 % of a simulated day's bytes from memory, where the goal is 95 %

**State:** open. **Found by:** review of the test changes. No answer is wrong, and no read fails.

**How it showed.** `TestTheDayIsServedFromAPoolThatFollowsTheLoad` failed at 94.1 %, and its limit was then replaced by a looser one for large objects.

**Cause.** A full pool [leaves the tails of large objects to the bucket](misses.md), for the sake of small ones.

**What was tried.** Leaving tails from 128, 192, 256 or 512 MiB gave 92.7 to 94.1 %. Keeping them all gives 99.1 %, but nears or passes the platform's limit on calls. Nothing more was tried, as this is a matter of speed.

**Test.** That test, in `lab/bench/daysim`, has its 95 % again, as an expected failure. Its limits by size still have to hold.

**What a user can do.** Raise `--max-instances` until the pool is not full, or pin large objects with `mayfly warm`.
