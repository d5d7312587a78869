# A linked write through an agent can wait for over 3 s at a gateway that is cut off

**State:** fixed. Only time was lost. **Found by:** a tester who recorded clients' requests, and did not write the code.

**A wrong guess.** The wait of four ticks for a silent gateway was blamed, and that ends after 2.5 s at most. The agent's log showed that the gateway was never silent: it was cut off from all but its clients, and answered each probe.

**Cause.** A linked write cannot be repeated, so it sits out five ticks of a gateway that is out of touch, in case that is an election. But those began only once the gateway had noticed, and had been probed: 0.8 to 1.2 s after the cut.

**Fix.** A gateway's status says when it has not heard from the catalog for 2 s. The agent then gives its writes up, if another gateway has been ready for two ticks, which none is in an election (`failing` in `agent/route/table.go`).
That also covers writes to own buckets that are too large to repeat.

| option | verdict |
| --- | --- |
| Fewer ticks | They also count for a gateway that has only lost a bucket, and would turn more late successes into 503. |
| Repeat a linked write whose gateway has not yet asked whether it is wanted | It would spare some a 503, and leave the stall of the others. |
| The gateway gives the write up itself | It cannot tell whether others fare better, and each step of a write would need the check. |

**Cost.** Such a write gets 503 in a cut of 2 to 3 s, which it used to sit out. With a gateway or an agent of 505ead59 the wait is as before.

**Test.** `TestAGatewayThatSaysItIsCutOffLosesItsWritesUnlessAllWere` in `internal/agent/route` fails without the rule. `TestALinkedWriteLeavesASilentGatewayWithin3Seconds` in `internal/agent` has the paused gateway.
