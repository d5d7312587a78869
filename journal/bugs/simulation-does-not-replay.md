# The commit simulation missed a loss, and a seed did not replay

**State:** fixed, in the simulation. **Found by:** a review of 505ead59, by somebody who did not write it.

**How it showed.** One seed gave 14 traces in 15 runs. All seeds passed while [a late entry could cancel an acknowledged write](late-entry-cancels-an-acknowledged-write.md).

**Cause.** Go's runtime chose the order within an instant. No seed drew a deposed leader's late requests together with a command that was sent again.

**Fix.** The simulation is built with [a runtime that makes no choices](../exact-simulation.md), and has seeds that draw those requests. Seed 494's one failure is still not explained.

**Test.** `TestASeedGivesOneTrace` and `TestLateSeeds`. **Cost.** Each test runs on one thread.
