# A test of linked writes failed by chance

**State:** fixed, in the test's rig. **Found by:** CI.

**How it showed.** `TestAChangeThatOutlastsItsLockFindsTheKeyChanged` got 503 for a late PUT, where it wants 412: once in CI, and in one of six reruns with the race detector. The key kept its right value.

**Cause.** The rig's stand-in for S3 is a Mayfly gateway. A link dates its changes almost 15 minutes back, so that gateway took each for clearly late, and [refused it behind a write of the next second](late-write-without-a-sign.md) before it looked at the condition.
With a second's pause between the two writes, the test failed for three of its four keys, with "a later request has superseded this one". With that pause and without that rule, it passed.

The product is right. That request was late, and a link may write only to S3, which has no such rule.

**Fix.** The rig tells its stand-in that no request has a date. That covers all tests of the rig. Those that deliver a held request could also have passed for the stand-in's refusal, whatever the link did, and no longer can.
To accept 503 too would have hidden a missing condition.

**Cost.** None.

**Test.** The same, unchanged. It also passes with the pause.
