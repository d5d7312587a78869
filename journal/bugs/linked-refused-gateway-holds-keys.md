# A gateway that its linked bucket refused kept contested keys from the others for over 4 s

**State:** fixed. No answer was wrong. **Found by:** a tester, in a recorded run.

**How it showed.** While the bucket answered one gateway with 403, changes of a busy key through the others took up to 4.6 s, where 3 are promised.

**Cause.** A change asked again for 3 s, as a read does, and kept its lock meanwhile. A refusal is an answer, so it showed life.

**Fix.** A change asks only twice if the link itself is refused. In the tester's case all 329 changes through the other gateways then succeeded, in 1.4 s at most.
It was first tried to stop renewing the lock instead. That gave 13 of 310 a SlowDown, and was dropped.

**Test.** `TestAChangeFreesItsKeyAtOnceIfItsBucketRefusesItsGateway` in `internal/linked`, which fails without the fix.

**Cost.** A change gets 503 for a refusal of the link that would have passed within 3 s.
