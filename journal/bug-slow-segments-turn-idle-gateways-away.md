# When segments are slow for everybody, the idle gateways stand aside

**State:** open. It costs only time. **Found by:** a tester, in [the fix for a gateway that stores no segment](bug-gateway-that-stores-no-segment-stays.md).

**How it showed.** Each PUT of a segment took 4 s, and a client wrote through one of three gateways. The other two were unready in 52 of 90 samples, though a PUT sent to one succeeded.
At 3.6 s all stayed ready, and at 4.5 s every PUT fails anyway. All were ready 5 s after the fault ended.

**Cause.** The busy gateway asks the others to probe. Their probes end after 1.5 s, and count as segments without an answer. Only the busy one ever gets an answer, so the others take themselves for the only ones without the bucket.

**What was tried.** Not counting a probe for a peer was weighed, and not built. It is how idle gateways learn that segments are refused for all, and without it the busy one would stand aside then.

**What a user can do.** Nothing is needed: the gateway that stores segments stays ready.

**Test.** `TestAnIdleGatewayKeepsABucketThatStoresSegmentsSlowly` in `internal/gateway`, which is expected to fail.

**Cost.** None.
