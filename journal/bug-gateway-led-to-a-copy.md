# If a proxy sends one running gateway to a copy of the bucket, it acknowledges writes for up to 10 s

**State:** open. **Found by:** review of the fixes.

**How it showed.** The proxy keeps its connections open while it changes their target. The segments of those writes are in the copy only, so nobody else can read them. The same holds for half a second if it sends one gateway to any other bucket, and without a proxy if the leader takes over 1.5 s to answer about a new connection and then commits the write. Members are not told from each other if their flags are the same and the name leads to a copy for one of them.

**Cause.** A copy has the store's id, so [the guard](bug-bucket-changes-under-running-nodes.md) passes it. Only the leader can tell. It is asked [every 10 s](bug-copy-of-the-bucket.md), and [about each new connection](bug-new-connection-leads-to-a-copy.md).

**Fix.** Those three were built, and leave only this. Asking about every segment, and failing the write without an answer, would close it for gateways. That adds a trip to every write and a request to the leader for every segment, and was not built.

**What a user can do.** Stop the nodes before you point the bucket's name or a proxy at a replica, and give every node a name that leads to one server only. On AWS a bucket's name is unique, so this cannot happen.

**Test.** `TestARunningGatewayIsNotLedToACopyOfItsBucket` in `internal/metadata/identity`, which is expected to fail.

**Cost.** None.
