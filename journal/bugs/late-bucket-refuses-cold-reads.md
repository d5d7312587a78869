# If the bucket's GETs are 1.5 s late, half of 400 cold readers get SlowDown

**State:** fixed. **Found by:** a tester of overload, who did not write the code.

**How it showed.** A proxy delayed each GET's answer, with no limit of rate. At 1 s all 800 reads passed, and at 1.5 s 393 got 503 after 28 s. 505ead59 does the same.

**Cause.** `InTurn` took each wait of over 1.33 s for a queue at the bucket, and narrowed its window to ten GETs. It never noticed that this had not shortened the wait.

Rations had the same mistake: at a bucket that is 2 s late no turn was ever quick, so they stayed at one cell.

**Fix.** A wait that remains for requests which are sent into the narrowest window is the bucket's own (`backing/lateness.go`). Only the wait beyond that narrows the window, ends a request that has
passed it, or cuts a ration. A bucket that is half a second late by itself may also get 512 more GETs at once, since a request that waits needs no core.

**Options and wrong guesses.** The least recent wait was not taken for the bucket's own: a standing queue raises it, and one quick answer among late ones hides it.
A first version capped the bucket's own wait by the mean of all, and judged each answer by itself. With waits spread evenly up to 3 s, the cap ratcheted down, and 412 of 1,600 reads failed.

**On the real programs,** 400 readers then made 800 reads of 300 kB without a failure, at 1.5 s and at 3 s. In an earlier run at 3 s, on cores that other tests filled, 76 failed.
A tester of the fix made GETs 2 to 4 s late, which reaches the stall limit. Of 200 reads, at least 167 had failed before. Now the slowest took 78 and 101 s, and in one of those two runs, two broke off behind an agent.
Giving a late bucket more turns at once did not shorten it (112 s). [Both were traced later](#at-2-to-4-s).

**Tests.** `TestABucketThatIsOnlyLateServesManyReaders` in `internal/backing`, and `TestABucketThatIsOnlyLateFailsNoReadAndGetsLargeRequests` in `internal/datapath`. Both fail without the fix.

**Cost.** One more lock for each ranged GET. A queue that other gateways keep at the bucket passes for its own lateness, so together they let it grow closer to the stall limit. A bucket that answers nothing within 4 s still counts as unreachable, but [one whose GETs alone are that late](late-get-is-never-awaited.md) does not.

## At 2 to 4 s

**How it showed.** The failures above repeat. With one gateway, no instances, and GETs 2 to 4 s late, 59 of 200 reads of 300 kB through an agent broke off, each after 25 s without a byte.

**Causes.** Both made a round of the line longer than an agent waits.

1. The bucket's own wait was a mean of eight answers, and a late bucket answers the narrowest window only three times a second. So the window stayed narrow for long, and with uneven waits a few long ones closed it again.
2. A quarter of the line had a turn at a time, however much of a turn was only waiting. More turns alone had not helped, since they then waited at the window.

**Fix.** The own wait rises at once, and a window that was narrowed for it opens again, unless the bucket has throttled. The turns at once grow with that wait ([since replaced](late-bucket-fails-a-crowd-that-fills-memory.md)).
That alone failed `TestABucketThatIsOnlyLateFailsNoReadAndGetsLargeRequests`: rations grew sooner, until the memory held only five, and a round took 28 s. So at a late bucket they are cut to leave room for those turns.

**On the real programs,** in one run each: all 200 passed, with 18 s at most between bytes, and the slowest took 45 s where it had taken 81. At 3 s all 400 of 400 passed.

**What was left.** A gateway sent at most 512 GETs at once beyond its cores' window. In a simulation at 3.5 s and eight cores, 1,500 reads that began together passed, and 2,000 did not.

**Test.** In `internal/datapath`, `TestACrowdOutlastsABucketThatIsSecondsLate` fails without the fix.

**Cost.** A queue at the bucket passes for its lateness sooner, if it holds up one of the first ten GETs. Not measured.

## Thousands at once

**Cause.** After 2 s every reader gave up its GET and joined the line for turns, of which about 700 run at once. So the remedy for a slow bucket threw away the time that had been waited at a late one.

**Fix.** A reader keeps its fetch unless others need the memory, or the bucket's bytes trickle in. That also replaces a special case for linked buckets.
Alone, it passed 4,000 reads at 3.5 s on eight cores, but not on two. So a late bucket may also be sent 2,048 more GETs at once, where it was 512. That alone passed on neither.

**What is left** is [a crowd that fills the memory](late-bucket-fails-a-crowd-that-fills-memory.md), and [the bound of any design](reads-beyond-a-very-slow-bucket.md): a bucket that answers too few GETs in 28 s for each reader to get one.

**Test.** `TestThousandsOfReadsOutlastABucketThatTurnsSecondsLate` in `internal/datapath`.
