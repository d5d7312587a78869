# With a budget, reads from memory stall in an outage of the bucket

**State:** fixed. **Found by:** a tester of overload, who did not write the code.

**How it showed.** With `--function-budget` used up and the bucket cut off, reads of what instances held stalled for 8 s at a time.

**Cause.** Beyond the budget a read goes to the bucket, and turned to the instances only once that had failed, which takes two stalled tries. Beside cold reads it also waited in their line.
For a linked object it never turned to them, and got 503.

**Fix.** Such a read gives up once the bucket has sent nobody a byte for 1 s. For the next 5 s, or while the bucket's line is held up and nothing comes, reads ask the instances at once.
A plain time limit was not chosen, since a bucket that is only slow would then void the budget. In the tester's case the longest stall is now 2.1 s.

**Cost.** Reads pass the budget for up to 5 s after the bucket is back, or after it has taken over 1 s to answer a gateway that asked nothing else.

**Test.** `TestBeyondTheBudgetASilentBucketHoldsUpNoReadOfWhatInstancesHave` in `internal/datapath`.
