# Through an agent, a linked read stalled for over 3 s when its gateway lost the bucket

**State:** fixed. No answer was wrong. **Found by:** the checker, in [seed 10048](../runs/promise-checks.md#the-refused-linked-writes-and-four-old-seeds), for one listing, which took 3.01 s.

**Cause.** A gateway that has just lost the bucket still seems ready, so the agent asked a second one only after 2 s. There a linked read or listing [waits up to 1.2 s](linked-unmodified-since.md) for a new version's second to end. This one took 1.01 s.

**Fix.** A second gateway that is ready is asked after 1.5 s (`agent/route/search.go`). If none is ready, as in an election, it is still 2 s.

**Test.** `TestASecondGatewayIsAskedInTimeForALinkedReadThatWaitsOutASecond` in `internal/agent/route`, which fails without the fix.

**Cost.** A read whose answer begins after 1.5 to 2 s is now sent to two gateways, as slower ones were. A read that also [loses a race with an overwrite](linked-read-stalls-across-an-overwrite.md) can still take over 3 s.
