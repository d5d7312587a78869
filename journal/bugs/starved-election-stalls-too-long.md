# On a starved cluster, the loss of the leader can stall a write for just over 3 s

**State:** fixed. No answer was wrong, and no request failed. **Found by:** the simulation, in 1 of 40 timings, and again when its cases were given the other way to the bucket.

**How it showed.** Every call to the catalog and the bucket takes up to 150 ms longer, and every forwarded one 250 ms. The leader is paused after 3 s. The slowest of 800 direct commits then takes 3.04 s.
The other fifteen cases of that test take 2.35 to 2.997 s, and the slowest of those is witnessed. So neither way has any slack.

**Cause.** The election, and then the new leader's first steps, each of which is slow there. The commit was not traced further.

**What was tried.** [Two of those steps now run side by side](../direct-writes.md), which took the worst of 40 timings from 3.29 s to 3.08.

**How it ended.** [Six small changes](../outcomes-in-the-log.md#a-new-leaders-first-seconds) came with the log of outcomes. Of 200 timings, 9 were over 3 s before and none is now; the worst takes 2.91 s.

**Test.** The expected failure is now the first case of `TestAStarvedAppenderThatStopsStallsTheOthersUnderThreeSeconds`.
