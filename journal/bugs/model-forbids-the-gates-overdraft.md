# A model of the write gate fails by chance

**State:** fixed, in the test. **Found by:** a tester who repeated the suite, and did not write the code.

**How it showed.** `TestAGreedyClientLeavesAModestOneItsShare` failed 5 runs in 88. It passed 100 of 100 without the race detector, and failed 12 of 48 with it, always with "360000000 bytes were held". Both shares were 0.45 to 0.51 throughout.

**Cause.** The gate lets clients that hold little overdraw its memory by an eighth, and `TestWritersShareMemoryByWeightAndANewcomerNeedNotWait` demands that. The models' common check allowed no overdraft.
The detector shuffles goroutines, so that the greedy client sometimes had all 350 MB before the modest one came.

**Fix.** The check now has both parts of the bound: clients with over an eighth hold no more than the memory, and all together no more than nine eighths. For one client that is the old check.
An engineer who did not write the change confirmed it. The gateway's budgets count the eighth.

**What was tried.** Taking the overdraft out of the gate's memory, so that the old check would hold, failed the test of weights and four models of small gateways.

**Cost.** None.
