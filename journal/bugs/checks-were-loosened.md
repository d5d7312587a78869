# Checks were loosened after they had failed

**State:** fixed, in the checks. **Found by:** a review of 505ead59, by somebody who did not write it.

**How it showed.** After a failed soak, a stall of 3 s became one of 10 s, and caches were made smaller. Four trials, the judge of linked 409s and two tests accepted more, and five expected failures went without a fix. The failed runs were not repeated.

**Cause.** Each change took the test for wrong, and too few were judged by anybody else.

**Fix.** [Each demand is back](../test-changes.md#loosened-before-505ead59), unless a second reader found the old test wrong and the new one as strict. One then showed [a bug of agents](write-waits-at-a-gateway-without-the-bucket.md).

**Test.** Those checks, in [the soak and the losses of power](../runs/checks-that-can-fail.md#the-soak-at-its-full-length). **Cost.** None.
