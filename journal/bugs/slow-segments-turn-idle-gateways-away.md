# When segments were slow for everybody, the idle gateways stood aside

**State:** fixed. It cost only time. **Found by:** a tester, in [the fix for a gateway that stores no segment](gateway-that-stores-no-segment-stays.md).

**How it showed.** Each PUT of a segment took 4 s, and a client wrote through one of three gateways. The other two were unready in 52 of 90 samples, though a PUT sent to one succeeded.

**Cause.** The busy gateway asks the others to probe. Their probes ended after 1.5 s, and counted as segments without an answer. Only the busy one ever got an answer, so the others took themselves for the only ones without the bucket.

**Fix.** A probe no longer counts as a segment that has begun. A gateway whose probe for a peer fails says in the roster, for 7 s, that it lacks the bucket, so that the peer stays ready too. It is no reason for that gateway itself to be unready.

**Test.** `TestAnIdleGatewayKeepsABucketThatStoresSegmentsSlowly` in `internal/gateway`, which fails without the fix, and `TestAGatewayTellsOfASegmentThatItCouldNotStoreForAPeer`.
In the tester's case all three were ready in 90 of 90 samples. So they were with segments that took 9 s, were refused for all, or hung for all. One that alone was refused still stood aside.

**Cost.** An idle gateway that cannot store segments learns so only from its own first write, and no longer from a peer's question. One that alone can store none stays ready while the others need over 1.5 s for their probes.
