# A gateway without the bucket kept the upkeep

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** While the first gateway by name was cut off from the bucket, nothing was repaired or collected, and a lost entry stayed lost.

**Cause.** The first by name led, unless it was draining.

**Fix.** A gateway's entry in the roster says whether it has lost the bucket, or has yet to be admitted to it. Such a gateway ranks last.

**Test.** `TestAGatewayWithoutTheBucketIsNotFirst` in `internal/cluster/membership`, which fails without the fix.

**Cost.** One more field in the roster.
