# A linked write through an agent can wait for over 3 s at a gateway that is cut off

**State:** open. Only time is lost. **Found by:** a tester who recorded clients' requests, and did not write the code.

**Cause.** A linked write cannot be repeated, so the agent waits for four silent ticks where it otherwise waits for two (`agent/repeat.go`).

**Not built.** Three ticks would turn more late successes into 503. A linked write whose gateway has not yet asked whether it is wanted has changed nothing, and could be repeated like any other.
But the writes that wait longest were under way when the cut began, and many of those have been asked. So that would spare others a 503, and leave this stall.

**Test.** `TestALinkedWriteLeavesASilentGatewayWithin3Seconds` in `internal/agent` is allowed to fail.
