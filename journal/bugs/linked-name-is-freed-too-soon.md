# A linked name was freed while every gateway that linked it was down

**State:** fixed. **Found by:** review of [the fix for rollouts](linked-name-is-created-during-a-rollout.md).

**How it showed.** In a test, a gateway without the link started while no live gateway had it. It freed the name, and CreateBucket then took it. A
gateway with the link exits when it finds that.

**Cause.** A gateway that started freed the names that no live gateway linked. It could not tell a link that was removed from one whose gateways were
down or paused.

**Fix.** Each gateway notes in the log that it links a name, and the name is freed when the last note goes. A gateway removes its own note when it
starts without the link. Since gateways are replaced, one that starts with the link also removes the notes of those that are absent.
Review found that a name which 11bfd11 had reserved, and so had no notes, was still freed in an upgrade. Now only a gateway that has removed one of its notes frees a name.

**Test.** `TestANameStaysReservedWhileEveryGatewayThatLinksItIsDown` and `TestANameWithoutNotesIsNotFreedByAGatewayThatNeverLinkedIt` in `internal/gateway`, which fail without the fix.

**Cost.** If the last gateways with a link never return, its name stays reserved. To free it, start a gateway with the link, and then again without
it. So it is for [a link that is dropped in the very upgrade from 11bfd11](linked-name-outlasts-an-upgrade.md). Requests for a reserved name get 503 meanwhile. Each gateway reads two records a second for each link, where it read one. The notes need no new kind of op.
