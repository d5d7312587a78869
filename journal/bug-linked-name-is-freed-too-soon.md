# A linked name is freed while every gateway that links it is down

**State:** open. **Found by:** review of [the fix for rollouts](bug-linked-name-is-created-during-a-rollout.md).

**How it showed.** In a test, a gateway without the link started while no live gateway had it. It freed the name, and CreateBucket then took it. A gateway with the link exits when it finds that.

**Cause.** A gateway that starts frees the names that no live gateway links. It cannot tell a link that was removed from one whose gateways are down or paused.

**What was tried.** Each gateway reserves its names again within a second of coming back, and exits rather than hide a bucket. Freeing a name only at an operator's command would close the gap, and was not tried.

**What a user can do.** Give every gateway the same file of links, and create no bucket of that name during a rollout. If one was created, empty and delete it through a gateway without the link.

**Test.** `TestANameStaysReservedWhileEveryGatewayThatLinksItIsDown` in `internal/gateway`, which is expected to fail.
