# If the bucket's GETs are 1.5 s late, half of 400 cold readers get SlowDown

**State:** fixed. **Found by:** a tester of overload, who did not write the code.

**How it showed.** A proxy delayed each GET's answer, with no limit of rate. At 1 s all 800 reads passed, and at 1.5 s 393 got 503 after 28 s. 505ead59 does the same.

**Cause.** `InTurn` took each wait of over 1.33 s for a queue at the bucket, and narrowed its window to ten GETs. It never noticed that this had not shortened the wait.

Rations had the same mistake: at a bucket that is 2 s late no turn was ever quick, so they stayed at one cell.

**Fix.** A wait that remains for requests which are sent into the narrowest window is the bucket's own (`backing/lateness.go`). Only the wait beyond that narrows the window, ends a request that has
passed it, or cuts a ration. A bucket that is half a second late by itself may also get 512 more GETs at once, since a request that waits needs no core.

**Options and wrong guesses.** The least recent wait was not taken for the bucket's own: a standing queue raises it, and one quick answer among late ones hides it.
A first version capped the bucket's own wait by the mean of all, and judged each answer by itself. With waits spread evenly up to 3 s, the cap ratcheted down, and 412 of 1,600 reads failed.

**Tests.** `TestABucketThatIsOnlyLateServesManyReaders` in `internal/backing`, and `TestABucketThatIsOnlyLateFailsNoReadAndGetsLargeRequests` in `internal/datapath`. Both fail without the fix.

**Cost.** One more lock for each ranged GET. A queue that other gateways keep at the bucket passes for its own lateness, so together they let it grow closer to the stall limit. A bucket that answers nothing within 4 s still counts as unreachable.
