# A gateway that can store only small segments stays ready

**State:** open. No answer is wrong. **Found by:** review of [the fix for a gateway that stores no segment](gateway-that-stores-no-segment-stays.md).

**How it showed.** In a test, one gateway's way to the bucket refuses bodies of over 1 MiB, as a proxy's limit would. The gateway stays ready for good, so agents and DNS go on sending it large writes, which fail.

**Cause.** Any segment that is answered counts for all, and so does the probe, which has 16 KiB.

**What was tried.** Two fixes were weighed, and not built. If the gateway went by its large segments alone, the others would still answer with their small probes. Behind one proxy all gateways would then stand aside, and no read be served.
So the others must try the same size, which needs a new field in the request by which gateways ask each other. Each would then send some 5 MiB every few seconds, also to a bucket that is silent only because it [has fallen behind](swamped-bucket-never-catches-up.md), and that one would never catch up.

**What a user can do.** Lift the limit on the size of bodies between that gateway and the bucket, or stop the gateway until then.

**Test.** `TestTheBucketIsLostIfOnlySmallSegmentsCanBeStored` in `internal/gateway`, which is expected to fail.

**Cost.** None, since nothing was changed.
