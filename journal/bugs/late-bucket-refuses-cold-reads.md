# If the bucket's GETs are 1.5 s late, half of 400 cold readers get SlowDown

**State:** fixed. **Found by:** a tester of overload, who did not write the code.

**How it showed.** A proxy delayed each GET's answer, with no limit of rate. At 1 s all 800 reads passed, and at 1.5 s 393 got 503 after 28 s. 505ead59 does the same.

**Cause.** `InTurn` took each wait of over 1.33 s for a queue at the bucket, and narrowed its window to ten GETs. It never noticed that this had not shortened the wait.

Rations had the same mistake: at a bucket that is 2 s late no turn was ever quick, so they stayed at one cell.

**Fix.** A wait that remains for requests which are sent into the narrowest window is the bucket's own (`backing/lateness.go`). Only the wait beyond that narrows the window, ends a request that has
passed it, or cuts a ration. A bucket that is half a second late by itself may also get 512 more GETs at once, since a request that waits needs no core.

**Options and wrong guesses.** The least recent wait was not taken for the bucket's own: a standing queue raises it, and one quick answer among late ones hides it.
A first version capped the bucket's own wait by the mean of all, and judged each answer by itself. With waits spread evenly up to 3 s, the cap ratcheted down, and 412 of 1,600 reads failed.

**On the real programs,** 400 readers then made 800 reads of 300 kB without a failure, at 1.5 s and at 3 s. In an earlier run at 3 s, on cores that other tests filled, 76 failed, which was not traced.
A tester of the fix made GETs 2 to 4 s late, which reaches the stall limit. Of 200 reads, at least 167 had failed before. Now the slowest took 78 and 101 s, and in one of those two runs, two broke off behind an agent.
That was not traced either. Giving a late bucket more turns at once did not shorten it (112 s), and was not kept.

**Tests.** `TestABucketThatIsOnlyLateServesManyReaders` in `internal/backing`, and `TestABucketThatIsOnlyLateFailsNoReadAndGetsLargeRequests` in `internal/datapath`. Both fail without the fix.

**Cost.** One more lock for each ranged GET. A queue that other gateways keep at the bucket passes for its own lateness, so together they let it grow closer to the stall limit. A bucket that answers nothing within 4 s still counts as unreachable.
