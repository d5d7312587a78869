# A write that a proxy had held undid a delete, because another late write had just used its connection

**State:** fixed. **Found by:** the checker, in [seed 103106056](../runs/promise-checks.md#the-soak-and-the-old-cases), for 1 of 4,833 held attempts.

**How it showed.** A proxy held the PUTs of two clients for about 5 s each, and neither numbered its attempts. It delivered the first, which was refused after 2 s. It delivered the second 10 ms after that answer, and that one revived a deleted key.
The logs do not name a client's connection to its agent, so that both used one is concluded from those times, and from the test.

**Cause.** [Writes that are equally late for 2 s](late-write-of-a-direct-client.md) on one connection are taken for those of a client whose clock is behind. That was so even if the connection had carried writes on time just before, which such a client's never does.

**Fix.** After a write on time, the lag must be steady for 20 s more (`s3api/origin.go`). On a connection that has had none, two late writes still look just like a slow clock, which [the promises](../../docs/design/promises.md#a-write-that-its-client-gave-up) name as an exception.
A tester showed the bug on real processes, in 4 of 4 runs, and found two holes in the first fix: an agent forgot the connection's past after a presigned write, and one earlier late write used the 20 s up. Both are mended.

**Test.** `TestTwoLateWritesOnAConnectionThatWasOnTimeAreBothRefused` and `TestALagIsDoubtedAnewAfterEachChangeOnAConnectionThatWasOnTime` in `internal/s3api`, and `TestAPresignedWriteDoesNotMakeAnAgentForgetThatItsClientWasOnTime` in `internal/agent`, which fail without the fix.

**Cost.** If a client's clock jumps back by 2 s or more while its connection is open, its writes there of keys that its access key wrote within that jump get 503 for up to 22 s, and not for 2. That outlasts boto3's default retries.
A client whose clock is behind, and who shares a proxy's connection with one that is on time, is now [refused as it is behind any other proxy](slow-clock-behind-a-proxy.md). The header in which an agent keeps the lag has a third number.
