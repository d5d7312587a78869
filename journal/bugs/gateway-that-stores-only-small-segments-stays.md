# A gateway that can store only small segments stays ready

**State:** fixed, where the large ones are refused. Where they hang, it is [another bug](hung-upload-delays-the-recovery.md). **Found by:** review of [the fix for a gateway that stores no segment](gateway-that-stores-no-segment-stays.md).

**How it showed.** In a test, one gateway's way to the bucket refuses bodies of over 1 MiB, as a proxy's limit would. The gateway stays ready for good, so agents and DNS go on sending it large writes, which fail.

**Cause.** Any segment that is answered counts for all, and so does the probe, which has 16 KiB.

**What was tried.** Two fixes were weighed, and not built. If the gateway went by its large segments alone, the others would still answer with their small probes. Behind one proxy all gateways would then stand aside, and no read be served.
So the others must try the same size, which needs a new field in the request by which gateways ask each other. Each would then send some 5 MiB every few seconds, also to a bucket that is silent only because it [has fallen behind](swamped-bucket-never-catches-up.md), and that one would never catch up.

**Fix.** The second way, but only after a refusal, which a bucket that has fallen behind does not give. A 413 now counts as one. The gateway probes with the size that was refused, once a second for as long as
that is refused too. After three such probes it asks the others to try that size, and stands aside if one can.

**Test.** `TestTheBucketIsLostIfOnlySmallSegmentsCanBeStored` in `internal/gateway` fails without the fix, and `TestABucketThatIsSilentGetsOneLargeProbeAtMost` bounds it.

**Cost.** While a gateway stands aside so, each of the others uploads one segment's size a second. Not measured.
